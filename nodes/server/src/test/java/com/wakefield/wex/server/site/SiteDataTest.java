package com.wakefield.wex.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster begins a day that the lost one had begun too. */
class SiteDataTest {
    @TempDir
    private Path path;

    private Path dataFile;
    private DataDirectory directory;

    @BeforeEach
    void createCluster() throws IOException {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(1, 1, 0, List.of()), List.of("host"), 7000);
        ClusterFile file = new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(path, file, Listings.generate(2), 1, 1);
        Path dataPath = Files.createDirectories(path.resolve("data/node"));
        dataFile = dataPath.resolve("checkpoint");
        directory = new DataDirectory(
                new FileSystemDisk(dataPath), new FileSystemDisk(dataPath.getParent()), "node", LogSizes.DEFAULTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldMoveAsideOnlyTheDataOfTheLostBeginning(boolean isPublisher) throws IOException {
        prepareDirectory(isPublisher);
        Files.writeString(dataFile, "lost");
        prepareDirectory(isPublisher);
        assertThat(dataFile).hasContent("lost");

        renumberDay();
        prepareDirectory(isPublisher);

        assertThat(dataFile).doesNotExist();
        assertThat(path.resolve("data/void/node/checkpoint")).hasContent("lost");
        Files.writeString(dataFile, "valid");
        prepareDirectory(isPublisher);
        assertThat(dataFile).hasContent("valid");
    }

    @Test
    void shouldKeepAReplicasDataThatARestoreOrAnEarlierReleaseWroteWithoutANumber() throws IOException {
        renumberDay();
        Files.writeString(dataFile, "valid");

        prepareDirectory(false);

        assertThat(dataFile).hasContent("valid");
    }

    private void renumberDay() {
        StartOfDayFile.write(
                path.resolve(StartOfDayFile.NAME), List.of(new MarketCommand(MarketCommand.Action.RENUMBER, "7")));
    }

    private void prepareDirectory(boolean isPublisher) {
        ConfigVersion version = new ConfigStore(path).loadVersion();
        if (isPublisher) {
            SiteData.preparePublisherDirectory(
                    directory, version, new DataIdentity(version.config().day(), "publisher"));
        } else {
            SiteData.prepareDirectory(directory, version, 0);
        }
    }
}
