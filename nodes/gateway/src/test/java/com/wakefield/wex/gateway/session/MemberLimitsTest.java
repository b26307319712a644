package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static java.util.Map.entry;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Session 1 exceeds one limit in each test. Session 2 must be able to trade afterwards. */
class MemberLimitsTest {
    private static final int MAX_OPEN_ORDERS = 3;
    private static final long MAX_BUFFERED_BYTES = 10 << 20;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            SettingsTable.overrideDefaults(Map.ofEntries(
                    entry("sync_before_ack", false),
                    entry("snapshot_interval_bytes", 1L << 30),
                    entry("max_open_orders_per_session", MAX_OPEN_ORDERS),
                    entry("reserved_orders", 0),
                    entry("warm_up", false))),
            MAX_BUFFERED_BYTES);

    private final TestMember otherMember = exchange.logIn(2);

    @AfterEach
    void verifyThatTheOtherMemberTrades() {
        otherMember.enter(1, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(otherMember);

        assertThat(otherMember.getReportTypes()).containsExactly(ReportType.ACCEPTED);
    }

    @Test
    void shouldCloseTheOldestIdleConnectionsOfAnAccountAndKeepItsLogin() {
        RawConnection loggedIn = logIn(1, 1);
        List<RawConnection> idle =
                Stream.generate(() -> exchange.authenticate(1)).limit(20).toList();
        exchange.runForMs(10);

        assertThat(loggedIn.isOpen()).isTrue();
        assertThat(idle).filteredOn(RawConnection::isOpen).isEqualTo(idle.subList(17, 20));
        assertThat(idle.get(0).getCloseText()).contains("LIMIT_EXCEEDED", "more than 4 connections");
    }

    @Test
    void shouldLimitTheLoginRateOfAnAccount() {
        List<RawConnection> attempts = IntStream.rangeClosed(1, 300)
                .mapToObj(loginNumber -> logIn(1, loginNumber))
                .toList();
        long maxAcceptedCount = LoginLimiter.BURST_LOGIN_COUNT
                + NANOSECONDS.toSeconds(LoginLimiter.LOGINS_PER_SECOND
                        * exchange.getSimulation().getNowNs());

        assertThat(attempts)
                .filteredOn(MemberLimitsTest::isAccepted)
                .hasSizeBetween(LoginLimiter.BURST_LOGIN_COUNT, (int) maxAcceptedCount);
        assertThat(attempts).anyMatch(attempt -> attempt.getCloseText().contains("10 logins per second"));
        exchange.runForMs(100);
        assertThat(logIn(1, 301)).matches(MemberLimitsTest::isAccepted);
    }

    @Test
    void shouldLetASessionLogInAgainAfterItUsedTheHighestPermittedLoginNumber() {
        String refusal = logIn(1, Integer.MAX_VALUE).getCloseText();
        assertThat(refusal).contains("loginNumber is 2147483647, expected at most ");
        int maxLoginNumber = Integer.parseInt(refusal.substring(refusal.lastIndexOf(' ') + 1));
        assertThat(logIn(1, maxLoginNumber)).matches(MemberLimitsTest::isAccepted);

        assertThat(exchange.logIn(1).isTerminated()).isFalse();
    }

    @Test
    void shouldRejectOrdersPastTheOpenOrderLimitUntilOneIsCanceled() {
        TestMember member = exchange.logIn(1);
        for (int orderId = 1; orderId <= MAX_OPEN_ORDERS + 1; orderId++) {
            member.enter(orderId, ZETA, Side.BUY, 100);
        }
        member.getSession().cancel(1, ZETA);
        member.enter(5, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).endsWith(ReportType.REJECTED, ReportType.CANCELED, ReportType.ACCEPTED);
        assertThat(member.getReports().get(MAX_OPEN_ORDERS).reason()).isEqualTo(Reason.OPEN_ORDER_LIMIT);
    }

    @Test
    void shouldStopReadingFromAMemberThatDoesNotReadItsRefusals() {
        // Without backpressure, the answers would exceed MAX_BUFFERED_BYTES.
        int requestCount = 120_000;
        RawConnection member = sendWithoutReading(1, requestCount);
        exchange.runForMs(1_000);

        member.setReadEnabled(true);
        exchange.runForMs(1_000);

        assertThat(member.getMessages(ReportDecoder::new).size()).isEqualTo(requestCount);
    }

    @Test
    void shouldDisconnectOnlyTheLargestConnectionWhenAllTogetherBufferTooMuch() {
        RawConnection smaller = sendWithoutReading(TestExchange.DROP_COPY_SESSION, 40_000);
        RawConnection larger = logIn(1, 1);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).crash());

        larger.send(Frames.repeat(Frames.encodeRequest(Action.CANCEL, 1, 1, ACME), 110_000));
        exchange.runForMs(1_000);

        assertThat(larger.getCloseText()).contains("LIMIT_EXCEEDED", "buffers more than " + MAX_BUFFERED_BYTES);
        smaller.setReadEnabled(true);
        exchange.runForMs(1_000);
        assertThat(smaller.isOpen()).isTrue();
    }

    @Test
    void shouldFreeTheBufferOfABacklogWithinASecondOfItsEnd() {
        BufferPoolMXBean directPool = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findAny()
                .orElseThrow();
        RawConnection member = sendWithoutReading(1, 60_000);
        exchange.runForMs(1_000);
        long usedBytes = directPool.getMemoryUsed();

        member.setReadEnabled(true);
        exchange.runForMs(1_000);

        assertThat(member.getMessages(ReportDecoder::new)).hasSize(60_000);
        assertThat(usedBytes - directPool.getMemoryUsed()).isGreaterThan(4 << 20);
    }

    private RawConnection sendWithoutReading(int session, int requestCount) {
        RawConnection member = logIn(session, 1);
        member.setReadEnabled(false);
        member.send(Frames.repeat(Frames.encodeRequest(Action.ENTER, -1, 0, ACME), requestCount));
        return member;
    }

    private RawConnection logIn(int session, int loginNumber) {
        RawConnection member = exchange.authenticate(session);
        member.send(Frames.encodeLogin(TestExchange.TRADING_DAY, loginNumber));
        exchange.waitUntil(() -> member.isClosed() || isAccepted(member));
        return member;
    }

    private static boolean isAccepted(RawConnection member) {
        return !member.getMessages(LoginAcceptedDecoder::new).isEmpty();
    }
}
