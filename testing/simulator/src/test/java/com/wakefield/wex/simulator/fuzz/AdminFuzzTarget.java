package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.AdminServer;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.RawAdminConnection;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.protocol.codec.AdminFragmentEncoder;
import com.wakefield.wex.protocol.codec.AdminHelloEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.simulator.Member;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.RawPeer;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Sends each input to the admin port of a primary. Its first byte selects raw bytes, frames after authentication, or
 * one encrypted request per line. An operator may close the market, so the finding is only that a node stops, or that
 * the port no longer answers.
 */
final class AdminFuzzTarget implements FuzzTarget {
    private static final int RAW_MODE = 0;
    private static final int FRAMES_MODE = 1;
    private static final int REQUESTS_MODE = 2;
    private static final int INPUTS_PER_EXCHANGE = 200;
    private static final Credentials OPERATOR = new Credentials("admin", "the-secret-of-the-operator");
    private static final Duration CONNECTION_DURATION = Duration.ofMillis(8);

    private ProbedExchange probed;
    private Endpoint endpoint;
    private int inputCount;

    AdminFuzzTarget() {
        startExchange();
    }

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> frames = List.of(
                Frames.encode(new AdminHelloEncoder(), hello -> hello.channelVersion(1)),
                Frames.encode(new AdminFragmentEncoder(), fragment -> fragment.last(BooleanType.TRUE), new byte[40]));
        List<MarketCommand> commands = List.of(
                new MarketCommand(MarketCommand.Action.HALT, "ACME"),
                new MarketCommand(MarketCommand.Action.BLOCK, "member-1"),
                MarketCommand.forMarket(MarketCommand.Action.CLOSE));
        String requests = String.join(
                "\n",
                RawAdminConnection.formatRequest(
                        MarketOperations.EXECUTE,
                        new MarketOperations.Command(77, SimulatedCluster.TRADING_DAY, "halt", 0, commands)),
                RawAdminConnection.formatRequest(MarketOperations.READ_STATUS, new Empty()),
                RawAdminConnection.formatRequest(
                        MarketOperations.READ_AUDIT_TRAIL, new MarketOperations.AuditQuery(MarketOperations.ANY_DAY)));
        return List.of(
                FuzzTarget.createSeed(RAW_MODE, probed.encodeLogin(Service.ADMIN)),
                FuzzTarget.createSeed(FRAMES_MODE, Frames.concatenate(frames)),
                FuzzTarget.createSeed(REQUESTS_MODE, requests.getBytes(ISO_8859_1)));
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
        EventLoop loop = probed.peerProcess.getLoop();
        switch (input[0]) {
            case RAW_MODE -> sendBytes(new RawSocket(loop.getNetwork().connect(endpoint)), bytes);
            case FRAMES_MODE -> sendBytes(RawConnection.connect(loop, endpoint, OPERATOR), bytes);
            default -> sendRequests(new String(bytes, ISO_8859_1).lines().toList());
        }
        if (++inputCount == INPUTS_PER_EXCHANGE) {
            close();
            startExchange();
        }
    }

    @Override
    public void close() {
        try (ProbedExchange finished = probed) {
            finished.simulation.runFor(Duration.ofMillis(100));
            String request = RawAdminConnection.formatRequest(MarketOperations.READ_STATUS, new Empty());
            assertThat(sendRequests(List.of(request)))
                    .singleElement()
                    .asString()
                    .contains("restingOrderCount");
        }
    }

    private void sendBytes(RawPeer peer, byte[] bytes) {
        peer.send(bytes);
        probed.simulation.tryRunUntil(peer::isClosed, CONNECTION_DURATION);
        peer.close();
    }

    private List<String> sendRequests(List<String> lines) {
        try (RawAdminConnection connection = new RawAdminConnection(probed.peerProcess.getLoop(), endpoint, OPERATOR)) {
            lines.forEach(connection::sendRequest);
            probed.simulation.runUntil(connection::isAnswered, Duration.ofSeconds(1));
            return connection.getReplies();
        }
    }

    private void startExchange() {
        probed = new ProbedExchange();
        inputCount = 0;
        probed.exchange.getMembers().forEach(Member::crash);
        ClusterNode primary = probed.getPrimary();
        endpoint = primary.getConfig().getEndpoint(Service.ADMIN);
        EventLoop loop = primary.getProcess().getLoop();
        AdminServer server = new AdminServer(loop, endpoint);
        server.setLogins(List.of(OPERATOR));
        primary.runOnNode(node -> ((ManagedNode) node).registerOperations(server.createRegistry(loop::execute)));
    }
}
