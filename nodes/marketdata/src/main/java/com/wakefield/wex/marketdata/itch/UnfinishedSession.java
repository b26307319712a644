package com.wakefield.wex.marketdata.itch;

import static com.wakefield.wex.marketdata.itch.ItchBlocks.BLOCK_LENGTH;
import static com.wakefield.wex.marketdata.itch.ItchBlocks.HEADER_LENGTH;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The ITCH log of an earlier trading day, which ended while this publisher was down or behind. */
public final class UnfinishedSession {
    private final Disk disk;
    private final ItchBlocks format;
    private volatile @Nullable EndedSession endedSession;
    private volatile boolean isAbandoned;

    private UnfinishedSession(Disk disk, ItchBlocks format) {
        this.disk = disk;
        this.format = format;
    }

    /**
     * Returns nothing if {@code disk}, the publisher's directory of {@code day}, has the session's end. This blocks.
     */
    public static Optional<UnfinishedSession> find(Disk disk, ClusterDay day, int partition) {
        return EndedSession.readFile(disk).isPresent()
                ? Optional.empty()
                : Optional.of(new UnfinishedSession(disk, new ItchBlocks(day, partition)));
    }

    public Disk getDisk() {
        return disk;
    }

    public ClusterDay getDay() {
        return format.day();
    }

    ItchBlocks getFormat() {
        return format;
    }

    public int getPartition() {
        return format.partition();
    }

    /** Discards the log after {@code start}, which must correspond to the state of {@code engine}. This blocks. */
    public Appender openAppender(MatchingEngine engine, ItchCheckpoint start) {
        return new Appender(engine, start);
    }

    /** Notes that the replicas lack a part of the day, so that logins stop waiting. Any thread may call this. */
    public void markAbandoned() {
        isAbandoned = true;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    /** Returns null until an {@link Appender} has stored the end. Any thread may call this. */
    @Nullable
    EndedSession getEndedSession() {
        return endedSession;
    }

    /** Continues the log on the calling thread. Unlike that of an {@link ItchLog}, its failure stops no publisher. */
    public final class Appender implements AutoCloseable {
        private final ByteBuffer block = ByteBuffer.allocate(BLOCK_LENGTH);
        private final MatchingEngine engine;
        private final DayAnnouncer announcer;
        private final SessionNames sessionNames;
        private final ItchFile file;
        private ItchLog.Position writtenEnd;
        private long nextSequence;

        private Appender(MatchingEngine engine, ItchCheckpoint start) {
            ItchEncoder encoder = new ItchEncoder(engine.getBooks(), this::claimPacket);
            this.engine = engine;
            this.announcer = new DayAnnouncer(engine, encoder, start);
            this.sessionNames = start.copySessionNames();
            this.writtenEnd = start.getPosition();
            this.nextSequence = writtenEnd.nextSequence();
            this.file = ItchFile.openForAppend(disk, disk, writtenEnd.blockCount());
            engine.setBookListener(new ItchBookListener(encoder, announcer));
            format.startBlock(block, nextSequence);
        }

        public void applyEntry(LogRecord entry) {
            sessionNames.onEntry(entry, nextSequence, format, engine.getRecoveryNumber());
            announcer.setTimestamp(entry.getTimestampNs());
            engine.onEntry(entry, announcer::onControlInput);
        }

        public boolean hasDayEnded() {
            return announcer.getState().hasEnded();
        }

        /** Makes the log of the ended day durable, and available to readers. */
        public void storeEnd() {
            if (block.position() > HEADER_LENGTH) {
                writeBlock();
            }
            file.sync();
            String name = sessionNames.formatName(format, engine.getRecoveryNumber());
            EndedSession session = new EndedSession(
                    disk, format, name, writtenEnd, !engine.hasUsedOrderIds(), sessionNames.copyResumeLimits());
            session.writeFile();
            endedSession = session;
        }

        @Override
        public void close() {
            file.close();
        }

        private ByteBuffer claimPacket(int length) {
            if (block.remaining() < length) {
                writeBlock();
            }
            nextSequence++;
            return block;
        }

        private void writeBlock() {
            ItchBlocks.sealBlock(block, nextSequence);
            file.appendBlock(block);
            writtenEnd = new ItchLog.Position(writtenEnd.blockCount() + 1, nextSequence, ItchBlocks.getChecksum(block));
            format.startBlock(block, nextSequence);
        }
    }
}
