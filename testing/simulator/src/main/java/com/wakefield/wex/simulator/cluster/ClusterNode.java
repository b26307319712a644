package com.wakefield.wex.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.replication.StartConditions;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.ForeignDataException;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import com.wakefield.wex.transport.node.RestartRequiredException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one production node of a {@link SimulatedCluster}. */
public final class ClusterNode extends SupervisedProcess {
    /** One replica of each set has an archive, which outlives an emptied or rolled-back disk. */
    private static final String ARCHIVING_REPLICA_SUFFIX = "-2";

    private enum DataState {
        INTACT,
        DAMAGED,
        REPAIRING
    }

    /** {@code process} stands for the continuation of the process that ran on the previous day. */
    private record DayChange(SimulatedProcess process, Optional<ReplicaOptions> recoveredAs) {}

    /** Everything that a machine stores. */
    public record MachineImage(
            SimulatedDisk.Image data, Optional<SimulatedDisk.Image> archive, SimulatedDisk.Image records) {}

    private final SimulatedCluster cluster;
    private final Set<SimulatedProcess> processesWithDeletedFiles = new HashSet<>();
    private NodeConfig config;
    private @Nullable Node node;
    private @Nullable Node stoppingNode;
    private @Nullable ClusterDay nodeDay;
    private @Nullable DayChange dayChange;
    private boolean hasForeignDisk;
    private boolean wasEverDamaged;
    private DataState dataState = DataState.INTACT;
    private boolean checksInvariants = true;
    private boolean mayHalt;

    ClusterNode(SimulatedCluster cluster, SimulatedHost host, NodeConfig config) {
        super(host);
        this.cluster = cluster;
        this.config = config;
    }

    public NodeConfig getConfig() {
        return config;
    }

    public SimulatedDisk getDisk() {
        SimulatedDisk disk = getHost().getDisk("generation-" + config.generation());
        if (config.kind() == NodeKind.REPLICA && config.name().endsWith(ARCHIVING_REPLICA_SUFFIX)) {
            disk.mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
            disk.disableDirectIo();
        }
        return disk;
    }

    /** Returns the disk of {@link StartConditions#recordDisk}. */
    public SimulatedDisk getRecordDisk() {
        return getHost().getDisk("records-" + config.generation());
    }

    /** Returns the parent of the directories of earlier days. */
    public SimulatedDisk getDataRoot() {
        return getHost().getDisk("data-root");
    }

    /** Returns whether the disk is known to be that of the current day and of this partition. */
    public boolean hasOwnData() {
        return !hasForeignDisk
                && IdentityFile.read(getDisk())
                        .filter(identity -> identity.day().equals(cluster.getDay()))
                        .isPresent();
    }

    /** Makes a node that runs on an earlier day continue on the current one, as soon as its event loop runs. */
    public void enterCurrentDay(Consumer<SimulatedProcess> onEntry) {
        runOnNode(running -> cluster.getSimulation().schedule(0, () -> {
            if (node == running && !isOnCurrentDay()) {
                Optional<ReplicaOptions> recoveredAs = running instanceof ReplicaNode replica
                        ? replica.getReplica().findRecoveredOptions()
                        : Optional.empty();
                detachProcess().crash();
                start();
                dayChange = new DayChange(getProcess(), recoveredAs);
                onEntry.accept(getProcess());
            }
        }));
    }

    /** Empties the disk and the archive of a stopped node, as an operator does. */
    public void removeAllData() {
        getDisk().wipe();
        getDisk().deleteTree(SegmentArchiver.DIRECTORY_NAME);
        hasForeignDisk = false;
    }

    /** Records that the node may refuse its disk. */
    public void markForeign() {
        hasForeignDisk = true;
    }

    public boolean hasForeignDisk() {
        return hasForeignDisk;
    }

    public boolean wasEverDamaged() {
        return wasEverDamaged;
    }

    /** Returns whether the node is ready, and has also verified, fetched or derived its whole history. */
    public boolean isReady() {
        return node != null
                && isOnCurrentDay()
                && node.isReady()
                && (!(node instanceof ReplicaNode replica)
                        || replica.getReplica().hasVerifiedHistory())
                && (!(node instanceof PublisherNode publisher) || publisher.canReplacePeer());
    }

    public boolean hasRole(Node.Role role) {
        return node != null && node.getRole() == role;
    }

    /** Runs {@code action} on the node's event loop, if the node is running. */
    public void runOnNode(Consumer<Node> action) {
        Node running = node;
        if (running != null) {
            getProcess().execute(() -> action.accept(running));
        }
    }

    /** Drains the node and then ends its process, as SIGTERM does. */
    public void stopGracefully() {
        runOnNode(running -> {
            running.startDrain();
            stoppingNode = running;
        });
    }

    /** Records that data was lost or corrupted. The mark remains until a later process is ready. */
    public void markDamaged() {
        dataState = DataState.DAMAGED;
        wasEverDamaged = true;
    }

    /** Lets the running process stop for that reason, even after another machine has replaced it and become ready. */
    public void markFilesDeleted() {
        markDamaged();
        if (isRunning()) {
            processesWithDeletedFiles.add(getProcess());
        }
    }

    /** For tests that leave the fault model. */
    public void disableInvariantChecks() {
        checksInvariants = false;
    }

    /** Like {@link #disableInvariantChecks}, and lets the node stop as it does after a loss of saved entries. */
    public void leaveFaultModel() {
        disableInvariantChecks();
        mayHalt = true;
    }

    public MachineImage createMachineImage() {
        return new MachineImage(
                getDisk().createImage(),
                findArchive().map(SimulatedDisk::createImage),
                getRecordDisk().createImage());
    }

    /** Crashes the node, and returns all its disks to {@code image}. */
    public void restoreMachine(MachineImage image) {
        crash();
        getDisk().restoreImage(image.data());
        findArchive().ifPresent(archive -> archive.restoreImage(image.archive().orElseThrow()));
        getRecordDisk().restoreImage(image.records());
    }

    public Optional<String> findError() {
        return Optional.ofNullable(node).flatMap(Node::findError);
    }

    public boolean isDamaged() {
        return dataState != DataState.INTACT;
    }

    /**
     * Gives the node's address to a machine with an empty disk and the next generation.
     *
     * @return the process of the replaced machine, paused and with its connections open
     */
    public SimulatedProcess replaceMachine() {
        SimulatedProcess replaced = detachProcess();
        replaced.pause();
        replaced.closeListeners();
        node = null;
        markDamaged();
        config = SimulatedCluster.assignOwnHost(config, config.generation() + 1);
        start();
        return replaced;
    }

    @Override
    public void onStart(SimulatedProcess process) {
        process.setFailureHandler(failure -> onFailure(process, failure));
        if (!isCurrent(process)) {
            return;
        }
        boolean continuesProcess = dayChange != null && dayChange.process() == process;
        Node started = createNode(
                process.getLoop(), continuesProcess ? requireNonNull(dayChange).recoveredAs() : Optional.empty());
        ClusterDay startedDay = cluster.getDay();
        node = started;
        nodeDay = startedDay;
        hasForeignDisk = false;
        if (isDamaged()) {
            dataState = DataState.REPAIRING;
        }
        Runnable replicaCheck = started instanceof ReplicaNode replicaNode
                ? cluster.getMonitor(config.partition())
                        .createCheck(process, replicaNode.getReplica(), continuesProcess)
                : () -> {};
        Runnable invariantCheck = () -> {
            if (checksInvariants && startedDay.equals(cluster.getDay())) {
                replicaCheck.run();
            }
        };
        process.setIterationListener(() -> {
            invariantCheck.run();
            if (dataState == DataState.REPAIRING && isReady()) {
                dataState = DataState.INTACT;
            }
            if (started == stoppingNode && started.isDrained()) {
                stopDrainedNode(process, started);
            }
        });
        process.addExitHook(() -> {
            invariantCheck.run();
            started.close();
            if (node == started) {
                node = null;
            }
        });
    }

    private void stopDrainedNode(SimulatedProcess process, Node drained) {
        if (drained instanceof ReplicaNode replicaNode) {
            replicaNode.getReplica().prepareStop();
            if (replicaNode.getReplica().isStopPending()) {
                return;
            }
        }
        cluster.getSimulation().schedule(0, process::crash);
    }

    private Optional<SimulatedDisk> findArchive() {
        return getDisk().findSubdirectory(SegmentArchiver.DIRECTORY_NAME).map(SimulatedDisk.class::cast);
    }

    private boolean isOnCurrentDay() {
        return cluster.getDay().equals(nodeDay);
    }

    private Node createNode(EventLoop loop, Optional<ReplicaOptions> recoveredAs) {
        ClusterConfig clusterConfig = cluster.getConfig();
        DataIdentity identity = DataIdentity.forNode(clusterConfig, config);
        DataDirectory directory = new DataDirectory(
                getDisk(), getDataRoot(), getName(), cluster.getParameters().logSizes());
        if (config.kind() == NodeKind.REPLICA) {
            directory.prepareForReplica(identity, ReplicaNode::findJournalOrigin);
        } else {
            directory.prepareForDerivedData(identity);
        }
        loop.setNodeIdentity(clusterConfig.getNodeIdentity(config));
        return switch (config.kind()) {
            case REPLICA ->
                new ReplicaNode(
                        loop,
                        getDisk(),
                        new StartConditions(getRecordDisk(), recoveredAs),
                        clusterConfig,
                        config,
                        cluster.getParameters().logSizes(),
                        cluster.getParameters().hasMatcherThreads() ? loop.createWorker("matcher")::execute : null);
            case GATEWAY -> new GatewayNode(loop, clusterConfig, config);
            case PUBLISHER -> {
                PublisherNode publisher = new PublisherNode(loop, getDisk(), clusterConfig, config);
                publisher.startInterimBooks(PartitionState::readMatcher);
                yield publisher;
            }
            case FIX_GATEWAY -> throw new IllegalArgumentException("the tests of wex-fix simulate FIX gateways");
            case RELAY -> new RelayNode(loop, clusterConfig, config);
        };
    }

    /** Within the fault model, a node may stop by itself only for these reasons. */
    private void onFailure(SimulatedProcess process, RuntimeException failure) {
        String message = String.valueOf(failure.getMessage());
        if (message.contains(SimulatedDisk.DISK_FULL_MESSAGE)) {
            RunLog.record(getName(), "stopped: the disk is full");
        } else if (message.contains(SimulatedDisk.IO_ERROR_MESSAGE)) {
            RunLog.record(getName(), "stopped: an I/O error");
        } else if (failure instanceof ReplicaStoppedException
                && message.contains("has been replaced")
                && config.generation() > 1) {
            RunLog.record(getName(), "stopped: the machine has been replaced");
        } else if (processesWithDeletedFiles.contains(process)
                && (failure instanceof DataDeletedException || failure.getCause() instanceof NoSuchFileException)) {
            RunLog.record(getName(), "stopped: its files were deleted");
        } else if (failure instanceof ForeignDataException
                && (hasForeignDisk || (isDamaged() && message.startsWith("the archive")))) {
            RunLog.record(getName(), "stopped: its data is foreign");
            removeAllData();
        } else if (isDamaged() && message.contains("is damaged; restart")) {
            RunLog.record(getName(), "stopped: an unsaved entry is damaged");
        } else if (mayHalt
                && (message.contains("the replica set is halted")
                        || failure instanceof RestartRequiredException
                        || failure instanceof RebuildRequiredException)) {
            RunLog.record(getName(), "stopped: saved entries were lost");
        } else {
            throw new AssertionError(getName() + " failed: " + failure, failure);
        }
    }
}
