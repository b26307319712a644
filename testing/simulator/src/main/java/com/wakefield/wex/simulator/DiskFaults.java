package com.wakefield.wex.simulator;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.replication.segment.SegmentArchiver;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.disk.DiskFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The faults of a node's disk. {@link FaultInjector} decides when the fault model allows them. */
final class DiskFaults {
    private final RandomGenerator random;
    private final UndoSchedule undoSchedule;
    private final Map<String, SimulatedDisk.Image> diskImagesByNode = new HashMap<>();
    private final Map<String, SimulatedDisk.Image> ownImagesByNode = new HashMap<>();
    private final Set<SimulatedProcess> processesWithFailedSegment = new HashSet<>();
    private long failedSyncStallEndNs;

    DiskFaults(RandomGenerator random, UndoSchedule undoSchedule) {
        this.random = random;
        this.undoSchedule = undoSchedule;
    }

    /** Takes the image to which a later {@link Fault#OLD_DISK} rolls back the disk of {@code node}. */
    void saveDiskImage(ClusterNode node) {
        if (!node.hasForeignDisk()) {
            diskImagesByNode.put(node.getName(), node.getDisk().createImage());
        }
        if (node.hasOwnData()) {
            ownImagesByNode.put(node.getName(), requireNonNull(diskImagesByNode.get(node.getName())));
        }
    }

    boolean hasImage(ClusterNode node) {
        return diskImagesByNode.containsKey(node.getName());
    }

    void wipeDisk(ClusterNode node) {
        replaceDiskContent(node, SimulatedDisk::wipe);
    }

    void rollBackDisk(ClusterNode node) {
        SimulatedDisk.Image image = requireNonNull(diskImagesByNode.get(node.getName()));
        replaceDiskContent(node, disk -> disk.restoreImage(image));
    }

    void overlayOldCopy(ClusterNode node) {
        SimulatedDisk.Image image = requireNonNull(diskImagesByNode.get(node.getName()));
        replaceDiskContent(node, disk -> disk.overlayImage(image));
    }

    /** Returns one or all pages of a segment to their last image of this day. The node keeps running. */
    void loseWrites(ClusterNode node) {
        SimulatedDisk disk = node.getDisk();
        SimulatedDisk.Image image = ownImagesByNode.get(node.getName());
        List<String> names =
                disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
        if (image == null || names.isEmpty()) {
            return;
        }
        node.markDamaged();
        String name = Choices.pick(random, names);
        boolean losesAllPages = random.nextBoolean();
        try (DiskFile file = disk.open(name)) {
            long lostOffset = random.nextLong(file.getSize() + 1);
            for (long fileOffset = DiskFile.PAGE_LENGTH;
                    fileOffset < file.getSize();
                    fileOffset += DiskFile.PAGE_LENGTH) {
                if (losesAllPages || lostOffset / DiskFile.PAGE_LENGTH == fileOffset / DiskFile.PAGE_LENGTH) {
                    RunLog.trace(node.getName(), "reverting the page of " + name + " at offset " + fileOffset);
                    disk.revertPage(name, fileOffset, image);
                }
            }
        }
        if (random.nextBoolean()) {
            undoSchedule.add(node::crash);
        }
    }

    /** The archive's link is broken for a while, or the volume is emptied, or both. The node keeps running. */
    void loseArchive(ClusterNode node) {
        SimulatedDisk disk = node.getDisk();
        if (disk.findSubdirectory(SegmentArchiver.DIRECTORY_NAME).isEmpty()) {
            return;
        }
        node.markDamaged();
        int variant = random.nextInt(3);
        if (variant > 0) {
            disk.mountSubdirectory(SegmentArchiver.DIRECTORY_NAME).wipe();
        }
        if (variant < 2) {
            disk.setLinkBroken(SegmentArchiver.DIRECTORY_NAME, true);
            undoSchedule.add(() -> disk.setLinkBroken(SegmentArchiver.DIRECTORY_NAME, false));
        }
    }

    /** Gives {@code replica} the disk of an earlier day, an earlier cluster or another partition, if there is one. */
    void installForeignDisk(ClusterNode replica, SimulatedCluster cluster) {
        List<SimulatedDisk.Image> images = new ArrayList<>(cluster.getEarlierDiskImages());
        cluster.getNodes(NodeKind.REPLICA).stream()
                .filter(other ->
                        other.getConfig().partition() != replica.getConfig().partition() && !other.isDamaged())
                .forEach(other -> images.add(other.getDisk().createImage()));
        if (!images.isEmpty()) {
            replaceDiskContent(replica, disk -> disk.restoreImage(Choices.pick(random, images)));
            replica.markForeign();
        }
    }

    /** The node keeps running on the damaged files, in half of the cases until after all faults have ended. */
    void flipBits(ClusterNode node) {
        SimulatedDisk disk = node.getDisk();
        node.markDamaged();
        for (int count = random.nextInt(1, 6); count > 0 && !disk.listFiles().isEmpty(); count--) {
            String name = Choices.pick(random, disk.listFiles());
            try (DiskFile file = disk.open(name)) {
                if (file.getSize() > 0) {
                    long fileOffset = random.nextLong(file.getSize());
                    RunLog.trace(node.getName(), "flipping a bit of " + name + " at offset " + fileOffset);
                    disk.flipBit(name, fileOffset, random.nextInt(Byte.SIZE));
                }
            }
            if (name.matches("(itch|trades)\\.(log|index)")) {
                // A publisher reports damage to this file, and leaves it to the operator to empty the directory.
                undoSchedule.add(() -> wipeDisk(node));
            }
        }
        if (random.nextBoolean()) {
            undoSchedule.add(node::crash);
        }
    }

    /** The node keeps running on its open files until it notices. */
    void deleteFiles(ClusterNode node) {
        node.markFilesDeleted();
        node.getDisk().wipe();
    }

    void fillDisk(SimulatedDisk disk) {
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(2_000));
        undoSchedule.add(() -> disk.setCapacityBytes(Long.MAX_VALUE));
    }

    void slowDownDisk(SimulatedDisk disk, long latencyNs) {
        disk.setLatencyNs(latencyNs);
        undoSchedule.add(() -> disk.setLatencyNs(0));
    }

    /** The replica does not count as damaged: what it has not synced, it must not have counted. */
    void failNextSync(ClusterNode node) {
        SimulatedDisk disk = node.getDisk();
        disk.setFailingSyncs(name -> {
            disk.setFailingSyncs(laterName -> false);
            failedSyncStallEndNs = Math.max(failedSyncStallEndNs, disk.getStallEndNs());
            if (name.endsWith(".log") && node.isRunning()) {
                processesWithFailedSegment.add(node.getProcess());
            }
            return true;
        });
        undoSchedule.add(() -> disk.setFailingSyncs(name -> false));
    }

    /** Returns the latest end of a stall that delays the error of a failed sync. */
    long getFailedSyncStallEndNs() {
        return failedSyncStallEndNs;
    }

    /** Returns whether {@code node} may yet stop for a failed background sync, at its own next sync of that segment. */
    boolean hasPendingStop(ClusterNode node) {
        return node.isRunning() && processesWithFailedSegment.contains(node.getProcess());
    }

    void failArchive(SimulatedDisk disk) {
        if (disk.findSubdirectory(SegmentArchiver.DIRECTORY_NAME).isPresent()) {
            SimulatedDisk archive = disk.mountSubdirectory(SegmentArchiver.DIRECTORY_NAME);
            Consumer<Predicate<String>> setFailing =
                    random.nextBoolean() ? archive::setFailingReads : archive::setFailingSyncs;
            setFailing.accept(name -> true);
            undoSchedule.add(() -> setFailing.accept(name -> false));
        }
    }

    private static void replaceDiskContent(ClusterNode node, Consumer<SimulatedDisk> replacement) {
        node.crash();
        node.markDamaged();
        replacement.accept(node.getDisk());
    }
}
