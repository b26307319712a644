package com.wakefield.wex.gateway.reports;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No report falls between a login, or a stored position, and the start of a stream. */
class StreamStartTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember buyer = exchange.logIn(1, 1);
    private final TestMember seller = exchange.logIn(2, 1);

    @BeforeEach
    void enterBid() {
        buyer.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(buyer);
        buyer.getProcess().crash();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, DROP_COPY_SESSION})
    void shouldDeliverAFillThatPrecedesTheLateOpeningOfItsStream(int session) {
        exchange.pausePartition(0);
        TestMember member = exchange.connect(exchange.createOptions(session, ReplayStart.LOGIN, List.of()));
        exchange.waitUntil(member.getSession()::isLoggedIn);

        exchange.getProcess(exchange.getGateway(0)).pause();
        exchange.resumePartition(0);
        exchange.runForMs(1_000);
        fillBid();
        exchange.getProcess(exchange.getGateway(0)).resume();
        exchange.waitUntil(member.getSession()::isCaughtUp);

        assertThat(member.getDisconnectCount()).isZero();
        assertThat(member.getReportTypes()).contains(FILLED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, DROP_COPY_SESSION})
    void shouldStartAtTheLoginWhileThePartitionIsUp(int session) {
        TestMember member = exchange.connect(exchange.createOptions(session, ReplayStart.LOGIN, List.of()));
        exchange.waitUntil(member.getSession()::isLoggedIn);

        fillBid();

        assertThat(member.getReportTypes()).containsExactly(FILLED);
    }

    @Test
    void shouldReplayTheDayAfterARunThatReachedNoGateway() {
        List<StreamPosition> previousDay = List.of(new StreamPosition(1, 0, 3, TRADING_DAY - 1));
        TestMember failedRun =
                exchange.connect(exchange.createOptions(DROP_COPY_SESSION, ReplayStart.LOGIN, previousDay));
        failedRun.getProcess().crash();
        fillBid();

        assertThat(resumeFrom(failedRun, DROP_COPY_SESSION).getReportTypes()).containsExactly(ACCEPTED, FILLED);
    }

    @Test
    void shouldReplayAStreamThatAnEarlierRunNeverOpened() {
        exchange.pausePartition(0);
        TestMember firstRun = exchange.connect(exchange.createOptions(1, ReplayStart.LOGIN, List.of()));
        exchange.waitUntil(firstRun.getSession()::isLoggedIn);
        firstRun.getProcess().crash();
        exchange.resumePartition(0);
        exchange.runForMs(1_000);
        fillBid();

        assertThat(resumeFrom(firstRun, 1).getReportTypes()).contains(FILLED);
    }

    @Test
    void shouldKeepCopyingTheReportsOfARemovedAccount() {
        TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);
        fillBid();

        List<Account> accounts = exchange.getConfig().accounts();
        exchange.publishConfig(
                exchange.getConfig().nodes(),
                accounts.subList(1, accounts.size()),
                Map.of(1, accounts.get(0).member()));
        dropCopy.getProcess().resetConnections(1);
        exchange.runForMs(500);
        assertThat(dropCopy.getTerminationCause()).isEmpty();

        TestMember nextRun = exchange.logIn(DROP_COPY_SESSION);
        exchange.waitUntil(nextRun.getSession()::isCaughtUp);
        assertThat(nextRun.getReportTypes()).containsExactly(ACCEPTED, FILLED);
    }

    private void fillBid() {
        seller.enter(1, ACME, Side.SELL, 100);
        exchange.waitForAnswers(seller);
        assertThat(seller.getReportTypes()).containsExactly(ACCEPTED, FILLED);
    }

    private TestMember resumeFrom(TestMember earlierRun, int session) {
        List<StreamPosition> positions = earlierRun.getSession().getStreamPositions();
        TestMember member = exchange.connect(exchange.createOptions(session, ReplayStart.LOGIN, positions));
        exchange.waitUntil(member.getSession()::isCaughtUp);
        return member;
    }
}
