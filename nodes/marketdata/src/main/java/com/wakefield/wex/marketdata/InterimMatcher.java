package com.wakefield.wex.marketdata;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.backup.SnapshotDownload;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.storage.SnapshotStore;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second matcher that starts from a replica's snapshot, so that a publisher has current books while its own matcher
 * replays the day for the ITCH log, which no snapshot has.
 */
final class InterimMatcher implements JournalFollower.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(InterimMatcher.class);
    private static final InputHandler NO_HANDLER = (timestampNs, input) -> {};

    private final EventLoop loop;
    private final Disk disk;
    private final FollowerOptions options;
    private final JournalFollower.Listener listener;
    private final Worker worker;
    private final MatchingEngine engine = MatchingEngine.createWithoutReports();
    private final SnapshotDownload download;
    private @Nullable JournalFollower follower;
    private long position;
    private int lastChecksum;
    private boolean isPaused;
    private boolean isStopped;

    /**
     * Starts to fetch a snapshot at {@code minPosition} or later, if a replica has one. {@code listener} gets each
     * entry after the matcher.
     */
    InterimMatcher(
            EventLoop loop,
            Disk disk,
            FollowerOptions options,
            long minPosition,
            PublisherNode.SnapshotReader reader,
            JournalFollower.Listener listener) {
        this.loop = loop;
        this.disk = disk;
        this.options = options;
        this.listener = listener;
        this.worker = loop.createWorker(options.name() + "-interim");
        deleteSnapshots();
        this.download = new SnapshotDownload(loop, options, disk, minPosition, () -> startLoading(reader));
    }

    MatchingEngine getEngine() {
        return engine;
    }

    long getPosition() {
        return position;
    }

    /** Returns whether the matcher has been loaded, and follows the journal. */
    boolean isFollowing() {
        return follower != null;
    }

    boolean isCurrent() {
        return follower != null && follower.isCurrent();
    }

    SavedEntry getObservedEntry() {
        return follower == null ? SavedEntry.NONE : follower.getObservedEntry();
    }

    void setPaused(boolean paused) {
        if (follower != null && paused != isPaused) {
            isPaused = paused;
            follower.setReadEnabled(!paused);
        }
    }

    /** Ends the download or the replay, and frees the matcher. */
    void stop() {
        isStopped = true;
        download.cancel();
        if (follower != null) {
            follower.close();
        }
        worker.execute(engine::close);
    }

    /** Call this after the worker has stopped. */
    @Override
    public void close() {
        engine.close();
    }

    @Override
    public void onEntry(LogRecord entry) {
        if (isStopped) {
            return;
        }
        if (entry.getPreviousChecksum() != lastChecksum) {
            onStartMismatch();
        }
        position = entry.getEndPosition();
        lastChecksum = entry.getChecksum();
        engine.onEntry(entry, NO_HANDLER);
        listener.onEntry(entry);
    }

    @Override
    public void onConfirmation(long timeNs) {
        if (!isStopped) {
            listener.onConfirmation(timeNs);
        }
    }

    @Override
    public void onCurrentChange(boolean current) {
        if (!isStopped) {
            listener.onCurrentChange(current);
        }
    }

    private void startLoading(PublisherNode.SnapshotReader reader) {
        boolean isNeeded = !isStopped;
        worker.submit(
                () -> {
                    try {
                        return isNeeded ? loadSnapshot(reader) : Optional.<JournalIndex>empty();
                    } finally {
                        deleteSnapshots();
                    }
                },
                index -> index.filter(unused -> !isStopped).ifPresent(this::startFollowing),
                failure -> LOG.warn("{}: cannot load a replica's snapshot: {}", options.name(), failure.getMessage()));
    }

    private Optional<JournalIndex> loadSnapshot(PublisherNode.SnapshotReader reader) {
        return SnapshotStore.readNewest(disk, Long.MAX_VALUE, (header, input) -> {
            reader.readMatcher(input, engine);
            return header.journalIndex();
        });
    }

    private void deleteSnapshots() {
        SnapshotStore.listNewestFirst(disk).forEach(disk::delete);
    }

    private void startFollowing(JournalIndex index) {
        position = index.getEndPosition();
        lastChecksum = index.getLastChecksum();
        LOG.info("{}: loaded a replica's snapshot at position {}", options.name(), position);
        JournalCursor start = new JournalCursor(
                index.getLastEpoch(),
                position,
                0,
                lastChecksum,
                SavedEntry.findInJournal(index, position).historyIds());
        follower = new JournalFollower(loop, options, start, SavedEntry.NONE, this::onStartMismatch, this);
    }

    private void onStartMismatch() {
        throw new RebuildRequiredException(
                "the journal does not continue a replica's snapshot at position " + position);
    }
}
