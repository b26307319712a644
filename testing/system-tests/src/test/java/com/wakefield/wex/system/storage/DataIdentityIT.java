package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class DataIdentityIT extends SystemTestBase {
    private static final String OPTIONS = "--sessions 2 --set reserved_orders=1000";
    private static final String REST_ORDER = "order enter --dir D --session 1 buy 100 ACME 10";
    private static final String CROSSING_ORDER = "order enter --dir D --session 2 sell 10 ACME 10";

    @Test
    void shouldOpenDaysWithNodesDownAndLetThemJoinWithOutdatedDataAndFiles(
            @TempDir(factory = OtherDevice.class) Path otherDevice) throws IOException {
        createCluster("--fix-shards 1 " + OPTIONS);
        LocalDate firstDay = ClusterDay.parseDate(loadClusterConfig().tradingDay());
        Path pastDay = Path.of("D/days/" + loadClusterConfig().tradingDay());
        runWex(REST_ORDER);
        killNodes(findNodes(hasField("name", "replica-0-0").or(hasField("name", "fix-gateway-0-0"))));
        copyClusterDirectory("stale");
        runShell("cp -a D/data/replica-0-0 backup && mv D/data/replica-0-0 " + otherDevice + " && ln -s " + otherDevice
                + "/replica-0-0 D/data");
        runWex("admin close --dir D");

        startWex("admin next-day --dir D " + firstDay.minusDays(1)).expectFailure("which had orders");
        startWex("admin next-day --dir D " + firstDay.plusYears(45)).expectFailure("--confirm");
        runWex("admin next-day --dir D --confirm " + firstDay.plusYears(45));
        runWex("admin next-day --dir D " + firstDay.plusDays(1));
        runWex("admin open --dir D");
        assertThat(runWex(REST_ORDER)).contains("order_id=1 ");
        waitForNodes(1, hasField("shard_role", "primary"));
        assertThat(findNodes(node -> !node.has("pid"))).hasSize(2);
        runWex("load --dir D --output O --profile steady --rate 100 --seconds 1 --fix-sessions 2 --no-warm-up");
        assertThat(runWex("check O --dir D")).contains("against 2 journals", "Result: clean");
        runWex("cluster start --dir D");
        assertThat(runWex("journal dump --dir " + pastDay + " --name replica-0-0"))
                .contains("enter session=1");

        joinWithOutdatedClusterFile();
        runWex("cluster stop --dir D");
        runShell("mv D/days moved-days && rm -r D/data/replica-0-1 && cp -a backup D/data/replica-0-1");
        runWex("cluster start --dir D");
        assertThat(runWex("order reports --dir D --session 1")).containsOnlyOnce("accepted session=1 order_id=1 ");
    }

    @Test
    void shouldRefuseAnotherPartitionsDataAndNotBeginTheDayAgainOnEmptyDisks() throws IOException {
        createCluster("--partitions 2 " + OPTIONS);
        runWex(REST_ORDER);
        runWex("cluster stop --dir D");

        runShell("mv D/data/replica-0-2 own && cp -a D/data/replica-1-2 D/data/replica-0-2");
        startWex("cluster start --dir D").expectFailure("replica-0-2", "belongs to partition-1 of cluster");
        runShell("rm -r D/data/replica-0-2 && mv own D/data/replica-0-2 && mv D/data unmounted");
        startWex("cluster start --dir D").expectFailure("this trading day has begun");
        runShell("rm -r D/data && mv unmounted D/data");
        runWex("cluster start --dir D");
        assertThat(runWex(CROSSING_ORDER)).contains("filled");

        runWex("cluster stop --dir D");
        runShell("rm -r D/data");
        for (int partition = 0; partition < 2; partition++) {
            runWex("admin recover-partition --dir D --partition " + partition + " --confirm 1:replica-" + partition
                    + "-0:0");
        }
        runWex("cluster start --dir D");
        assertThat(runWex(REST_ORDER)).containsPattern("symbol_sequence=1\\d{11}");
    }

    /** The copy of D is first outdated as a whole, and then only in its cluster file. */
    private void joinWithOutdatedClusterFile() throws IOException {
        runShell("cp stale/cluster.toml stale.toml");
        killNodes(findNodes(hasField("name", "replica-0-2")));
        for (int attempt = 0; attempt < 2; attempt++) {
            runShell("cp stale.toml stale/cluster.toml");
            WexProcess replica = startWex("node --dir stale --data-root D/data --name replica-0-2");
            replica.waitWhileRunning(() -> replica.readErrors().contains("recovered in epoch"));
            replica.getHandle().destroyForcibly();
            replica.waitForExit();
            assertThat(replica.readErrors()).doesNotContain("moved the data");
        }
    }

    private void runShell(String command) throws IOException {
        Programs.runCommand(new ProcessBuilder("sh", "-c", command).directory(workingDirectory.toFile()));
    }

    /** Stands in for a volume that is mounted at a node's data directory. */
    static final class OtherDevice implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            Path memory = Path.of("/dev/shm");
            return memory.toFile().getUsableSpace() > 1 << 30
                    ? Files.createTempDirectory(memory, "wex")
                    : Files.createTempDirectory("wex");
        }
    }
}
