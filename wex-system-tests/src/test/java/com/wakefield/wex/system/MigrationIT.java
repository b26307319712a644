package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import com.wakefield.wex.config.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Opens a cluster directory that the first release wrote; see create-fixture.sh. */
class MigrationIT extends SystemTestBase {
    private static final Path FIXTURE = Path.of("src/test/fixtures/first-release.tar.zst");
    private static final String PAST_DAY = "D/days/20270108";

    @Test
    void shouldOpenEverythingThatTheReleaseStoredAlthoughTheMigrationIsInterrupted() throws IOException {
        extractFixture();
        assertDayIsClean("O1", PAST_DAY);
        assertDayIsClean("O2", "D");
        runWex("journal verify --dir D");
        long fixEntryCount = countFixEntries();

        interruptMigration();
        runWex("journal verify --dir D");
        runWex("cluster start --dir D");

        assertThat(countFixEntries()).isGreaterThan(fixEntryCount);
        assertThat(runWex("order enter --dir D --session 1 sell 100 IDLE 29.99"))
                .contains("filled");
        assertThat(listEvents(runWex("order reports --dir D --session 4")).stream()
                        .map(line -> line.split(" ")[0]))
                .containsExactly("accepted", "filled");
        assertThat(runWex("book IDLE --dir D")).contains("100 at 29.99");
        runWex(
                "load --dir D --output O3 --profile steady --rate 300 --seconds 1 --sessions 2 --fix-sessions 2 --no-warm-up");
        runWex("cluster stop --dir D");
        runWex("cluster start --dir D");
        runWex("admin close --dir D");
        runWex("admin next-day --dir D 2027-01-12");

        assertDayIsClean("O1", PAST_DAY);
        assertDayIsClean("O2 O3", "D/days/20270111");
        runWex("journal verify --dir D/days/20270111");
        assertThat(NodeLogs.mergeTails(workingDirectory)).doesNotContain("damaged");
    }

    /** Also plants the wrong day that the release could record for a replica. */
    private void extractFixture() throws IOException {
        Path tarFile = workingDirectory.resolve("fixture.tar");
        try (InputStream input = new ZstdInputStream(Files.newInputStream(FIXTURE))) {
            Files.copy(input, tarFile);
        }
        Programs.runCommand(new ProcessBuilder("tar", "-xf", tarFile.toString()).directory(workingDirectory.toFile()));
        Files.delete(tarFile);
        int portOffset = reservePorts() - 3000;
        Path clusterFile = workingDirectory.resolve("D/cluster.toml");
        TextFiles.write(
                clusterFile,
                Pattern.compile("\\b30\\d\\d\\b")
                        .matcher(TextFiles.read(clusterFile))
                        .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portOffset)));
        TextFiles.write(workingDirectory.resolve("D/data/replica-0-1/trading-day"), "20270108\n");
    }

    private void interruptMigration() {
        List<WexProcess> nodes = Stream.of("replica-0-0", "replica-0-1")
                .map(name -> startWex("node --dir D --name " + name))
                .toList();
        nodes.get(0)
                .waitWhileRunning(
                        () -> Files.exists(workingDirectory.resolve("D/data/replica-0-0/migrating-segment.tmp"))
                                || Files.exists(workingDirectory.resolve("D/data/replica-0-0/identity")));
        nodes.forEach(node -> node.getHandle().destroyForcibly());
        nodes.forEach(WexProcess::waitForExit);
        // The release stops at either of these, before it opens any data.
        assertThat(workingDirectory.resolve("D/cluster.toml")).content().contains("version = 2");
        assertThat(workingDirectory.resolve("D/data/replica-0-0/trading-day"))
                .content()
                .doesNotMatch("\\d+\\s*");
    }

    private long countFixEntries() {
        return Long.parseLong(
                runWex("journal verify D/data/fix-gateway-0-0").replaceFirst("(?s).*journal: (\\d+) intact.*", "$1"));
    }

    private void assertDayIsClean(String outputDirectories, String clusterDirectory) {
        assertThat(runWex("check " + outputDirectories + " --dir " + clusterDirectory))
                .contains("against 3 journals", "Result: clean");
    }
}
