package com.wakefield.wex.simulator.site;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.replication.backup.ClusterBackup;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.replication.backup.ReplicaRestore;
import com.wakefield.wex.replication.backup.ReplicaSetBackup;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.site.DisasterScenario.Receipt;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up the first site under load, destroys it, and restores the backup on the hosts of the second. */
class BackupScenarioTest {
    private static final String BACKUP_HOST = "backup";

    private final List<ReplicaSetBackup> copies = new ArrayList<>();
    private DisasterScenario scenario;
    private Simulation simulation;
    private ClusterBackup backup;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldKeepWhatPrecededTheBackupAndVoidTheRestWithACrashAtEachStep(long seed) {
        DisasterScenario.runScript(seed, false, started -> {
            scenario = started;
            simulation = scenario.getSimulation();
            simulation.runFor(Duration.ofSeconds(5));
            int crashCall = 0;
            List<Receipt> earlierReceipts;
            do {
                earlierReceipts = List.copyOf(scenario.getReceipts());
                // Each backup is longer than the last.
                crashCall += 1 + crashCall / 10;
            } while (!tryBackUp(crashCall));
            scenario.waitForAcceptances();
            scenario.getActiveSite().losePower();

            restoreBackup();

            scenario.resumeAtOtherSite();
            scenario.waitUntil(() -> !scenario.listVoidReceipts().isEmpty(), () -> "a notice");
            simulation.runFor(Duration.ofSeconds(5));
            assertThat(scenario.listVoidReceipts()).doesNotContainAnyElementsOf(earlierReceipts);
        });
    }

    /** The command crashes at its {@code crashCall}th write, and a replica at a random time. */
    private boolean tryBackUp(int crashCall) {
        SimulatedSite site = scenario.getActiveSite();
        SimulatedProcess process = simulation.startProcess(BACKUP_HOST);
        backup = null;
        process.crashAtSystemCall(crashCall);
        process.execute(() -> startBackup(process.getLoop(), site));
        simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(MILLISECONDS.toNanos(30))));
        Choices.pick(simulation.getRandom(), site.getNodes(NodeKind.REPLICA))
                .getHost()
                .losePower();
        simulation.runUntil(
                () -> !process.isAlive() || (backup != null && backup.isComplete()), Duration.ofSeconds(60));
        boolean isComplete = process.isAlive();
        process.getHost().losePower();
        scenario.waitForSite(site, SiteFile.Role.ACTIVE);
        return isComplete;
    }

    private void startBackup(EventLoop loop, SimulatedSite site) {
        ClusterConfig config = site.getConfig();
        copies.clear();
        for (List<NodeConfig> replicas : config.listReplicaSets()) {
            SimulatedDisk disk = getBackupDisk(replicas.get(0));
            disk.wipe();
            copies.add(new ReplicaSetBackup(
                    loop,
                    FollowerOptions.forRemoteCopy("backup", config, replicas, 0),
                    DataIdentity.forNode(config, replicas.get(0)),
                    disk,
                    site.getLogSizes()));
        }
        backup = new ClusterBackup(copies, List.of(), Duration.ofSeconds(30));
        loop.addAgent(backup);
    }

    /** Each replica's host loses power at each write of the restore, and the site several times in its first start. */
    private void restoreBackup() {
        SimulatedSite site = scenario.getOtherSite();
        long wallClockNs =
                simulation.startProcess(BACKUP_HOST).getLoop().getClock().getWallClockNs();
        int recoveryNumber = OperatorFork.chooseRecoveryNumber(
                copies.stream().map(ReplicaSetBackup::getCut).toList(), 0, 0, wallClockNs);
        OperatorFork fork =
                new OperatorFork(recoveryNumber, simulation.getRandom().nextBoolean(), false, 1, "operator", "restore");
        ReplicaRestore restore = new ReplicaRestore(site.getConfig(), site.getLogSizes(), fork, wallClockNs);
        for (SiteNode replica : site.getNodes(NodeKind.REPLICA)) {
            int crashCall = 1;
            while (!tryRestore(restore, replica, crashCall)) {
                crashCall++;
            }
            assertThat(crashCall).isGreaterThan(1);
        }
        for (int runTimeMs = 1;
                runTimeMs < 1_000;
                runTimeMs += 1 + simulation.getRandom().nextInt(runTimeMs)) {
            site.startNodes();
            simulation.runFor(Duration.ofMillis(runTimeMs));
            site.losePower();
        }
    }

    private boolean tryRestore(ReplicaRestore restore, SiteNode replica, int crashCall) {
        SimulatedProcess process = replica.getHost().startProcess();
        process.crashAtSystemCall(crashCall);
        process.execute(() -> restore.writeReplica(
                replica.getConfig(), getBackupDisk(replica.getConfig()), replica.getDisk(), replica.getRecordDisk()));
        simulation.runFor(Duration.ofMillis(10));
        boolean isComplete = process.isAlive();
        replica.getHost().losePower();
        return isComplete;
    }

    private SimulatedDisk getBackupDisk(NodeConfig replica) {
        return simulation.getHost(BACKUP_HOST).getDisk(ClusterConfig.formatPartitionName(replica.partition()));
    }
}
