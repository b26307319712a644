package com.wakefield.wex.cli.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LoginAcceptedEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How {@code wex order} judges its request, against a gateway whose reports the test chooses. */
class ConsoleSessionTest {
    private static final long ACME = Symbols.encode("ACME");

    /** Longer than the silence after which the command stops waiting for fills. */
    private static final long REPLAY_DELAY_NS = MILLISECONDS.toNanos(300);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final EventLoop gatewayLoop = simulation.startProcess("gateway").getLoop();
    private final Account account =
            Accounts.generate(1, gatewayLoop.getRandom()).get(0);
    private final StringWriter output = new StringWriter();
    private boolean stopped;
    private long reportSequence;
    private int copyCount;

    @Test
    void shouldNotTakeAReplayedBusyForTheAnswer() {
        try (ConsoleSession console = connect(() -> 1, (connection, requestId) -> {
            sendReport(connection, ReportType.BUSY, 77);
            sendReport(connection, ReportType.ACCEPTED, requestId);
        })) {
            assertThat(console.trySendAndWait(ConsoleSessionTest::enterOrder)).isTrue();
        }

        assertThat(output.toString()).startsWith("accepted ").hasLineCount(1);
    }

    @ParameterizedTest
    @CsvSource({"ACCEPTED, DUPLICATE", "CANCELED, NOT_OPEN", "UNAVAILABLE, ACCEPTED"})
    void shouldSucceedIfEitherCopyOfAResentRequestTookEffect(ReportType firstAnswer, ReportType secondAnswer) {
        try (ConsoleSession console = connectAndLoseFirstConnection(firstAnswer, secondAnswer)) {
            console.sendAndWait(ConsoleSessionTest::enterOrder);
        }

        assertThat(output.toString()).matches("(accepted|canceled) .*\n");
    }

    @Test
    void shouldNameTheRefusalOfTheFirstCopy() {
        try (ConsoleSession console = connectAndLoseFirstConnection(ReportType.REJECTED, ReportType.DUPLICATE)) {
            assertThatIllegalStateException()
                    .isThrownBy(() -> console.sendAndWait(ConsoleSessionTest::enterOrder))
                    .withMessage("the exchange answered rejected");
        }
    }

    @Test
    void shouldFinishWhileAnotherOrderKeepsFilling() {
        try (ConsoleSession console = connect(() -> 0, (connection, requestId) -> {
            sendReport(connection, ReportType.ACCEPTED, requestId);
            Timer fillTimer = gatewayLoop.createTimer(() -> sendReport(connection, ReportType.FILLED, 0));
            fillTimer.scheduleRepeating(MILLISECONDS.toNanos(1));
            gatewayLoop
                    .createTimer(() -> {
                        stopped = true;
                        fillTimer.dispose();
                    })
                    .schedule(SECONDS.toNanos(20));
        })) {
            console.sendAndWait(ConsoleSessionTest::enterOrder);
        }

        assertThat(stopped).as("the fills have ended").isFalse();
    }

    @Test
    void shouldSucceedIfAnotherLoginFollowsTheAnswer() {
        try (ConsoleSession console = connect(() -> 0, (connection, requestId) -> {
            sendReport(connection, ReportType.ACCEPTED, requestId);
            connection.append(new LoginRejectedEncoder()).reason(LoginRejectReason.SUPERSEDED);
        })) {
            assertThat(console.trySendAndWait(ConsoleSessionTest::enterOrder)).isTrue();
        }
    }

    private static void enterOrder(TradingSession session) {
        session.enter(1, ACME, Side.BUY, 100, 100_000, TimeInForce.DAY);
    }

    private ConsoleSession connectAndLoseFirstConnection(ReportType firstAnswer, ReportType secondAnswer) {
        return connect(() -> copyCount, (connection, requestId) -> {
            if (++copyCount == 1) {
                connection.close();
                return;
            }
            sendReport(connection, firstAnswer, requestId);
            gatewayLoop
                    .createTimer(() -> sendReport(connection, secondAnswer, requestId))
                    .schedule(firstAnswer == ReportType.UNAVAILABLE ? REPLAY_DELAY_NS : 0);
        });
    }

    /** {@code replayEnd} gives the last report at each login, and {@code requestHandler} gets each request ID. */
    private ConsoleSession connect(LongSupplier replayEnd, ObjLongConsumer<Connection> requestHandler) {
        Endpoint endpoint = gatewayLoop
                .listen(
                        new Endpoint("gateway", 9_000),
                        ConnectionOptions.INTERNAL,
                        new ScriptedGateway(account, replayEnd, requestHandler))
                .getEndpoint();
        List<NodeConfig> nodes = List.of(
                new NodeConfig(
                        "gateway",
                        NodeKind.GATEWAY,
                        endpoint.host(),
                        Map.of(Service.ORDER, endpoint.port()),
                        NodeConfig.NO_PARTITION,
                        0,
                        1),
                new NodeConfig("replica", NodeKind.REPLICA, endpoint.host(), Map.of(), 0, 0, 1));
        ClusterConfig config =
                new ClusterConfig(2027_01_08, ClusterSettings.DEFAULTS, nodes, List.of(), List.of(account), "");
        return new ConsoleSession(
                simulation.startProcess("operator").getLoop(),
                loop -> simulation.runFor(Duration.ofMillis(1)),
                config,
                account,
                options -> options,
                Duration.ofSeconds(60),
                new ReportPrinter(new PrintWriter(output)));
    }

    private void sendReport(Connection connection, ReportType type, long requestId) {
        connection
                .append(new ReportEncoder())
                .reportType(type)
                .session(account.session())
                .reportSequence(type == ReportType.UNAVAILABLE ? 0 : ++reportSequence)
                .timestampNs(reportSequence)
                .requestId(requestId);
    }

    private record ScriptedGateway(Account account, LongSupplier replayEnd, ObjLongConsumer<Connection> requestHandler)
            implements Acceptor, ConnectionHandler {
        @Override
        public String findPassword(String username) {
            return account.credentials().password();
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            return this;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == OrderRequestDecoder.TEMPLATE_ID) {
                requestHandler.accept(
                        connection,
                        frame.decode(new OrderRequestDecoder()).request().requestId());
            } else if (frame.getType() == LoginDecoder.TEMPLATE_ID) {
                connection
                        .append(new LoginAcceptedEncoder())
                        .session(account.session())
                        .partitionCount(1)
                        .streamCount(1);
                connection
                        .append(new StreamOpenedEncoder())
                        .session(account.session())
                        .lastReportSequence(replayEnd.getAsLong())
                        .nextReportSequence(1);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }
}
