package com.wakefield.wex.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ExampleIT extends SystemTestBase {
    private static final String SOURCE_FILE = "../../examples/src/main/java/com/wakefield/wex/examples/FirstOrder.java";

    @Test
    void shouldRunTheExampleAsTheManualDoes() throws IOException {
        createCluster("");
        ClusterConfig config = ClusterDirectory.load(workingDirectory.resolve("D"));
        Credentials credentials = config.accounts().get(0).credentials();

        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        "../../cli/target/dist/lib/*",
                        SOURCE_FILE,
                        config.getNodes(NodeKind.GATEWAY)
                                .get(0)
                                .getEndpoint(Service.ORDER)
                                .toString(),
                        credentials.username(),
                        credentials.password(),
                        Integer.toString(config.tradingDay()))
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader(UTF_8).lines()).endsWith("ACCEPTED", "CANCELED");
    }
}
