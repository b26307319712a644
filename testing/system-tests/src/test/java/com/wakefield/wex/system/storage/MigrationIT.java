package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.NodeLogs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Opens the cluster directories that the releases wrote; see create-fixture.sh. */
class MigrationIT extends SystemTestBase {
    @Test
    void shouldOpenEverythingThatTheReleaseStoredAlthoughTheMigrationIsInterrupted() throws IOException {
        extractFixture("first-release.tar.zst", 3000);
        // The first release could record a wrong day for a replica.
        TextFiles.write(workingDirectory.resolve("D/data/replica-0-1/trading-day"), "20270108\n");

        assertOpensWhole("D/days/20270108", LocalDate.of(2027, 1, 11), this::interruptMigration);
        startWex("order reports --dir D/days/20270108").expectFailure("the first release ended that day");
    }

    @Test
    void shouldOpenEverythingThatTheSecondReleaseStored() throws IOException {
        extractFixture("second-release.tar.zst", 3000);

        assertOpensWhole("D/days/20270109", LocalDate.of(2027, 1, 12), () -> {});
    }

    @Test
    void shouldOpenEverythingThatTheThirdReleaseStored() throws IOException {
        extractFixture("third-release.tar.zst", 19_000);

        assertOpensWhole("D/days/20270109", LocalDate.of(2027, 1, 12), () -> {});
    }

    private void assertOpensWhole(String pastDayDirectory, LocalDate currentDay, Runnable beforeStart)
            throws IOException {
        assertDayIsClean("O1", pastDayDirectory);
        assertDayIsClean("O2", "D");
        runWex("journal verify --dir D");
        long fixEntryCount = countFixEntries();

        beforeStart.run();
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
        runWex("admin next-day --dir D " + currentDay.plusDays(1));

        String endedDayDirectory = "D/days/" + currentDay.format(DateTimeFormatter.BASIC_ISO_DATE);
        assertDayIsClean("O1", pastDayDirectory);
        assertDayIsClean("O2 O3", endedDayDirectory);
        runWex("journal verify --dir " + endedDayDirectory);
        assertThat(NodeLogs.mergeTails(workingDirectory)).doesNotContain("damaged");
    }

    private void extractFixture(String fileName, int basePort) throws IOException {
        ReleaseFixtures.extractArchive(fileName, workingDirectory);
        ReleaseFixtures.replacePorts(workingDirectory.resolve("D/cluster.toml"), basePort, reservePorts());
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
