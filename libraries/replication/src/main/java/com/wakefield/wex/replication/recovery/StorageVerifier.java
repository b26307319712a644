package com.wakefield.wex.replication.recovery;

import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.SegmentIdentities;
import com.wakefield.wex.replication.storage.SavedEndRecord;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Verifies everything in a replica's data directory without modifying it. The replica may be running. */
public final class StorageVerifier {
    /** The state of one log or file. */
    public record Finding(String subject, boolean damaged, String description) {}

    private StorageVerifier() {}

    public static List<Finding> verifyDirectory(Disk disk, LogSizes sizes) {
        List<Finding> findings = new ArrayList<>();
        Optional<DataIdentity> identity = IdentityFile.read(disk);
        SegmentIdentities segments = new SegmentIdentities(disk, sizes);
        Map<String, DataIdentity> identitiesByName = new TreeMap<>(segments.readLocalIdentities());
        if (disk.exists(IdentityFile.NAME)) {
            findings.add(identity.map(own -> new Finding(IdentityFile.NAME, false, own.toString()))
                    .orElse(describeFile(IdentityFile.NAME, true)));
            segments.listSegmentsWithoutHeader()
                    .forEach(name -> findings.add(describeFile("the header of " + name, true)));
        }
        long journalPosition = 0;
        JournalEpochs outputEpochs = JournalEpochs.UNKNOWN;
        for (String name : SnapshotStore.listNewestFirst(disk)) {
            Optional<SnapshotStore.Header> header = SnapshotStore.readHeader(disk, name);
            if (header.isPresent()) {
                header.get().identity().ifPresent(owner -> identitiesByName.put(name, owner));
                journalPosition =
                        Math.max(journalPosition, header.get().journalIndex().getEndPosition());
                if (header.get().outputPosition() > outputEpochs.endPosition()) {
                    outputEpochs = header.get().copyOutputEpochs();
                }
            }
            if (disk.exists(name)) {
                findings.add(describeFile(name, header.isEmpty()));
            }
        }
        identitiesByName.forEach((name, owner) -> {
            if (!owner.equals(identity.orElse(owner))) {
                findings.add(new Finding(name, true, "belongs to " + owner));
            }
        });
        for (String name : List.of(ReplicaState.FILE_NAME, JournalSyncer.FILE_NAME, SavedEndRecord.FILE_NAME)) {
            if (disk.exists(name)) {
                findings.add(describeFile(name, ValueFile.isDamaged(disk, name)));
            }
        }
        findings.add(describeLog(
                "journal",
                LogVerifier.verifyJournal(disk, sizes, SnapshotStore.readEpochs(disk), Long.MAX_VALUE, entry -> {}),
                journalPosition));
        findings.add(describeLog(
                "output log", LogVerifier.verifyOutputLog(disk, sizes, outputEpochs), outputEpochs.endPosition()));
        return findings;
    }

    private static Finding describeFile(String name, boolean damaged) {
        return new Finding(name, damaged, damaged ? "damaged: its checksum is wrong" : "intact");
    }

    private static Finding describeLog(String subject, LogVerifier.Result result, long snapshotPosition) {
        LogVerifier.Result combined = new LogVerifier.Result(
                result.recordCount(), result.intactPosition(), Math.max(result.expectedPosition(), snapshotPosition));
        return new Finding(subject, combined.isDamaged(), combined.toString());
    }
}
