package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** What earlier recoveries and replacements have left behind must not cause a silent loss or a reused number. */
class RepeatedRecoveryIT extends SystemTestBase {
    private static final String OPTIONS = "--sessions 2 --set reserved_orders=1000";
    private static final String RECOVER = "admin recover-partition --dir D --partition 0";
    private static final String ORDER = "order enter --dir D --session 1 buy 100 ACME 10";

    @Test
    void shouldIgnoreAnotherDaysKeptDirectoryAndUseANewNumberAfterTheLossOfTheDataRoot() throws IOException {
        createCluster(OPTIONS);
        runWex(ORDER);
        runWex("cluster stop --dir D");
        Path keptDirectory = Files.createDirectory(workingDirectory.resolve("D/data/replica-0-0.before-recovery-1"));
        Files.createFile(keptDirectory.resolve("earlier-day"));
        startWex(RECOVER + " --confirm 1:replica-0-0:1").expectFailure("does not match the journal");

        runWex(RECOVER + " --confirm " + readProposal());

        assertThat(runWex(ORDER)).containsPattern("symbol_sequence=1\\d{11}");
        assertThat(keptDirectory.resolve("epoch")).exists();
        assertThat(Path.of(keptDirectory + ".2", "earlier-day")).exists();

        runWex("cluster stop --dir D");
        IoUtil.delete(workingDirectory.resolve("D/data").toFile(), false);
        startWex(RECOVER + " --confirm 1:replica-0-0:0").expectFailure("has the number of an earlier recovery");
        startWex(RECOVER + " --confirm 2:replica-0-0:0:20200102").expectFailure("is for trading day 20200102");
        String proposal = readProposal();
        runWex(RECOVER + " --confirm " + proposal);
        runWex("cluster stop --dir D");
        // This is the state after an interruption at the last step.
        Files.writeString(
                workingDirectory.resolve("D/data/replica-0-2/halted.txt"),
                "wex admin recover-partition was interrupted; repeat it");
        runWex(RECOVER + " --confirm " + proposal);

        assertThat(runWex(ORDER)).containsPattern("symbol_sequence=2\\d{11}");
    }

    @Test
    void shouldNotRestoreTheEntriesThatAnEarlierRecoveryHasVoided() throws IOException {
        createCluster(OPTIONS);
        Path data = workingDirectory.resolve("D/data");
        Path oldDisk = workingDirectory.resolve("old-disk");
        runWex(ORDER);
        waitForJournalInput("enter session=1");
        killNodes(findNodes(hasField("name", "replica-0-2")));
        runWex("order enter --dir D --session 2 sell 100 ACME 10");
        runWex("cluster stop --dir D");
        Files.move(data.resolve("replica-0-0"), oldDisk);
        IoUtil.delete(data.resolve("replica-0-1").toFile(), false);
        runWex(RECOVER + " --confirm " + readProposal());
        runWex("cluster stop --dir D");

        IoUtil.delete(data.toFile(), false);
        Files.move(oldDisk, Files.createDirectory(data).resolve("replica-0-0"));
        assertThat(runWex(RECOVER)).contains("replica-0-0 has missed a recovery");
        runWex(RECOVER + " --confirm " + readProposal());

        assertThat(runWex("journal dump --dir D --name replica-0-0"))
                .contains("enter session=1")
                .doesNotContain("enter session=2");
    }

    @Test
    void shouldRefuseARecoveryForAnotherDayThanTheClusters() throws IOException {
        createCluster(OPTIONS);
        LocalDate firstDay = ClusterDay.parseDate(loadClusterConfig().tradingDay());
        copyClusterDirectory("stale");
        runWex("admin close --dir D");
        runWex("admin next-day --dir D " + firstDay.plusDays(1));
        killNodes(findNodes(hasField("kind", "replica")));

        startWex("admin recover-partition --dir stale --partition 0").expectFailure("gateway-0 is on trading day");
        startWex(RECOVER + " --day " + firstDay).expectFailure("is for another trading day");
    }

    @Test
    void shouldExportTheTradesAgainAfterARecoveryHasReplacedThemWithAsManyOthers() {
        createCluster(OPTIONS);
        String voidTrades = tradeAndExport();
        runWex("cluster stop --dir D");
        IoUtil.delete(workingDirectory.resolve("D/data").toFile(), false);
        runWex(RECOVER + " --confirm 1:replica-0-0:0");

        assertThat(tradeAndExport()).hasLineCount(2).isNotEqualTo(voidTrades);
    }

    @Test
    void shouldReplaceASecondReplicaOfASetOnlyAfterARecovery() {
        createCluster("--partitions 2 " + OPTIONS);
        findNodes(hasField("name", "replica-0-0").or(hasField("name", "replica-0-1")))
                .forEach(this::destroyNode);
        startWex("admin replace --dir D replica-0-1 --new-host 127.0.0.2")
                .expectFailure("until replica-0-0 has started");
        WexProcess emptyReplica = startWex("node --dir D --name replica-0-0");
        emptyReplica.waitWhileRunning(() -> emptyReplica.readErrors().contains("connected to replica 2"));

        startWex("admin replace --dir D replica-0-1 --new-host 127.0.0.2")
                .expectFailure("until replica-0-0 has recovered its lost journal");

        // With --data-root, the command starts no node.
        runWex(RECOVER + " --data-root D/data --confirm " + readProposal());
        WexProcess source = startWex("node --dir D --name replica-0-2");
        WexProcess peer = startWex("node --dir D --name replica-0-0");
        source.waitWhileRunning(() -> peer.readErrors().contains("connected to replica 2"));
        runWex("admin replace --dir D replica-0-1 --new-host 127.0.0.2");

        assertThat(runWex(ORDER)).startsWith("accepted");
    }

    @Test
    void shouldReplaceTwoFixGatewaysOneByOneOnlyAfterTheRecoveryOfTheThird() {
        createCluster("--fix-shards 1 " + OPTIONS);
        findNodes(hasField("name", "fix-gateway-0-0")).forEach(this::destroyNode);
        runWex("admin replace --dir D fix-gateway-0-0 --new-host 127.0.0.2");
        findNodes(hasField("name", "fix-gateway-0-0").or(hasField("name", "fix-gateway-0-1")))
                .forEach(this::destroyNode);
        startWex("admin replace --dir D fix-gateway-0-0 fix-gateway-0-1 --new-host 127.0.0.3")
                .expectFailure("cannot replace both");
        startWex("admin replace --dir D fix-gateway-0-0 --new-host 127.0.0.3").expectFailure("recover-fix-shard");

        String proposal = runWex("admin recover-fix-shard --dir D");
        runWex("admin recover-fix-shard --dir D"
                + proposal.substring(proposal.lastIndexOf(" --confirm ")).stripTrailing());
        WexProcess third = startWex("node --dir D --name fix-gateway-0-2");
        // A node shows as recovering before it has opened its journal.
        third.waitWhileRunning(() -> third.readErrors().contains("loaded the state"));
        waitForNodes(1, hasField("name", "fix-gateway-0-2").and(hasField("role", "recovering")));

        runWex("admin replace --dir D fix-gateway-0-0 --new-host 127.0.0.3");
        runWex("admin replace --dir D fix-gateway-0-1 --new-host 127.0.0.4");

        waitForNodes(3, hasField("kind", "fix-gateway").and(hasField("ready", true)));
    }

    @Test
    void shouldKeepAWholeJournalOnRequestAndReplaceBothPeersWithoutAQuorum() throws IOException {
        createCluster(OPTIONS);
        Path savedEnd = workingDirectory.resolve("D/data/replica-0-2/saved-end");
        runWex(ORDER);
        runWex("order enter --dir D --session 2 sell 40 ACME 10");
        waitForJournalInput("enter session=2");
        killNodes(findNodes(hasField("kind", "gateway")));
        // The survivor must not see an election between the kills.
        List<JsonNode> replicas = findNodes(hasField("kind", "replica"));
        sendSignal("STOP", List.of(replicas.get(2)));
        killNodes(replicas);
        for (int index = 0; index < 2; index++) {
            IoUtil.delete(workingDirectory.resolve("D/data/replica-0-" + index).toFile(), false);
        }
        for (int index = 0; index < 3; index++) {
            Files.deleteIfExists(workingDirectory.resolve("D/started/partition-0." + index + ".saved-end"));
        }
        try (ValueFile file = new ValueFile(new FileSystemDisk(savedEnd.getParent()), "saved-end")) {
            file.write(LogRecord.HEADER_LENGTH);
        }
        Files.delete(savedEnd.resolveSibling("epoch"));
        assertThat(runWex(RECOVER)).containsPattern("Fills in that tail: 2\\n.*MATCH_ID.*\\n.* ACME +buy +40 +10.00");
        String confirmation = RECOVER + " --data-root D/data --confirm " + readProposal();
        startWex(confirmation).expectFailure("add --keep-tail or --void-tail");

        runWex(confirmation + " --keep-tail");
        runWex("admin replace --dir D replica-0-0 --new-host 127.0.0.2");
        runWex("admin replace --dir D replica-0-1 --new-host 127.0.0.3");
        runWex("cluster start --dir D");

        assertThat(runWex("journal dump --dir D --name replica-0-0")).contains("enter session=1");
        assertThat(loadClusterConfig().getReplicas(0))
                .extracting(NodeConfig::generation)
                .containsExactly(2, 2, 1);
        assertThat(runWex("admin audit --dir D")).containsOnlyOnce("127.0.0.2").containsOnlyOnce("127.0.0.3");
        assertThat(runWex(ORDER)).containsPattern("symbol_sequence=1\\d{11}");
    }

    private void waitForJournalInput(String text) {
        WexProcess.waitUntil(
                "the order in the journal",
                () -> runWex("journal dump --dir D --name replica-0-2").contains(text));
    }

    private String tradeAndExport() {
        runWex("admin open --dir D");
        runWex(ORDER);
        runWex("order enter --dir D --session 2 sell 100 ACME 10");
        runWex("admin close --dir D");
        return TextFiles.read(
                workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/trades.csv"));
    }

    private String readProposal() {
        String report = runWex(RECOVER).strip();
        return report.substring(report.lastIndexOf(' ') + 1);
    }
}
