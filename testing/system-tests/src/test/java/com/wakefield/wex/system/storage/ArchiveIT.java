package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = "wex.archive", matches = ".+", disabledReason = "only -Prelease builds the archive")
class ArchiveIT extends SystemTestBase {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^:#)]+)[#)]");
    private static final Pattern SHARED_PATH = Pattern.compile("[` ](share/[\\w@./-]+)");

    private Path installation;

    @BeforeEach
    void extractArchive() throws IOException {
        installation = Files.createDirectory(workingDirectory.resolve("opt with a space"));
        runCommand(
                "tar",
                "-xzf",
                System.getProperty("wex.archive"),
                "--strip-components=1",
                "-C",
                installation.toString());
    }

    @Test
    void shouldTradeThroughASymbolicLinkToTheLauncher() throws IOException {
        Files.createSymbolicLink(workingDirectory.resolve("wex"), installation.resolve("bin/wex"));

        runCommand(("./wex cluster start --dir D " + TINY_CLUSTER + allocatePorts()).split(" +"));

        assertThat(runCommand("./wex order enter --dir D buy 100 ACME 10.25".split(" ")))
                .contains("accepted");
    }

    @Test
    void shouldCompleteASubcommandInBash() throws IOException {
        String script = """
                source "$0/share/bash-completion/completions/wex"
                COMP_LINE="wex cluster sta" COMP_WORDS=(wex cluster sta) COMP_CWORD=2
                _complete_wex
                echo "${COMPREPLY[@]}"
                """;

        assertThat(runCommand("bash", "-c", script, installation.toString())).isEqualTo("start status\n");
    }

    @Test
    void shouldContainTheFilesForOperatorsAndMembers() {
        assertThat(installation)
                .isDirectoryRecursivelyContaining("glob:**/share/systemd/wex-node@.service")
                .isDirectoryRecursivelyContaining("glob:**/share/prometheus/alerts.yml")
                .isDirectoryRecursivelyContaining("glob:**/docs/monitoring.md")
                .isDirectoryRecursivelyContaining("glob:**/docs/fix/WEX-FIX44.xml")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-parent-*.pom")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-client-*-javadoc.jar")
                .isDirectoryRecursivelyContaining("glob:**/share/maven/**/wex-client-*-sources.jar");
    }

    @Test
    void shouldRunTheManualsExampleAsItIsWritten() throws IOException {
        runCommand(installation.resolve("wex").toString(), "cluster", "--help");
        createCluster("");
        ClusterConfig config = loadClusterConfig();
        Credentials credentials = config.accounts().get(0).credentials();

        String output = runCommand(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                installation.resolve("lib/*").toString(),
                installation.resolve("share/examples/FirstOrder.java").toString(),
                config.getNodes(NodeKind.GATEWAY)
                        .get(0)
                        .getEndpoint(Service.ORDER)
                        .toString(),
                credentials.username(),
                credentials.password(),
                Integer.toString(config.tradingDay()));

        assertThat(output).contains("ACCEPTED", "CANCELED");
    }

    @Test
    void shouldContainEveryFileThatItsDocumentsLinkToOrCiteUnderShare() throws IOException {
        try (Stream<Path> files = Files.walk(installation)) {
            for (Path document :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                String text = Files.readString(document);
                Stream<Path> linked =
                        RELATIVE_LINK.matcher(text).results().map(link -> document.resolveSibling(link.group(1)));
                Stream<Path> cited =
                        SHARED_PATH.matcher(text).results().map(path -> installation.resolve(path.group(1)));
                assertThat(Stream.concat(linked, cited)).as(document.toString()).allMatch(Files::exists);
            }
        }
    }

    @Test
    void shouldConfineTheSystemdUnit() throws IOException {
        Path unit = Files.copy(
                installation.resolve("share/systemd/wex-node@.service"),
                workingDirectory.resolve("wex-node@a.service"));

        // The threshold is in tenths of the exposure level.
        assertThat(runCommand(
                        Programs.findOrSkip("systemd-analyze").toString(),
                        "security",
                        "--offline=true",
                        "--threshold=20",
                        unit.toString()))
                .contains("Overall exposure level");
        assertThat(unit).content().contains("RequiresMountsFor=/opt/wex /var/lib/wex/data/%i");
    }

    private String runCommand(String... command) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
        builder.environment().put("WEX_JAVA_OPTS", WexProcess.JAVA_OPTIONS);
        return Programs.runCommand(builder);
    }
}
