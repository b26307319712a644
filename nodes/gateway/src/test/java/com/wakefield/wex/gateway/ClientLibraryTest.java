package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.BUSY;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.DUPLICATE;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static com.wakefield.wex.protocol.codec.ReportType.MASS_CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.NOT_OPEN;
import static com.wakefield.wex.protocol.codec.ReportType.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client library does with requests and positions that outlive a connection. */
class ClientLibraryTest {
    @AutoClose
    private TestExchange exchange = new TestExchange();

    @Test
    void shouldWithdrawUnsentOrdersThatAreCanceledOrOld() {
        TestMember seller = restOffer();
        TestMember member = exchange.logIn(1);
        crashGateways();

        member.enter(1, ACME, Side.BUY, 10);
        member.getSession().replace(2, 1, ACME, 20, TEN_DOLLARS);
        member.enter(3, ZETA, Side.BUY, 10);
        member.enter(4, ACME, Side.BUY, 10);
        member.getSession().cancel(1, ACME);
        member.getSession().massCancel(ZETA);
        exchange.runForMs(200);
        assertThat(member.getReports())
                .extracting(Received::type, Received::reason, Received::orderId)
                .containsExactly(
                        tuple(UNAVAILABLE, Reason.CANCELED_UNSENT, 1L),
                        tuple(UNAVAILABLE, Reason.CANCELED_UNSENT, 2L),
                        tuple(UNAVAILABLE, Reason.CANCELED_UNSENT, 3L));

        exchange.runForMs(SessionOptions.DEFAULT_MAX_ORDER_AGE_MS);
        assertThat(member.getReports())
                .extracting(Received::reason, Received::orderId)
                .endsWith(tuple(Reason.EXPIRED_UNSENT, 4L));

        exchange.start(exchange.getGateway(0));
        exchange.waitForAnswers(member);
        exchange.waitUntil(seller.getSession()::isCaughtUp);
        assertThat(member.getReportTypes().subList(4, 6)).containsExactlyInAnyOrder(NOT_OPEN, MASS_CANCELED);
        assertThat(seller.getReportTypes()).containsExactly(ACCEPTED);
    }

    @Test
    void shouldWithdrawAnOrderThatIsCanceledJustBeforeTheLogin() {
        restOffer();
        TestMember member = exchange.connect(createOptions(1, ReplayStart.START_OF_DAY, List.of()));

        member.enter(1, ACME, Side.BUY, 10);
        member.getSession().massCancel(2, Symbols.ALL);
        member.enter(3, ZETA, Side.BUY, 10);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .containsExactlyInAnyOrder(UNAVAILABLE, MASS_CANCELED, MASS_CANCELED, ACCEPTED);
    }

    @Test
    void shouldNotTradeARetryOfAnOrderThatItsCancelHasWithdrawn() {
        restOffer();
        TestMember member = exchange.connect(createOptions(1, ReplayStart.START_OF_DAY, List.of()));

        member.enter(1, ACME, Side.BUY, 10);
        member.getSession().cancel(1, ACME);
        exchange.waitForAnswers(member);
        member.enter(1, ACME, Side.BUY, 10);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(UNAVAILABLE, NOT_OPEN, DUPLICATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotTradeAnOrderThatWasSentToADeadGatewayOnceItIsCanceledOrOld(boolean isCanceled) {
        restOffer();
        TestMember member = exchange.logIn(1);
        exchange.getProcess(exchange.getGateway(0)).pause();
        member.enter(1, ACME, Side.BUY, 10);
        exchange.runForMs(1);
        crashGateways();

        if (isCanceled) {
            member.getSession().cancel(1, ACME);
        } else {
            exchange.runForMs(12_000);
        }
        exchange.start(exchange.getGateway(0));
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).contains(BUSY).doesNotContain(ACCEPTED, FILLED);
    }

    @Test
    void shouldNotTradeAnOrderWhoseBusyWasLostOnceItsCancelIsAnswered() {
        exchange.close();
        exchange = TestExchange.createWithAllowanceMs(0);
        TestMember seller = restOffer();
        TestMember member = exchange.connect(
                createOptions(1, ReplayStart.START_OF_DAY, List.of()).withMaxOrderAgeMs(Integer.MAX_VALUE));
        exchange.waitUntil(member.getSession()::isCaughtUp);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).pause());
        seller.getSession().cancel(99, ACME);
        exchange.runForMs(30);
        SimulatedLink replies = exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), "member");
        replies.setBlocked(true);

        member.enter(1, ACME, Side.BUY, 10);
        member.getSession().cancel(1, ACME);
        exchange.runForMs(20);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).resume());
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).contains(NOT_OPEN, DUPLICATE).doesNotContain(BUSY, ACCEPTED, FILLED);
    }

    @Test
    void shouldAcceptAnOrderThatFollowsACancelWhileBothAwaitTheLogin() {
        TestMember member = exchange.connect(createOptions(1, ReplayStart.START_OF_DAY, List.of()));
        member.getSession().cancel(1, ACME);
        member.enter(2, ACME, Side.BUY, 10);

        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(NOT_OPEN, ACCEPTED);
    }

    @Test
    void shouldMassCancelInAPartitionWhoseMarkIsUnknown() {
        TestMember first = exchange.logIn(1);
        first.enter(500, ACME, Side.BUY, 10);
        exchange.waitForAnswers(first);
        first.getProcess().crash();
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).pause());

        TestMember second = exchange.connect(createOptions(1, ReplayStart.LOGIN, List.of()));
        exchange.waitUntil(second.getSession()::isLoggedIn);
        long orderId = second.getSession().getHighestOrderId() + 1;
        second.getSession().massCancel(orderId, Symbols.ALL);
        exchange.getReplicas(0).forEach(replica -> exchange.getProcess(replica).resume());
        exchange.waitForAnswers(second);

        assertThat(orderId).isEqualTo(1);
        assertThat(second.getReportTypes()).contains(CANCELED, MASS_CANCELED).doesNotContain(DUPLICATE);
    }

    @Test
    void shouldMassCancelAfterTheHighestOrderId() {
        TestMember member = exchange.logIn(1);
        member.enter(1, ZETA, Side.BUY, 10);
        member.enter(Long.MAX_VALUE, ACME, Side.BUY, 10);

        member.getSession().massCancel(Symbols.ALL);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).filteredOn(CANCELED::equals).hasSize(2);
    }

    @Test
    void shouldNotCancelLaterOrdersWhenTheLibraryResendsAMassCancel() {
        // Partition 0 confirms the next login last, so the resend precedes the replay of the first answer.
        exchange.getReplicas(0)
                .forEach(replica ->
                        exchange.getLink(replica, exchange.getGateway(1)).setLatencyNs(1_000_000));
        TestMember member = exchange.logIn(1);
        exchange.getSimulation()
                .getNetwork()
                .getLink(exchange.getGateway(0).host(), "member")
                .setBlocked(true);
        member.getSession().massCancel(ACME);
        member.enter(2, ACME, Side.BUY, 10);

        exchange.waitForAnswers(member);
        member.getSession().cancel(2, ACME);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes())
                .filteredOn(MASS_CANCELED::equals)
                .as("the answers to both copies")
                .hasSize(2);
        assertThat(member.getReportTypes()).endsWith(CANCELED).doesNotContain(NOT_OPEN);
    }

    @Test
    void shouldNotCancelLaterOrdersWhenTheApplicationRetriesAMassCancel() {
        TestMember member = exchange.logIn(1);
        member.getSession().massCancel(1, ACME);
        member.enter(2, ACME, Side.BUY, 10);
        exchange.waitForAnswers(member);
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.runForMs(100);

        member.getSession().massCancel(1, ACME);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(MASS_CANCELED, ACCEPTED, DUPLICATE);
    }

    @Test
    void shouldDeliverTheWholeDayDespitePositionsOfAnotherDay() {
        TestMember first = exchange.logIn(1);
        first.enter(1, ACME, Side.BUY, 10);
        first.enter(2, ACME, Side.SELL, 10);
        exchange.waitForAnswers(first);
        assertThat(first.getSession().getStreamPositions())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("history")
                .contains(new StreamPosition(1, 0, 4, TRADING_DAY));
        first.getProcess().crash();

        List<StreamPosition> yesterday = List.of(new StreamPosition(1, 0, 3, TRADING_DAY - 1));
        TestMember second = exchange.connect(createOptions(1, ReplayStart.LOGIN, yesterday));
        exchange.waitUntil(second.getSession()::isCaughtUp);

        assertThat(second.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED, FILLED, FILLED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, TestExchange.DROP_COPY_SESSION})
    void shouldSignalTheEndOfTheReplayAndNoFailureAfterARestart(int session) {
        TestMember first = exchange.logIn(1);
        for (int orderId = 1; orderId <= 1_000; orderId++) {
            first.enter(orderId, orderId % 2 == 0 ? ACME : ZETA, Side.BUY, 10);
            exchange.waitUntil(() -> first.getSession().getUnansweredCount() == 0);
        }
        first.getProcess().crash();
        List<String> events = new ArrayList<>();

        new TradingSession(
                exchange.getSimulation().startProcess("member").getLoop(),
                createOptions(session, ReplayStart.START_OF_DAY, List.of()),
                createRecorder(events));
        exchange.runForMs(2_000);

        assertThat(events).hasSize(1_002).containsOnlyOnce("login").doesNotContain("disconnect");
        assertThat(events).containsOnlyOnce("caught up").endsWith("caught up");
    }

    private TestMember restOffer() {
        TestMember seller = exchange.logIn(2);
        seller.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(seller);
        return seller;
    }

    private void crashGateways() {
        exchange.getProcess(exchange.getGateway(0)).crash();
        exchange.getProcess(exchange.getGateway(1)).crash();
        exchange.runForMs(10);
    }

    private SessionOptions createOptions(int session, ReplayStart replayStart, List<StreamPosition> positions) {
        return new SessionOptions(
                exchange.getGatewayEndpoints(), exchange.getCredentials(session), TRADING_DAY, replayStart, positions);
    }

    private static SessionListener createRecorder(List<String> events) {
        return new SessionListener() {
            @Override
            public void onReport(ReportDecoder report) {
                events.add("report");
            }

            @Override
            public void onLogin() {
                events.add("login");
            }

            @Override
            public void onCaughtUp() {
                events.add("caught up");
            }

            @Override
            public void onDisconnect(String cause) {
                events.add("disconnect");
            }
        };
    }
}
