package com.wakefield.wex.replication.backup;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogWriter;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;

/**
 * A follower that stores one replica set's committed journal, a snapshot and the output log up to that snapshot, in the
 * layout of a replica's data directory.
 */
public final class ReplicaSetBackup {
    private final EventLoop loop;
    private final FollowerOptions options;
    private final String setName;
    private final SnapshotDownload snapshotDownload;
    private final JournalFollower follower;
    private final AsyncLogWriter journalWriter;
    private long lastEpoch;
    private long endPosition;
    private long firstEntryNs;
    private long lastEntryNs;
    private boolean stopped;
    private boolean durable;

    /** Starts to copy to the empty directory {@code disk}. */
    public ReplicaSetBackup(EventLoop loop, FollowerOptions options, DataIdentity identity, Disk disk, LogSizes sizes) {
        this.loop = loop;
        this.options = options;
        this.setName = identity.owner();
        IdentityFile.write(disk, identity);
        snapshotDownload = new SnapshotDownload(loop, options, setName, disk, sizes);
        follower =
                new JournalFollower(loop, options, JournalCursor.START, SavedEntry.NONE, () -> {}, new EntryListener());
        journalWriter = new AsyncLogWriter(
                loop.createWorker("journal-writer"),
                new LogWriter(disk, LogKind.JOURNAL, sizes),
                follower::setReadEnabled);
    }

    public JournalCut getCut() {
        return new JournalCut(setName, lastEpoch, endPosition, firstEntryNs, lastEntryNs);
    }

    Transfer getSnapshotDownload() {
        return snapshotDownload;
    }

    /** Returns the transfer of every entry that is committed now. */
    Transfer startCatchUp() {
        return new CatchUp();
    }

    /** Takes no more entries, and starts to make the copy durable. */
    void stopFollowing() {
        stopped = true;
        follower.close();
        journalWriter.close(() -> durable = true);
    }

    boolean isDurable() {
        return durable;
    }

    private final class CatchUp implements Transfer {
        private final JournalEndQuery query = new JournalEndQuery(loop, options);

        @Override
        public boolean isComplete() {
            return query.findEnd()
                    .filter(end -> !end.isAfter(new JournalEnd(lastEpoch, endPosition)))
                    .isPresent();
        }

        @Override
        public long getReceivedBytes() {
            return query.findEnd().isPresent() ? endPosition : 0;
        }

        @Override
        public String describeStall() {
            return query.findEnd().isPresent()
                    ? setName + " has no primary, or cannot read its journal at position " + endPosition
                    : "fewer than two replicas of " + setName + " answer";
        }
    }

    private final class EntryListener implements JournalFollower.Listener {
        @Override
        public void onEntry(LogRecord entry) {
            if (!stopped) {
                journalWriter.appendRecords(entry.getBuffer(), entry.getOffset(), entry.getLength());
                lastEpoch = entry.getEpoch();
                endPosition = entry.getEndPosition();
                firstEntryNs = entry.getPosition() == 0 ? entry.getTimestampNs() : firstEntryNs;
                lastEntryNs = entry.getTimestampNs();
            }
        }

        @Override
        public void onCurrentChange(boolean current) {}
    }
}
