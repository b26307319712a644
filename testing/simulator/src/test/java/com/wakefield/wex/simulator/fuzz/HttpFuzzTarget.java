package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.server.HttpFixture;
import com.wakefield.wex.simulator.RunLogProvider;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * Sends each input to a relay's HTTP server, which has its own thread and therefore a real loopback port. With TLS, the
 * first byte tells whether a handshake precedes the input. A logged exception is a finding, and so is a health page
 * that no longer answers.
 */
final class HttpFuzzTarget implements FuzzTarget {
    private static final int HANDSHAKE_FLAG = 1;
    private static final int INPUTS_PER_CHECK = 200;
    private static final int INPUT_TIMEOUT_MS = 2;
    private static final int RESPONSE_TIMEOUT_MS = 30_000;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final List<String> SEED_PATHS =
            List.of("/health", "/metrics", "/latency", "/targets", "/index.html", "/events?symbol=ACME");

    private static final Set<Integer> OWN_PORTS = ConcurrentHashMap.newKeySet();

    private final boolean usesTls;
    private final Queue<Throwable> loggedFailures = new ConcurrentLinkedQueue<>();
    private final SSLContext clientContext;

    /** Stands in for every other port of the cluster, to which the console connects. It never answers. */
    private final ServerSocket otherPorts;

    private final int port;
    private final HttpFixture fixture;
    private int inputCount;

    HttpFuzzTarget(boolean usesTls) {
        this.usesTls = usesTls;
        clientContext = FuzzTls.SETTINGS.createClientContext(Service.HTTP).orElseThrow();
        RunLogProvider.setFailureListener(loggedFailures::add);
        try {
            otherPorts = new ServerSocket(0, 0, LOOPBACK);
            try (ServerSocket probe = new ServerSocket(0, 0, LOOPBACK)) {
                port = probe.getLocalPort();
            }
            OWN_PORTS.addAll(List.of(port, otherPorts.getLocalPort()));
            ClusterConfig config = createConfig();
            Path dataDirectory = Files.createTempDirectory(Path.of("target"), "fuzz-http");
            fixture = new HttpFixture(config, config.getNodes(NodeKind.RELAY).get(0), dataDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether a target of this process has opened that port. Any thread may call this. */
    static boolean isOwnEndpoint(String host, int port) {
        return (host.equals(LOOPBACK.getHostName()) || host.equals(LOOPBACK.getHostAddress()))
                && OWN_PORTS.contains(port);
    }

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        // The fixed mutations take real time here, so TLS gets only the request that opens a stream.
        for (String path : usesTls ? SEED_PATHS.subList(SEED_PATHS.size() - 1, SEED_PATHS.size()) : SEED_PATHS) {
            seeds.add(FuzzTarget.createSeed(HANDSHAKE_FLAG, encodeRequest(path)));
        }
        if (usesTls) {
            FuzzTls.createClientHellos().forEach(hello -> seeds.add(FuzzTarget.createSeed(0, hello)));
        }
        return seeds;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length > 0) {
            byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
            exchangeBytes(usesTls && (input[0] & HANDSHAKE_FLAG) != 0, bytes, INPUT_TIMEOUT_MS);
        }
        if (++inputCount % INPUTS_PER_CHECK == 0 || !loggedFailures.isEmpty()) {
            verifyServer();
        }
    }

    @Override
    public void close() {
        try (otherPorts;
                fixture) {
            verifyServer();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            RunLogProvider.setFailureListener(failure -> {});
        }
    }

    private void verifyServer() {
        if (!loggedFailures.isEmpty()) {
            throw new AssertionError("the server logged an exception", loggedFailures.element());
        }
        assertThat(exchangeBytes(usesTls, encodeRequest("/health"), RESPONSE_TIMEOUT_MS))
                .startsWith("HTTP/1.1 200");
    }

    /** Returns the start of the response, which is empty if there is none within {@code timeoutMs}. */
    private String exchangeBytes(boolean performsHandshake, byte[] request, int timeoutMs) {
        try (Socket plain = new Socket(LOOPBACK, port)) {
            // A reset leaves no socket in TIME_WAIT, of which a long run would fill the machine's port range.
            plain.setSoLinger(true, 0);
            plain.setTcpNoDelay(true);
            plain.setSoTimeout(RESPONSE_TIMEOUT_MS);
            Socket socket = performsHandshake
                    ? clientContext.getSocketFactory().createSocket(plain, LOOPBACK.getHostAddress(), port, false)
                    : plain;
            socket.getOutputStream().write(request);
            plain.setSoTimeout(timeoutMs);
            return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), ISO_8859_1);
        } catch (SocketTimeoutException | SocketException | SSLException e) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] encodeRequest(String path) {
        return ("GET " + path + " HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer 0\r\n\r\n").getBytes(ISO_8859_1);
    }

    private ClusterConfig createConfig() {
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node : NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), List.of("host"), 1_000)) {
            Map<Service, Integer> ports = new EnumMap<>(node.ports());
            ports.replaceAll((service, planned) ->
                    node.kind() == NodeKind.RELAY && service == Service.HTTP ? port : otherPorts.getLocalPort());
            nodes.add(new NodeConfig(
                    node.name(), node.kind(), LOOPBACK.getHostAddress(), ports, node.partition(), node.tier(), 1));
        }
        List<Listing> listings = Listings.assignPartitions(Listings.generate(2), 1);
        return new ClusterConfig(
                        SimulatedCluster.TRADING_DAY, ClusterSettings.DEFAULTS, nodes, listings, List.of(), "secret")
                .withTls(usesTls ? FuzzTls.SETTINGS : TlsSettings.NONE);
    }
}
