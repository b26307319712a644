package com.wakefield.wex.replication.backup;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RecoveryInputDecoder;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalTail;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The journal of a replica at a fenced site. A promotion reads the old site's last entries from one, and appends them
 * to another. Every method blocks on the disk.
 */
public final class FencedJournal {
    /** What a standby lacks at the peak. Each batch costs several round trips between the sites. */
    private static final int BATCH_LENGTH = 1 << 20;

    private final Disk disk;
    private final LogSizes sizes;
    private final DataIdentity identity;
    private JournalIndex index;

    /** Reads the entries after the newest snapshot. */
    public FencedJournal(Disk disk, LogSizes sizes, DataIdentity identity) {
        this.disk = disk;
        this.sizes = sizes;
        this.identity = identity;
        DataDirectory.assignIdentity(disk, identity, sizes);
        index = DataDirectory.readJournalIndex(disk, sizes);
    }

    public JournalCut readCut() {
        try (SegmentFiles files = openFiles()) {
            long endPosition = index.getEndPosition();
            RecordBuffer first = new RecordBuffer(LogRecord.MAX_LENGTH);
            // The time of a fork would hide the loss that precedes it.
            Deque<LogRecord> forks = readLastForks(files);
            long lastEntryNs = JournalTail.findLastEntry(
                            files,
                            forks.isEmpty() ? endPosition : forks.getFirst().getPosition())
                    .map(LogRecord::getTimestampNs)
                    .orElse(0L);
            long firstEntryNs =
                    first.load(files, 0, endPosition) > 0 ? first.getRecord(0).getTimestampNs() : lastEntryNs;
            return new JournalCut(identity.owner(), index.getLastEpoch(), endPosition, firstEntryNs, lastEntryNs);
        }
    }

    /** Returns whether a journal that ends at {@code end} is a prefix of this one. */
    public boolean contains(JournalEnd end) {
        return index.contains(end);
    }

    /** Returns one batch of whole entries from {@code position}, or none if no intact entry starts there. */
    public byte[] readEntries(long position) {
        try (SegmentFiles files = openFiles()) {
            RecordBuffer records = new RecordBuffer(BATCH_LENGTH);
            byte[] entries = new byte[records.load(files, position, index.getEndPosition())];
            records.getBuffer().getBytes(0, entries);
            return entries;
        }
    }

    /** Durably appends those of {@code entries} that are intact and continue this journal. */
    public void appendEntries(byte[] entries) {
        RecordBuffer records = new RecordBuffer(entries.length);
        records.getBuffer().putBytes(0, entries);
        long startPosition = index.getEndPosition();
        int validLength = records.getValidLength(0, entries.length, startPosition);
        int length = 0;
        while (length < validLength && index.add(records.getRecord(length))) {
            length += records.getRecord(length).getLength();
        }
        if (length > 0) {
            try (SegmentFiles files = openFiles()) {
                records.store(files, 0, length);
                files.sync(startPosition, index.getEndPosition());
            }
        }
    }

    /** Makes this journal the one from which its set resumes. */
    public void appendFork(OperatorFork fork, ClusterConfig config, NodeConfig node, long wallClockNs) {
        fork.appendToJournal(disk, sizes, config, node, wallClockNs);
        index = DataDirectory.readJournalIndex(disk, sizes);
    }

    /** Keeps the set from resuming without {@code fork}, should the one replica that has it lose its disk. */
    public void requireFork(OperatorFork fork) {
        DataDirectory.requireRecovery(disk, fork.recoveryNumber());
    }

    /** Returns whether one of the forks at the end of this journal cancels the open orders. */
    public boolean cancelsOpenOrders() {
        List<BooleanType> choices = new ArrayList<>();
        try (SegmentFiles files = openFiles()) {
            for (LogRecord fork : readLastForks(files)) {
                fork.forEachInput(new Frame(), (timestampNs, input) -> {
                    if (input.getType() == RecoveryInputDecoder.TEMPLATE_ID) {
                        choices.add(input.decode(new RecoveryInputDecoder()).keepsOpenOrders());
                    }
                });
            }
        }
        return !choices.stream().allMatch(Booleans::decode);
    }

    /** Returns the forks that no other entry follows, oldest first. Each interrupted promotion may have left one. */
    private Deque<LogRecord> readLastForks(SegmentFiles files) {
        Deque<LogRecord> forks = new ArrayDeque<>();
        Optional<LogRecord> entry = JournalTail.findLastEntry(files, index.getEndPosition());
        while (entry.isPresent() && isFork(entry.get())) {
            forks.addFirst(entry.get());
            entry = JournalTail.findLastEntry(files, entry.get().getPosition());
        }
        return forks;
    }

    private boolean isFork(LogRecord entry) {
        long previousEpoch = index.getEndAt(entry.getPosition()).lastEpoch();
        return Recoveries.getRecoveryNumber(entry.getEpoch()) > Recoveries.getRecoveryNumber(previousEpoch);
    }

    private SegmentFiles openFiles() {
        return new SegmentFiles(disk, LogKind.JOURNAL, sizes);
    }
}
