package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.marketdata.CheckpointFile.Header;
import com.wakefield.wex.marketdata.itch.ItchFeed;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.DirectoryIds;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.RebuildRequiredException;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.io.ExpandableDirectBufferOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a publisher's state, so that a restart replays only the end of the journal. After a failure, the previous
 * checkpoint remains until the next one is due.
 *
 * <p>A small state is copied on the event loop. Copying a large one would pause the feeds for too long, so a worker
 * recomputes it from the previous checkpoint and the journal.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final String TEMPORARY_FILE_NAME = "checkpoint.tmp";
    private static final int COPY_LENGTH = 64 * 1024;

    /** Copying the state pauses the feeds, so checkpoints are at least this many times the last pause apart. */
    private static final int SPACING_FACTOR = 1_000;

    /** Copying an order takes two dependent cache misses. */
    static final int MAX_COPIED_ORDER_COUNT = 20_000;

    /** A background replay needs a core, so it is deferred while the journal grows faster than this. */
    private static final long SURGE_BYTES_PER_SECOND = 6 << 20;

    private static final int MAX_DEFERRAL_SECONDS = 120;

    private final EventLoop loop;
    private final Disk disk;
    private final Disk pacedDisk;
    private final CheckpointFile file;
    private final BackgroundFailures failures;
    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final MatchingEngine engine;
    private final ItchFeed itchFeed;
    private final Worker worker;
    private final MutableDirectBuffer state = new ExpandableDirectByteBuffer();
    private final long directoryId;
    private final SavedEntry ownStartEntry;
    private long epoch;
    private List<Long> historyIds;
    private long lastPosition;
    private long appliedPosition;
    private long earliestSaveNs;
    private boolean isDiscarding;

    /** The second matcher, while it exists. The worker creates it. */
    private volatile @Nullable MatchingEngine replayedEngine;

    Checkpointer(
            EventLoop loop,
            Disk disk,
            ClusterConfig cluster,
            NodeConfig node,
            CheckpointFile.Contents start,
            ItchFeed itchFeed,
            BackgroundFailures failures) {
        this.loop = loop;
        this.disk = disk;
        this.cluster = cluster;
        this.node = node;
        this.pacedDisk = loop.getIoScheduler().createPacedDisk(disk);
        this.file = new CheckpointFile(cluster.day(), node.partition());
        this.failures = failures;
        this.engine = start.engine();
        this.itchFeed = itchFeed;
        this.worker = loop.createWorker(node.name() + "-checkpoint");
        this.directoryId = DirectoryIds.readId(disk);
        this.epoch = start.header().cursor().epoch();
        this.historyIds = start.header().cursor().historyIds();
        this.lastPosition = start.header().cursor().position();
        this.ownStartEntry = start.header().directoryId() == directoryId
                ? new SavedEntry(epoch, lastPosition, historyIds)
                : SavedEntry.NONE;
        if (lastPosition == 0 && disk.exists(CheckpointFile.NAME)) {
            deleteCheckpoint();
        }
    }

    /**
     * Returns the last entry of the loaded checkpoint, if an earlier process took that in the same directory. Files
     * that were copied here may be from a copy of the cluster, and so prove nothing about the journal.
     */
    SavedEntry getOwnStartEntry() {
        return ownStartEntry;
    }

    /** This blocks, so it is for a publisher that is starting or stopping, and for the worker. */
    void deleteCheckpoint() {
        disk.delete(CheckpointFile.NAME);
        disk.syncDirectory();
    }

    /**
     * Deletes a checkpoint that does not follow from the journal, and ends this node so that a new one replays that.
     */
    void rebuildPublisher() {
        deleteCheckpoint();
        throw new RebuildRequiredException(
                "the last entry of the checkpoint is not in the journal of partition " + node.partition());
    }

    /** Deletes the checkpoint and takes no further one, so that the next start rebuilds the ITCH log. */
    void discardCheckpoints() {
        if (!isDiscarding) {
            isDiscarding = true;
            LOG.warn("{}: restart this publisher to rebuild its ITCH log", node.name());
            runOnWorker(this::deleteCheckpoint, () -> {});
        }
    }

    /** Returns whether a checkpoint has begun and not ended, and so may have a second matcher. */
    boolean isSaving() {
        return earliestSaveNs == Long.MAX_VALUE;
    }

    /** Call this after the worker has stopped. */
    void close() {
        CloseHelper.close(replayedEngine);
    }

    /**
     * Starts a checkpoint if one is due. The matcher must have just applied {@code entry}. A publisher's memory holds
     * two matchers, so a large state waits while it {@code hasSecondMatcher}.
     */
    void onEntryApplied(LogRecord entry, boolean hasSecondMatcher) {
        appliedPosition = entry.getEndPosition();
        if (entry.getEpoch() != epoch) {
            epoch = entry.getEpoch();
            historyIds = HistoryIds.addIfStartedBy(historyIds, entry);
        }
        boolean isSmall = engine.getRestingOrderCount() <= MAX_COPIED_ORDER_COUNT;
        if (appliedPosition - lastPosition < cluster.settings().snapshotIntervalBytes()
                || loop.getNowNs() < earliestSaveNs
                || isDiscarding
                || (hasSecondMatcher && !isSmall)) {
            return;
        }
        lastPosition = appliedPosition;
        earliestSaveNs = Long.MAX_VALUE;
        Header header =
                new Header(JournalCursor.createAfter(entry, historyIds), directoryId, itchFeed.createCheckpoint());
        if (isSmall) {
            saveCopy(header);
        } else {
            scheduleReplay(header, MAX_DEFERRAL_SECONDS);
        }
    }

    private void saveCopy(Header header) {
        long startNs = loop.getClock().getMonotonicNs();
        int length = copyState(header);
        long pauseNs = loop.getClock().getMonotonicNs() - startNs;
        LOG.info("{}: checkpoint of {} bytes took {} ms", node.name(), length, NANOSECONDS.toMillis(pauseNs));
        writeCheckpoint(
                header, output -> writeCopy(output, length), () -> earliestSaveNs = startNs + SPACING_FACTOR * pauseNs);
    }

    private int copyState(Header header) {
        try (DataOutputStream output = new DataOutputStream(new ExpandableDirectBufferOutputStream(state))) {
            file.write(output, header, engine);
            return output.size();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the state for a checkpoint", e);
        }
    }

    private void writeCopy(DataOutput output, int length) throws IOException {
        byte[] chunk = new byte[COPY_LENGTH];
        for (int offset = 0; offset < length; offset += COPY_LENGTH) {
            int chunkLength = Math.min(COPY_LENGTH, length - offset);
            state.getBytes(offset, chunk, 0, chunkLength);
            output.write(chunk, 0, chunkLength);
        }
    }

    private void scheduleReplay(Header header, int remainingSeconds) {
        long sampledPosition = appliedPosition;
        Timer timer = loop.createTimer(() -> {
            if (appliedPosition - sampledPosition > SURGE_BYTES_PER_SECOND && remainingSeconds > 0) {
                scheduleReplay(header, remainingSeconds - 1);
            } else {
                startReplay(header);
            }
        });
        timer.schedule(SECONDS.toNanos(1));
    }

    private void startReplay(Header header) {
        LOG.info(
                "{}: replaying the journal for a checkpoint at position {}",
                node.name(),
                header.cursor().position());
        worker.submit(
                this::loadReplayedEngine,
                start -> new BackgroundReplay(
                        listener -> new JournalFollower(
                                loop,
                                new FeedTopology(cluster).createFollowerOptions(node),
                                start.header().cursor(),
                                SavedEntry.NONE,
                                this::rebuildPublisher,
                                listener),
                        worker,
                        start.engine(),
                        header.cursor().position(),
                        () -> writeCheckpoint(
                                header, output -> file.write(output, header, start.engine()), this::finishReplay)));
    }

    private CheckpointFile.Contents loadReplayedEngine() {
        CheckpointFile.Contents contents = file.load(pacedDisk, 0);
        replayedEngine = contents.engine();
        return contents;
    }

    private void finishReplay() {
        worker.execute(this::close, () -> earliestSaveNs = loop.getNowNs());
    }

    /** Replaces the checkpoint once the ITCH messages before it are durable. {@code onEnd} also follows a failure. */
    private void writeCheckpoint(Header header, ChecksummedFiles.ContentWriter contents, Runnable onEnd) {
        itchFeed.sync(header.itch(), () -> runOnWorker(isDiscarding ? () -> {} : () -> replaceFile(contents), onEnd));
    }

    private void replaceFile(ChecksummedFiles.ContentWriter contents) {
        try {
            ChecksummedFiles.write(pacedDisk, TEMPORARY_FILE_NAME, contents);
            disk.rename(TEMPORARY_FILE_NAME, CheckpointFile.NAME);
            disk.syncDirectory();
        } finally {
            disk.delete(TEMPORARY_FILE_NAME);
        }
    }

    private void runOnWorker(Runnable task, Runnable onEnd) {
        failures.execute(BackgroundFailures.Job.CHECKPOINT, worker, task, onEnd, onEnd);
    }
}
