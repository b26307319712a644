package com.wakefield.wex.simulator.fuzz;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.protocol.codec.ChallengeResponseEncoder;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.simulator.SimulatedExchange;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.RawPeer;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** A small exchange with one trader, to whose ports a test connects {@link RawPeer}s. */
final class ProbedExchange implements AutoCloseable {
    /** The trading sessions after the trader's, which no client uses. */
    static final int SPARE_SESSION_COUNT = 200;
    /** The ports that a simulated node opens by itself. */
    static final List<Service> SERVICES = List.of(
            Service.ORDER,
            Service.FEED,
            Service.LINK,
            Service.REPLICATION,
            Service.ITCH,
            Service.GLIMPSE,
            Service.WEBSOCKET);

    final Simulation simulation = new Simulation(1);
    final SimulatedExchange exchange;
    final SimulatedProcess peerProcess = simulation.startProcess("peer");

    private final ClusterConfig config;
    private int usedSessionCount;

    ProbedExchange() {
        RunParameters parameters = new RunParameters(
                new NodeCounts(1, 1, 1, List.of(1)),
                SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "reserved_orders", "0"),
                new LogSizes(16_384, RunParameters.MIN_CACHE_LENGTH),
                2,
                1 + SPARE_SESSION_COUNT,
                65_536,
                List.of(),
                false);
        exchange = new SimulatedExchange(simulation, parameters, 1);
        exchange.waitUntilRecovered();
        config = exchange.getCluster().getConfig();
    }

    RawSocket openSocket(Service service) {
        return new RawSocket(peerProcess.getLoop().getNetwork().connect(getEndpoint(service)));
    }

    /** Waits for the response to the upgrade, before which a client may not send frames. */
    RawSocket openWebSocket() {
        RawSocket socket = openSocket(Service.WEBSOCKET);
        socket.send(SampleMessages.encodeWebSocketUpgrade());
        simulation.runUntil(socket::hasInput, Duration.ofSeconds(1));
        return socket;
    }

    RawConnection connect(Service service, Credentials credentials) {
        return RawConnection.connect(peerProcess.getLoop(), getEndpoint(service), credentials);
    }

    /** Connects with valid credentials. Each connection to the order port gets a new session. */
    RawPeer authenticate(Service service) {
        return switch (service) {
            case ORDER -> connect(service, getCredentials(AccessProtocol.NATIVE, ++usedSessionCount));
            case FEED -> connect(service, getCredentials(AccessProtocol.FEED, 0));
            case LINK, REPLICATION -> connect(service, new Credentials("partition-0/2", config.clusterSecret()));
            case WEBSOCKET -> {
                RawSocket socket = openWebSocket();
                socket.send(SampleMessages.encodeWebSocketLogin(getCredentials(AccessProtocol.FEED, 0)));
                yield socket;
            }
            default -> {
                RawSocket socket = openSocket(service);
                socket.send(encodeLogin(service));
                yield socket;
            }
        };
    }

    /** Returns a client's first bytes. On the ports with a challenge, their signature is wrong. */
    byte[] encodeLogin(Service service) {
        return switch (service) {
            case ITCH, GLIMPSE -> SampleMessages.encodeSoupLogin(getCredentials(AccessProtocol.ITCH, 0));
            case WEBSOCKET -> SampleMessages.encodeWebSocketUpgrade();
            default ->
                Frames.encode(
                        new ChallengeResponseEncoder(),
                        response -> response.protocolVersion(1).username("native-2"));
        };
    }

    Credentials getCredentials(AccessProtocol protocol, int index) {
        return config.getAccounts(protocol).get(index).credentials();
    }

    ClusterNode getPrimary() {
        return exchange.getCluster().getReplicas(0).stream()
                .filter(replica -> replica.hasRole(Node.Role.PRIMARY))
                .findAny()
                .orElseThrow();
    }

    @Override
    public void close() {
        exchange.close();
    }

    /** Prefers the primary for links, as only it journals inputs, and the relay for the feed. */
    Endpoint getEndpoint(Service service) {
        return exchange.getCluster().getNodes().stream()
                .filter(node -> node.getConfig().ports().containsKey(service))
                .max(Comparator.comparing(node -> service == Service.LINK
                        ? node.hasRole(Node.Role.PRIMARY)
                        : node.getConfig().kind() == NodeKind.RELAY))
                .orElseThrow()
                .getConfig()
                .getEndpoint(service);
    }
}
