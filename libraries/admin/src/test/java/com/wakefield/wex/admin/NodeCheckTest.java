package com.wakefield.wex.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.SiteFile.Role;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.testsupport.TestCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeCheckTest {
    /** A {@link TestCertificate} does not name it. */
    private static final String HOST = "127.0.0.2";

    @TempDir
    private Path root;

    @Test
    void shouldCheckThatTheCertificateOfAStandbyNamesItsHost() throws IOException {
        String table = TestCertificate.generate(root).formatTable("http");

        try (ServerSocket socket = openSocket()) {
            assertThat(checkGateway(Role.STANDBY, socket.getLocalPort(), table))
                    .anyMatch(error -> error.contains("would refuse it"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void shouldCheckAPortOnlyIfTheNodeHasYetToOpenIt(Role role) throws IOException {
        try (ServerSocket socket = openSocket()) {
            assertThat(checkGateway(role, socket.getLocalPort(), "")).hasSize(role == Role.ACTIVE ? 0 : 1);
        }
    }

    private static ServerSocket openSocket() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getByName(HOST));
    }

    private List<String> checkGateway(Role role, int orderPort, String tlsTable) {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), List.of(HOST), 1).stream()
                .map(node -> node.kind() == NodeKind.GATEWAY ? node.withPort(Service.ORDER, orderPort) : node)
                .toList();
        Path path = root.resolve("site");
        ClusterFile file = new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(path, file, Listings.generate(1), 1, 0);
        Path clusterFile = path.resolve(ClusterFile.NAME);
        TextFiles.write(clusterFile, TextFiles.read(clusterFile) + "\n" + tlsTable);
        new SiteFile(7, 1, role, nodes).write(path);
        ConfigVersion version = new ConfigStore(path).loadVersion();
        NodeConfig gateway = version.config().getNodes(NodeKind.GATEWAY).get(0);
        return NodeCheck.checkFiles(version.files(), version, gateway).listenErrors();
    }
}
