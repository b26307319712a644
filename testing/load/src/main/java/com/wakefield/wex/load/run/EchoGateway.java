package com.wakefield.wex.load.run;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.load.BackgroundTask;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LoginAcceptedEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A gateway inside this process that answers requests without matching them, so that no cluster is needed. */
final class EchoGateway implements Acceptor, AutoCloseable {
    private static final int SESSION_COUNT = 16;
    private static final int SYMBOL_COUNT = 100;
    private static final int TRADING_DAY = 1970_01_01;

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final List<Account> accounts = Accounts.generate(SESSION_COUNT, loop.getRandom());
    private final Map<String, Account> accountsByUsername =
            accounts.stream().collect(toMap(account -> account.credentials().username(), account -> account));
    private final List<Connection> connections = new ArrayList<>();
    private final Responder responder;
    private final Endpoint endpoint;
    private final BackgroundTask task;
    private boolean stopped;

    /** Chooses the answers. */
    interface Responder {
        /** Returns the type of the answer to {@code request}, or null to leave it unanswered. */
        @Nullable
        ReportType chooseAnswer(int session, RequestDecoder request);
    }

    EchoGateway(Responder responder) {
        this.responder = responder;
        this.endpoint = loop.listen(new Endpoint("127.0.0.1", 0), ConnectionOptions.INTERNAL, this)
                .getEndpoint();
        this.task = BackgroundTask.start("echo-gateway", () -> {
            try (loop) {
                loop.runUntil(() -> stopped, 0);
            }
        });
    }

    /** Returns the answer with which {@code request} takes effect. */
    static ReportType getAcknowledgement(RequestDecoder request) {
        return switch (request.action()) {
            case ENTER -> ReportType.ACCEPTED;
            case REPLACE -> ReportType.REPLACED;
            case CANCEL -> ReportType.CANCELED;
            default -> ReportType.MASS_CANCELED;
        };
    }

    /** Returns a configuration with this gateway and one partition. */
    ClusterConfig createConfig() {
        Map<Service, Integer> ports = Map.of(Service.ORDER, endpoint.port());
        List<NodeConfig> nodes = List.of(
                new NodeConfig("gateway", NodeKind.GATEWAY, endpoint.host(), ports, NodeConfig.NO_PARTITION, 0, 1),
                new NodeConfig("replica", NodeKind.REPLICA, endpoint.host(), Map.of(), 0, 0, 1));
        return new ClusterConfig(
                TRADING_DAY,
                ClusterSettings.DEFAULTS,
                nodes,
                Listings.assignPartitions(Listings.generate(SYMBOL_COUNT), 1),
                accounts,
                "");
    }

    /** Applies to the current connections. Thread-safe. */
    void stopReading() {
        loop.execute(() -> connections.forEach(connection -> connection.setReadEnabled(false)));
    }

    /** Makes every session log in again and resend its unanswered requests. Thread-safe. */
    void closeConnections() {
        loop.execute(() -> {
            connections.forEach(Connection::close);
            connections.clear();
        });
    }

    @Override
    public @Nullable String findPassword(String username) {
        Account account = accountsByUsername.get(username);
        return account == null ? null : account.credentials().password();
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        connections.add(connection);
        return new SessionHandler(
                requireNonNull(accountsByUsername.get(username)).session());
    }

    @Override
    public void close() {
        loop.execute(() -> stopped = true);
        BackgroundTask.awaitAll(List.of(task));
    }

    private final class SessionHandler implements ConnectionHandler {
        private final OrderRequestDecoder requestDecoder = new OrderRequestDecoder();
        private final ReportEncoder report = new ReportEncoder();
        private final int session;
        private long reportSequence;

        SessionHandler(int session) {
            this.session = session;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == OrderRequestDecoder.TEMPLATE_ID) {
                answerRequest(connection, frame.decode(requestDecoder).request());
            } else if (frame.getType() == LoginDecoder.TEMPLATE_ID) {
                connection.append(new LoginAcceptedEncoder()).session(session).partitionCount(1);
                connection
                        .append(new StreamOpenedEncoder())
                        .lastReportSequence(0)
                        .nextReportSequence(1)
                        .highestOrderId(0)
                        .session(session)
                        .partition(0);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}

        private void answerRequest(Connection connection, RequestDecoder request) {
            ReportType type = responder.chooseAnswer(session, request);
            if (type != null) {
                connection.append(report).buffer().setMemory(report.offset(), ReportEncoder.BLOCK_LENGTH, (byte) 0);
                report.reportType(type)
                        .session(session)
                        .reportSequence(++reportSequence)
                        .requestId(request.requestId())
                        .orderId(request.orderId())
                        .firstOrderId(type == ReportType.ACCEPTED ? request.orderId() : request.firstOrderId())
                        .symbol(request.symbol())
                        .quantity(request.quantity())
                        .leavesQuantity(request.quantity())
                        .price(request.price());
            }
        }
    }
}
