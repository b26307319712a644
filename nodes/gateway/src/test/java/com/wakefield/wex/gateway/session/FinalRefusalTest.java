package com.wakefield.wex.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayDeque;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A refusal is final only after the replicas have confirmed the configuration that it rests on. */
class FinalRefusalTest {
    private enum Cause {
        PASSWORD,
        TRADING_DAY,
        UNKNOWN_SESSION
    }

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final ArrayDeque<Runnable> refreshCallbacks = new ArrayDeque<>();

    @BeforeEach
    void deferRefreshes() {
        exchange.getNode(exchange.getGateway(0)).setConfigRefresher(refreshCallbacks::add);
    }

    @ParameterizedTest
    @EnumSource
    void shouldRefuseFinallyIfTheConfigurationWasCurrent(Cause cause) {
        RawConnection connection = attemptLogin(cause);

        finishRefresh();

        assertThat(connection.getCloseText())
                .startsWith(cause == Cause.PASSWORD ? "AUTHENTICATION_FAILED" : "LOGIN_REJECTED");
        assertThat(connection.getMessages(LoginAcceptedDecoder::new)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotRefuseFinallyIfTheRefreshBringsAChange(Cause cause) {
        RawConnection connection = attemptLogin(cause);

        ClusterConfig config = exchange.getConfig();
        exchange.publishConfig(config.nodes(), config.accounts(), config.removedSessions());
        finishRefresh();

        assertThat(connection.getCloseText()).startsWith("CLOSED");
    }

    @ParameterizedTest
    @EnumSource
    void shouldNotRefuseFinallyIfTheRefreshTimesOut(Cause cause) {
        RawConnection connection = attemptLogin(cause);

        exchange.runForMs(1_000);

        assertThat(connection.getCloseText()).startsWith("CLOSED");
    }

    @Test
    void shouldNotRelyOnARefreshThatPrecedesTheRefusal() {
        attemptLogin(Cause.PASSWORD);
        RawConnection second = attemptLogin(Cause.PASSWORD);
        assertThat(refreshCallbacks).hasSize(1);

        finishRefresh();
        assertThat(second.isClosed()).isFalse();

        finishRefresh();
        assertThat(second.getCloseText()).startsWith("AUTHENTICATION_FAILED");
    }

    private RawConnection attemptLogin(Cause cause) {
        RawConnection connection = cause == Cause.PASSWORD
                ? RawConnection.connect(
                        exchange.getSimulation().startProcess("member").getLoop(),
                        exchange.getGatewayEndpoints().get(0),
                        new Credentials(exchange.getCredentials(1).username(), "rotated"))
                : exchange.authenticate(1);
        if (cause == Cause.TRADING_DAY) {
            connection.send(Frames.encodeLogin(TestExchange.TRADING_DAY + 1, 1));
        } else if (cause == Cause.UNKNOWN_SESSION) {
            connection.send(Frames.encode(new ResumeStreamEncoder(), resume -> resume.session(99)));
            connection.send(Frames.encodeLogin(TestExchange.TRADING_DAY, 1));
        }
        exchange.runForMs(100);
        return connection;
    }

    private void finishRefresh() {
        exchange.getProcess(exchange.getGateway(0)).execute(refreshCallbacks.remove());
        exchange.runForMs(100);
    }
}
