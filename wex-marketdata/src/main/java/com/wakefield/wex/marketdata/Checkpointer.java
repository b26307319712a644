package com.wakefield.wex.marketdata;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.marketdata.itch.ItchFeed;
import com.wakefield.wex.marketdata.itch.ItchPosition;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.transport.ChecksummedFiles;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.io.DataInput;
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
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final String FILE_NAME = "checkpoint";
    private static final String TEMPORARY_FILE_NAME = "checkpoint.tmp";
    private static final int FORMAT_VERSION = 1;
    private static final int COPY_LENGTH = 64 * 1024;

    /** Copying the state pauses the feeds, so checkpoints are at least this many times the last pause apart. */
    private static final int SPACING_FACTOR = 1_000;

    private final EventLoop loop;
    private final Disk disk;
    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final MatchingEngine engine;
    private final ItchFeed itchFeed;
    private final Worker worker;
    private final MutableDirectBuffer state = new ExpandableDirectByteBuffer();
    private long lastPosition;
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
        if (disk.exists(FILE_NAME)) {
            JournalCursor cursor =
                    ChecksummedFiles.read(disk, FILE_NAME, this::readState).orElse(JournalCursor.START);
            lastPosition = cursor.position();
            if (lastPosition > 0) {
                return cursor;
            }
            LOG.warn("{}: the checkpoint is damaged or outdated; replaying the whole journal", node.name());
            disk.delete(FILE_NAME);
            disk.syncDirectory();
        }
        itchFeed.resumeAt(ItchPosition.START);
        return JournalCursor.START;
    }

    boolean isDue(long position) {
        return position - lastPosition >= cluster.settings().snapshotIntervalBytes()
                && loop.getNowNs() >= earliestSaveNs;
    }

    /** Copies the state, which must be that at {@code cursor}, and writes it in the background. */
    void saveState(JournalCursor cursor) {
        long startNs = loop.getClock().getMonotonicNs();
        int length = copyState(cursor);
        long pauseNs = loop.getClock().getMonotonicNs() - startNs;
        LOG.info("{}: checkpoint of {} bytes took {} ms", node.name(), length, NANOSECONDS.toMillis(pauseNs));
        lastPosition = cursor.position();
        earliestSaveNs = Long.MAX_VALUE;
        worker.execute(() -> writeFile(length), () -> earliestSaveNs = startNs + SPACING_FACTOR * pauseNs);
    }

    private int copyState(JournalCursor cursor) {
        ItchPosition itchPosition = itchFeed.flush();
        try (DataOutputStream output = new DataOutputStream(new ExpandableDirectBufferOutputStream(state))) {
            output.writeInt(FORMAT_VERSION);
            output.writeInt(cluster.tradingDay());
            output.writeInt(node.partition());
            output.writeLong(cursor.epoch());
            output.writeLong(cursor.position());
            output.writeLong(itchPosition.blockCount());
            output.writeLong(itchPosition.nextSequence());
            engine.writeSnapshot(output);
            return output.size();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy the state for a checkpoint", e);
        }
    }

    /** Returns {@link JournalCursor#START}, having restored nothing, if the checkpoint does not apply. */
    private JournalCursor readState(DataInput input) throws IOException {
        if (input.readInt() != FORMAT_VERSION
                || input.readInt() != cluster.tradingDay()
                || input.readInt() != node.partition()) {
            return JournalCursor.START;
        }
        JournalCursor cursor = new JournalCursor(input.readLong(), input.readLong());
        ItchPosition itchPosition = new ItchPosition(input.readLong(), input.readLong());
        if (!itchFeed.canResumeAt(itchPosition)) {
            return JournalCursor.START;
        }
        engine.readSnapshot(input);
        itchFeed.resumeAt(itchPosition);
        return cursor;
    }

    private void writeFile(int length) {
        itchFeed.sync();
        ChecksummedFiles.write(disk, TEMPORARY_FILE_NAME, output -> {
            byte[] chunk = new byte[COPY_LENGTH];
            for (int offset = 0; offset < length; offset += COPY_LENGTH) {
                int chunkLength = Math.min(COPY_LENGTH, length - offset);
                state.getBytes(offset, chunk, 0, chunkLength);
                output.write(chunk, 0, chunkLength);
            }
        });
        disk.rename(TEMPORARY_FILE_NAME, FILE_NAME);
        disk.syncDirectory();
    }
}
