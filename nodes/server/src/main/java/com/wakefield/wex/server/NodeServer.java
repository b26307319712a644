package com.wakefield.wex.server;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.PastDays;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.server.linux.AsyncTeardown;
import com.wakefield.wex.server.log.ProcessLog;
import com.wakefield.wex.server.site.SiteData;
import com.wakefield.wex.transport.node.RestartRequiredException;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole of this process. */
public final class NodeServer {
    /** Precedes the cause in the log of a node that has stopped itself. */
    public static final String FATAL_ERROR_PREFIX = "fatal error: ";

    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    private final ConfigStore store;
    private final NodeConfig startedNode;
    private final ConfigVersion startVersion;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    public NodeServer(ConfigStore store, NodeConfig node) {
        this.store = store;
        this.startedNode = node;
        this.startVersion = store.loadPublishedVersion();
    }

    /**
     * Runs the node until the JVM shuts down, as on SIGTERM, and then drains it. A failure on any thread halts the
     * process.
     */
    public void run() {
        ProcessLog.startWriterThread();
        AsyncTeardown.start();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopAndWait, "shutdown"));
        try {
            runUntilStopped();
        } catch (IOException | RuntimeException | Error e) {
            haltProcess(e);
        }
        ProcessLog.flush();
        closed.complete(true);
    }

    /** Closes resources only after a clean stop: closing could flush the state of a node with a broken invariant. */
    private void runUntilStopped() throws IOException {
        String name = startedNode.name();
        ClusterDirectory directory = startVersion.directory();
        Path dataDirectory = directory.getDataDirectory(startedNode);
        PidFile pidFile = PidFile.acquire(directory.getPidFile(startedNode), "node name " + name);
        PidFile dataLock = lockDataDirectory(dataDirectory);
        store.upgradeClusterFile();
        if (startVersion.getRevision() == 0
                && startVersion.config().day().dayCounter() == 1
                && !store.hasPublishedCopy()
                && IdentityFile.read(new FileSystemDisk(dataDirectory)).isEmpty()) {
            // No command has validated the edits of a planned cluster.
            startVersion.config().getMemberRules().keySet().forEach(member -> Names.requireVisible("member", member));
        }
        AdminService admin = new AdminService(store, startVersion, startedNode);
        CompletableFuture.anyOf(admin.getSynchronization(), stopRequest).join();
        Set<String> knownNodeNames = new HashSet<>();
        Optional<ReplicaOptions> recoveredAs = Optional.empty();
        SiteFile.Role lastRole = null;
        while (!stopRequest.isDone()) {
            ConfigVersion version = admin.getVersion();
            if (!version.directory().getDataRoot().equals(directory.getDataRoot())) {
                // After an edit of data_root, the day that has ended stays in the old one.
                recordDataRoot(directory, version.config().day());
                openDataDirectory(directory).moveEarlierDay(version.config().day());
            }
            directory = version.directory();
            // The directory may have been deleted, and the lock file with it.
            dataLock.close();
            dataLock = lockDataDirectory(directory.getDataDirectory(startedNode));
            Optional<NodeConfig> nodeConfig = NodeRunner.findSameNode(version, startedNode);
            if (nodeConfig.isEmpty()) {
                LOG.warn("the cluster no longer has a node {} on host {}", name, startedNode.host());
                openDataDirectory(directory).moveEarlierDay(version.config().day());
                break;
            }
            admin.setRunningNode(nodeConfig.get());
            prepareDataDirectory(version, nodeConfig.get());
            recoveredAs = new NodeRunner(version, nodeConfig.get(), recoveredAs)
                    .runTradingDay(
                            admin,
                            stopRequest::isDone,
                            knownNodeNames,
                            lastRole != null && lastRole != version.getSiteRole());
            lastRole = version.getSiteRole();
        }
        CloseHelper.closeAll(admin, dataLock, pidFile);
        LOG.info("stopped {}", name);
    }

    private static PidFile lockDataDirectory(Path dataDirectory) throws IOException {
        return PidFile.acquire(dataDirectory.resolve(DataDirectory.LOCK_FILE_NAME), "data directory " + dataDirectory);
    }

    private void prepareDataDirectory(ConfigVersion version, NodeConfig node) {
        ClusterDirectory directory = version.directory();
        recordDataRoot(directory, version.config().day());
        SiteData.prepareFiles(
                openDataDirectory(directory),
                () -> new FileSystemDisk(directory.path())
                        .openSubdirectory(ClusterDirectory.START_RECORD_DIRECTORY_NAME),
                version,
                node,
                new SystemClock().getWallClockNs());
    }

    /**
     * Makes the directory of the day whose data this replica has, if that is before {@code day}, name its data root.
     */
    private void recordDataRoot(ClusterDirectory directory, ClusterDay day) {
        ClusterDay pastDay = IdentityFile.read(new FileSystemDisk(directory.getDataDirectory(startedNode)))
                .map(DataIdentity::day)
                .orElse(day);
        if (!startedNode.kind().isReplicated() || !pastDay.precedes(day)) {
            return;
        }
        try {
            store.tryUpdateEditableFiles(ConfigStore.LOCK_TIMEOUT);
            PastDays.setDataRoot(directory, pastDay.tradingDay());
        } catch (InputException | UncheckedIOException e) {
            LOG.warn("cannot record the data root of {}: {}", pastDay, e.getMessage());
        }
    }

    private DataDirectory openDataDirectory(ClusterDirectory directory) {
        return new DataDirectory(
                new FileSystemDisk(directory.getDataDirectory(startedNode)),
                new FileSystemDisk(directory.getDataRoot()),
                startedNode.name(),
                LogSizes.DEFAULTS);
    }

    private void stopAndWait() {
        stopRequest.complete(true);
        closed.join();
    }

    private static void haltProcess(Throwable failure) {
        try {
            LOG.error("{}{}", FATAL_ERROR_PREFIX, Objects.toString(failure.getMessage(), failure.toString()), failure);
            ProcessLog.flush();
        } finally {
            Runtime.getRuntime()
                    .halt(failure instanceof RestartRequiredException ? MaintenanceOperations.RESTART_EXIT_STATUS : 1);
        }
    }
}
