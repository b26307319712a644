package com.wakefield.wex.simulator.fuzz;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.TestCertificate;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A certificate for the fuzz targets of ports with TLS, and the first bytes of clients. */
final class FuzzTls {
    static final TlsSettings SETTINGS = createSettings();
    static final String RELAY_HOST = "tls-relay";

    private FuzzTls() {}

    /** Starts a relay with TLS in {@code process}, on {@link #RELAY_HOST}, and returns its WebSocket endpoint. */
    static Endpoint startRelay(ProbedExchange probed, SimulatedProcess process) {
        ClusterConfig config = probed.exchange.getCluster().getConfig().withTls(SETTINGS);
        NodeConfig plain = config.getNodes(NodeKind.RELAY).get(0);
        NodeConfig relay = new NodeConfig("tls-relay", NodeKind.RELAY, RELAY_HOST, plain.ports(), 0, plain.tier(), 1);
        new RelayNode(process.getLoop(), config, relay);
        return relay.getEndpoint(Service.WEBSOCKET);
    }

    /** Returns an engine that trusts the certificate, and offers only {@code protocol}. */
    static SSLEngine createClientEngine(String protocol) {
        SSLEngine engine =
                SETTINGS.createClientContext(Service.WEBSOCKET).orElseThrow().createSSLEngine();
        engine.setUseClientMode(true);
        engine.setEnabledProtocols(new String[] {protocol});
        return engine;
    }

    /** Returns a ClientHello of TLS 1.2 and one of TLS 1.3. */
    static List<byte[]> createClientHellos() {
        return Stream.of("TLSv1.2", "TLSv1.3").map(FuzzTls::createClientHello).toList();
    }

    private static byte[] createClientHello(String protocol) {
        SSLEngine engine = createClientEngine(protocol);
        ByteBuffer record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        try {
            engine.wrap(ByteBuffer.allocate(0), record);
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
        return Arrays.copyOf(record.array(), record.position());
    }

    private static TlsSettings createSettings() {
        try {
            Path directory = Files.createTempDirectory(Files.createDirectories(Path.of("target")), "fuzz-tls");
            Path file = directory.toAbsolutePath().resolve(ClusterFile.NAME);
            List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of(1)), List.of("host"), 1_000);
            new ClusterFile(
                            SimulatedCluster.TRADING_DAY,
                            ClusterFile.DEFAULT_DATA_ROOT,
                            ClusterSettings.DEFAULTS,
                            nodes)
                    .write(file);
            TestCertificate certificate = TestCertificate.generate(file.getParent());
            Files.writeString(
                    file,
                    certificate.formatTable("websocket")
                            + certificate.formatTable("http")
                            + certificate.formatTable("fix"),
                    StandardOpenOption.APPEND);
            return ClusterFile.read(file).tls();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
