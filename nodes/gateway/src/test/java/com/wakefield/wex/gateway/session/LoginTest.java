package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TestMember.Received;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoginTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldRefuseAWrongPassword() {
        Credentials credentials = new Credentials(exchange.getCredentials(1).username(), "wrong");

        assertTerminated(
                new SessionOptions(exchange.getGatewayEndpoints(), credentials, TRADING_DAY), "wrong password");
    }

    @Test
    void shouldRefuseAnotherTradingDay() {
        assertTerminated(
                new SessionOptions(exchange.getGatewayEndpoints(), exchange.getCredentials(1), TRADING_DAY - 1),
                "expected " + TRADING_DAY);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0, 5", "1, 2, 0, 0", "1, 1, 9, 0", "5, 1, 0, 5", "5, 2, 0, 0"})
    void shouldRefuseAResumePositionInTheFutureOrOfAnotherMember(
            int loginSession, int session, int partition, long sequence) {
        assertTerminated(
                createResumeOptions(loginSession, List.of(new StreamPosition(session, partition, sequence))),
                "resume position");
    }

    @Test
    void shouldLetAStandbyHostTakeOverWhereTheFirstStopped() {
        TestMember first = exchange.logIn(1);
        first.enter(1, ACME, Side.BUY, 100);
        exchange.waitForAnswers(first);
        List<StreamPosition> positions = first.getSession().getStreamPositions();
        first.enter(2, ZETA, Side.BUY, 100);
        exchange.waitForAnswers(first);

        TestMember standby = exchange.connect(createResumeOptions(1, positions));
        exchange.waitUntil(() -> first.isTerminated() && standby.getSession().isLoggedIn());
        exchange.waitForAnswers(standby);

        assertThat(first.getTerminationCause()).contains("another login took over");
        assertThat(standby.getReports()).extracting(Received::orderId).containsExactly(2L);
        assertThat(standby.getSession().getHighestOrderId()).isEqualTo(2);
    }

    @Test
    void shouldLogInAndTradeWhileAnotherPartitionIsDown() {
        exchange.getReplicas(1).forEach(replica -> exchange.getProcess(replica).crash());

        TestMember member = exchange.logIn(1);
        member.enter(1, ZETA, Side.BUY, 100);
        member.enter(2, ACME, Side.BUY, 100);
        exchange.waitForAnswers(member);

        assertThat(member.getReportTypes()).containsExactly(ReportType.ACCEPTED, ReportType.UNAVAILABLE);
    }

    private SessionOptions createResumeOptions(int session, List<StreamPosition> positions) {
        return new SessionOptions(
                exchange.getGatewayEndpoints(),
                exchange.getCredentials(session),
                TRADING_DAY,
                ReplayStart.START_OF_DAY,
                positions);
    }

    private void assertTerminated(SessionOptions options, String expectedCause) {
        TestMember member = exchange.connect(options);
        exchange.waitUntil(member::isTerminated);
        assertThat(member.getTerminationCause()).contains(expectedCause);
    }
}
