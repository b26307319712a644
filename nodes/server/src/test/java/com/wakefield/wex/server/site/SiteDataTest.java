package com.wakefield.wex.server.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.LostHistory;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FirstRecoveryFile;
import com.wakefield.wex.replication.metadata.ForeignDataException;
import com.wakefield.wex.replication.metadata.ForkTimeFile;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.StartRecord;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost cluster has begun day 2, and its successor continues day 1. */
class SiteDataTest {
    private static final int LOST_DATE = 2027_01_11;
    private static final LostHistory FORK = new LostHistory(LOST_DATE, 1, 7, 1_000);

    @TempDir
    private Path path;

    private ClusterFile clusterFile;
    private Path dataFile;
    private DataDirectory directory;
    private Disk recordDisk;

    @BeforeEach
    void createCluster() throws IOException {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 1, List.of()), List.of("host"), 7000);
        ClusterDirectory.create(
                path,
                new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes),
                Listings.generate(2),
                1,
                1);
        clusterFile = ClusterDirectory.open(path).clusterFile();
        Path dataPath = Files.createDirectories(path.resolve("data/node"));
        dataFile = dataPath.resolve("checkpoint");
        directory = new DataDirectory(
                new FileSystemDisk(dataPath), new FileSystemDisk(dataPath.getParent()), "node", LogSizes.DEFAULTS);
        recordDisk = new FileSystemDisk(path).openSubdirectory(ClusterDirectory.START_RECORD_DIRECTORY_NAME);
    }

    @ParameterizedTest
    @CsvSource({
        "PUBLISHER, 2, 20270111",
        "PUBLISHER, 1, 20270108",
        "REPLICA, 2, 20270111",
        "REPLICA, 2, 20270112",
        "REPLICA, 1, 20270108"
    })
    void shouldMoveAsideOnlyTheDataOfTheLostDay(NodeKind kind, int dayCounter, int tradingDay) throws IOException {
        startNode(kind, 2, LOST_DATE);
        Files.writeString(dataFile, "lost");
        startNode(kind, 2, LOST_DATE);
        assertThat(dataFile).hasContent("lost");

        setFork(FORK);
        startNode(kind, dayCounter, tradingDay);

        assertThat(dataFile).doesNotExist();
        assertThat(path.resolve("data/void/node/checkpoint")).hasContent("lost");
        Files.writeString(dataFile, "valid");
        startNode(kind, dayCounter, tradingDay);
        assertThat(dataFile).hasContent("valid");
    }

    @ParameterizedTest
    @CsvSource({"1, 20270108, true", "2, 20270111, false"})
    void shouldReplaceOnlyTheStartRecordOfTheLostDay(int dayCounter, int tradingDay, boolean hasDayBegun) {
        StartRecord.markAsStarted(recordDisk, startNode(NodeKind.REPLICA, 2, LOST_DATE));
        List.of("partition-0.1", "partition-0.2").forEach(recordDisk::delete);

        setFork(FORK);
        DataIdentity identity = startNode(NodeKind.REPLICA, dayCounter, tradingDay);

        assertThat(StartRecord.hasDayBegun(recordDisk, identity)).isEqualTo(hasDayBegun);
        StartRecord.markAsStarted(recordDisk, identity);
        List.of("partition-0.1", "partition-0.2").forEach(recordDisk::delete);
        startNode(NodeKind.REPLICA, dayCounter, tradingDay);
        assertThat(StartRecord.hasDayBegun(recordDisk, identity)).isTrue();
    }

    @Test
    void shouldKeepTheSuccessorsDataFromAnOutdatedConfigurationAndADamagedFile() throws IOException {
        setFork(FORK);
        startNode(NodeKind.REPLICA, 2, LOST_DATE);
        Files.writeString(dataFile, "valid");

        assertThatThrownBy(() -> startNode(NodeKind.REPLICA, 1, 2027_01_08)).isInstanceOf(ForeignDataException.class);
        Files.writeString(dataFile.resolveSibling(ForkTimeFile.NAME), "damaged");
        startNode(NodeKind.REPLICA, 2, LOST_DATE);

        assertThat(dataFile).hasContent("valid");
    }

    @Test
    void shouldRecognizeALostDayFarAheadOfTheClock() {
        startNode(NodeKind.REPLICA, 2, 2999_01_02);
        assertThat(DataDirectory.isVoid(directory.directory(), setFork(FORK))).isTrue();

        startNode(NodeKind.REPLICA, 2, 2999_01_02);
        assertThat(DataDirectory.isVoid(directory.directory(), setFork(FORK))).isFalse();
    }

    @Test
    void shouldRecognizeTheSuccessorsDayAsVoidAfterTheRestoreOfANewerBackup() {
        LostHistories lostHistories = setFork(FORK);
        startNode(NodeKind.REPLICA, 2, LOST_DATE);
        FirstRecoveryFile.writeNumber(directory.directory(), FORK.recoveryNumber() + 1);
        assertThat(DataDirectory.isVoid(directory.directory(), lostHistories)).isFalse();

        lostHistories = setFork(new LostHistory(LOST_DATE, 3, 9, 2_000));

        assertThat(DataDirectory.isVoid(directory.directory(), lostHistories)).isTrue();
    }

    private LostHistories setFork(LostHistory fork) {
        new FileSystemDisk(path).delete(LostHistories.FILE_NAME);
        LostHistories.appendRow(ConfigFiles.read(path), fork).write(path);
        return new LostHistories(List.of(fork));
    }

    private DataIdentity startNode(NodeKind kind, int dayCounter, int tradingDay) {
        clusterFile
                .withDay(new ClusterDay(clusterFile.day().clusterId(), dayCounter, tradingDay))
                .write(path.resolve(ClusterFile.NAME));
        ConfigVersion version = new ConfigStore(path).loadVersion();
        NodeConfig node = version.config().getNodes(kind).get(0);
        SiteData.prepareFiles(directory, () -> recordDisk, version, node, 0);
        DataIdentity identity = DataIdentity.forNode(version.config(), node);
        IdentityFile.write(directory.directory(), identity);
        return identity;
    }
}
