package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.marketdata.itch.ItchFeed;
import com.wakefield.wex.marketdata.itch.ItchPosition;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.transport.ChecksummedFiles;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.io.ExpandableDirectBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a publisher's state, so that a restart replays only the end of the journal. The state can be recomputed, so an
 * unusable checkpoint is discarded.
 *
 * <p>A small state is copied on the event loop. Copying a large one would pause the feeds for too long, so a worker
 * recomputes it from the previous checkpoint and the journal.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final String FILE_NAME = "checkpoint";
    private static final String TEMPORARY_FILE_NAME = "checkpoint.tmp";
    private static final int FORMAT_VERSION = 1;
    private static final int COPY_LENGTH = 64 * 1024;

    /** Copying the state pauses the feeds, so checkpoints are at least this many times the last pause apart. */
    private static final int SPACING_FACTOR = 1_000;

    /** Copying an order takes two dependent cache misses. */
    static final int MAX_COPIED_ORDER_COUNT = 20_000;

    /** A background replay needs a core, so it is deferred while the journal grows faster than this. */
    private static final long SURGE_BYTES_PER_SECOND = 16 << 20;

    private static final int MAX_DEFERRAL_SECONDS = 120;

    private final EventLoop loop;
    private final Disk disk;
    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final MatchingEngine engine;
    private final ItchFeed itchFeed;
    private final Worker worker;
    private final MutableDirectBuffer state = new ExpandableDirectByteBuffer();
    private long lastPosition;
    private long appliedPosition;
    private long earliestSaveNs;

    Checkpointer(
            EventLoop loop,
            Disk disk,
            ClusterConfig cluster,
            NodeConfig node,
            MatchingEngine engine,
            ItchFeed itchFeed) {
        this.loop = loop;
        this.disk = disk;
        this.cluster = cluster;
        this.node = node;
        this.engine = engine;
        this.itchFeed = itchFeed;
        this.worker = loop.createWorker(node.name() + "-checkpoint");
    }

    /** Restores the matcher and the ITCH feed, and returns the point of the journal from which to continue. */
    JournalCursor restoreState() {
        Header header = readFile(engine);
        lastPosition = header.cursor().position();
        if (lastPosition == 0 && disk.exists(FILE_NAME)) {
            LOG.warn("{}: the checkpoint is damaged or outdated; replaying the whole journal", node.name());
            deleteCheckpoint();
        }
        itchFeed.resumeAt(header.itchPosition());
        return header.cursor();
    }

    void deleteCheckpoint() {
        disk.delete(FILE_NAME);
        disk.syncDirectory();
    }

    /** Starts a checkpoint if one is due. The matcher must have just applied {@code entry}. */
    void onEntryApplied(LogRecord entry) {
        appliedPosition = entry.getEndPosition();
        if (appliedPosition - lastPosition < cluster.settings().snapshotIntervalBytes()
                || loop.getNowNs() < earliestSaveNs) {
            return;
        }
        lastPosition = appliedPosition;
        earliestSaveNs = Long.MAX_VALUE;
        Header header = new Header(new JournalCursor(entry.getEpoch(), appliedPosition), itchFeed.flush());
        if (engine.getRestingOrderCount() <= MAX_COPIED_ORDER_COUNT) {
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
        worker.execute(() -> writeCopy(length), () -> earliestSaveNs = startNs + SPACING_FACTOR * pauseNs);
    }

    private int copyState(Header header) {
        try (DataOutputStream output = new DataOutputStream(new ExpandableDirectBufferOutputStream(state))) {
            writeState(output, header, engine);
            return output.size();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the state for a checkpoint", e);
        }
    }

    private void writeCopy(int length) {
        ChecksummedFiles.write(disk, TEMPORARY_FILE_NAME, output -> {
            byte[] chunk = new byte[COPY_LENGTH];
            for (int offset = 0; offset < length; offset += COPY_LENGTH) {
                int chunkLength = Math.min(COPY_LENGTH, length - offset);
                state.getBytes(offset, chunk, 0, chunkLength);
                output.write(chunk, 0, chunkLength);
            }
        });
        commitFile();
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
        MatchingEngine replayed = new MatchingEngine(report -> {});
        worker.submit(
                () -> readFile(replayed).cursor(),
                start -> new BackgroundReplay(
                        listener -> new JournalFollower(loop, cluster, node, start, listener),
                        worker,
                        replayed,
                        header.cursor().position(),
                        () -> worker.execute(
                                () -> writeReplayed(header, replayed), () -> earliestSaveNs = loop.getNowNs())));
    }

    private void writeReplayed(Header header, MatchingEngine replayed) {
        try (replayed) {
            ChecksummedFiles.write(disk, TEMPORARY_FILE_NAME, output -> writeState(output, header, replayed));
        }
        commitFile();
    }

    private void writeState(DataOutput output, Header header, MatchingEngine source) throws IOException {
        output.writeInt(FORMAT_VERSION);
        output.writeInt(cluster.tradingDay());
        output.writeInt(node.partition());
        output.writeLong(header.cursor().epoch());
        output.writeLong(header.cursor().position());
        output.writeLong(header.itchPosition().blockCount());
        output.writeLong(header.itchPosition().nextSequence());
        source.writeSnapshot(output);
    }

    private void commitFile() {
        itchFeed.sync();
        disk.rename(TEMPORARY_FILE_NAME, FILE_NAME);
        disk.syncDirectory();
    }

    /** Returns {@link Header#START}, having restored nothing, if there is no checkpoint that applies. */
    private Header readFile(MatchingEngine target) {
        return disk.exists(FILE_NAME)
                ? ChecksummedFiles.read(disk, FILE_NAME, input -> readState(input, target))
                        .orElse(Header.START)
                : Header.START;
    }

    private Header readState(DataInput input, MatchingEngine target) throws IOException {
        if (input.readInt() != FORMAT_VERSION
                || input.readInt() != cluster.tradingDay()
                || input.readInt() != node.partition()) {
            return Header.START;
        }
        JournalCursor cursor = new JournalCursor(input.readLong(), input.readLong());
        ItchPosition itchPosition = new ItchPosition(input.readLong(), input.readLong());
        if (!itchFeed.canResumeAt(itchPosition)) {
            return Header.START;
        }
        target.readSnapshot(input);
        return new Header(cursor, itchPosition);
    }

    /** The point of the journal, and of the ITCH feed, at which a checkpoint was taken. */
    private record Header(JournalCursor cursor, ItchPosition itchPosition) {
        static final Header START = new Header(JournalCursor.START, ItchPosition.START);
    }
}
