package com.wakefield.wex.config.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.testsupport.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsSettingsTest {
    private static final int GREETING = 42;
    private static final int CERTIFICATE_LINE = 5;
    private static final int PRIVATE_KEY_LINE = 6;

    @TempDir
    private static Path directory;

    private static TestCertificate certificate;
    private static TestCertificate expiredCertificate;

    @BeforeAll
    static void generateCertificates() {
        certificate = TestCertificate.generate(directory);
        expiredCertificate = TestCertificate.generate(directory, "-startdate", "-40d");
    }

    @Test
    void shouldEnableOnlyTheListedServices() {
        TlsSettings tls = readSettings(certificate.formatTable("websocket"));

        assertThat(tls.isEnabled(Service.WEBSOCKET)).isTrue();
        assertThat(tls.createServerContext(Service.HTTP)).isEmpty();
    }

    @Test
    void shouldConnectWithPathsRelativeToTheClusterDirectory() throws IOException {
        TlsSettings tls = readSettings(certificate.formatTable("http").replace(directory + "/", ""));

        assertThat(readGreeting(tls)).isEqualTo(GREETING);
    }

    @Test
    void shouldRefuseAServerThatIsNotTrusted() {
        TlsSettings tls = readSettings(certificate.formatTable("http") + "trusted_certificates = '"
                + expiredCertificate.certificateFile() + "'\n");

        assertThatThrownBy(() -> readGreeting(tls)).isInstanceOf(SSLHandshakeException.class);
    }

    @Test
    void shouldKeepTheTablesWhenTheClusterFileIsRewritten() throws IOException {
        readSettings(certificate.formatTable("http"));
        Path file = directory.resolve(ClusterFile.NAME);

        ClusterFile.read(file).write(file);

        assertThat(readGreeting(ClusterFile.read(file).tls())).isEqualTo(GREETING);
    }

    @Test
    void shouldRefuseAServiceWithoutTlsSupport() {
        assertThatThrownBy(() -> readSettings(certificate.formatTable("order")))
                .hasMessageEndingWith("cluster.toml:4: unknown key 'order'; expected one of fix, websocket, http");
    }

    @Test
    void shouldNameTheLineAndCauseOfAnUnusableFile() {
        Path validCertificate = certificate.certificateFile();
        Path validKey = certificate.privateKeyFile();

        assertRefused(Path.of("missing.pem"), validKey, CERTIFICATE_LINE, "missing.pem: no such file");
        assertRefused(validKey, validKey, CERTIFICATE_LINE, "no BEGIN CERTIFICATE block");
        assertRefused(expiredCertificate.certificateFile(), validKey, CERTIFICATE_LINE, "valid only from");
        assertRefused(validCertificate, validCertificate, PRIVATE_KEY_LINE, "no BEGIN PRIVATE KEY block");
        assertRefused(validCertificate, expiredCertificate.privateKeyFile(), PRIVATE_KEY_LINE, "not the key of");
    }

    @Test
    void shouldJudgeAChainByEachOfItsCertificates() throws IOException {
        TestCertificate expiringCertificate = TestCertificate.generate(directory, "-startdate", "-27d");
        TlsSettings tls = readSettings(
                new TestCertificate(writeChain(expiringCertificate), certificate.privateKeyFile()).formatTable("http"));

        assertThat(tls.services().get(Service.HTTP).readExpiryTime())
                .isBetween(Instant.now().plus(Duration.ofDays(2)), Instant.now().plus(Duration.ofDays(4)));
        assertRefused(
                writeChain(expiredCertificate), certificate.privateKeyFile(), CERTIFICATE_LINE, "valid only from");
    }

    private static Path writeChain(TestCertificate intermediate) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, "chain", ".pem"),
                Files.readString(certificate.certificateFile()) + Files.readString(intermediate.certificateFile()));
    }

    private static void assertRefused(Path certificateFile, Path keyFile, int expectedLine, String expectedCause) {
        TlsSettings tls = readSettings(new TestCertificate(certificateFile, keyFile).formatTable("http"));

        assertThatThrownBy(() -> tls.createServerContext(Service.HTTP))
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("cluster.toml:" + expectedLine + ":", expectedCause);
    }

    private static TlsSettings readSettings(String tables) {
        StringBuilder text = new StringBuilder("version = 1\ntrading_day = 20270108\n" + tables);
        NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of()), List.of("127.0.0.1"), 7000)
                .forEach(node -> text.append(NodeTables.format(node)));
        Path file = directory.resolve(ClusterFile.NAME);
        TextFiles.write(file, text);
        return ClusterFile.read(file).tls();
    }

    private static int readGreeting(TlsSettings tls) throws IOException {
        SSLContext serverContext = tls.createServerContext(Service.HTTP).orElseThrow();
        SSLContext clientContext = tls.createClientContext(Service.HTTP).orElseThrow();
        InetAddress address = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = serverContext.getServerSocketFactory().createServerSocket(0, 1, address);
                Socket client = clientContext.getSocketFactory().createSocket(address, listener.getLocalPort());
                Socket server = listener.accept()) {
            new Thread(new FutureTask<Void>(() -> {
                        server.getOutputStream().write(GREETING);
                        return null;
                    }))
                    .start();
            return client.getInputStream().read();
        }
    }
}
