package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The complete ITCH log of an earlier trading day. A reader whose publisher failed during the change of day has no
 * other source of that day's last messages.
 *
 * @param mayBeRepeated whether the day had no orders, so that a later day can have its date
 * @param resumeLimits by the session's earlier names, the highest sequence number that a login may request
 */
record EndedSession(
        Disk disk,
        ItchBlocks format,
        String name,
        ItchLog.Position end,
        boolean mayBeRepeated,
        Map<String, Long> resumeLimits) {
    private static final String FILE_NAME = DataDirectory.ITCH_END_FILE_NAME;
    private static final int FORMAT_VERSION = 2;
    private static final ByteBuffer NO_PACKETS = ByteBuffer.allocate(0);
    private static final Logger LOG = LoggerFactory.getLogger(EndedSession.class);

    /** Returns the session that has ended on {@code disk}, if any. This blocks. */
    static Optional<EndedSession> readFile(Disk disk) {
        try {
            return disk.exists(FILE_NAME)
                    ? ChecksummedFiles.read(disk, FILE_NAME, input -> read(disk, input))
                    : Optional.empty();
        } catch (UncheckedIOException e) {
            LOG.warn("cannot read {} in {}: {}", FILE_NAME, disk, e.getMessage());
            return Optional.empty();
        }
    }

    /** Records the end of the log, which must be durable. This blocks. */
    void writeFile() {
        ChecksummedFiles.write(disk, FILE_NAME, output -> {
            output.writeInt(FORMAT_VERSION);
            output.writeLong(format.day().clusterId());
            output.writeInt(format.day().dayCounter());
            output.writeInt(format.day().tradingDay());
            output.writeInt(format.partition());
            output.writeUTF(name);
            end.write(output);
            output.writeBoolean(mayBeRepeated);
            SessionNames.writeResumeLimits(output, resumeLimits);
        });
        disk.syncDirectory();
    }

    /** A day with the same date has the same session name, and so does not count. */
    boolean precedes(ItchBlocks next) {
        return format.partition() == next.partition()
                && format.day().precedes(next.day())
                && format.day().tradingDay() != next.day().tradingDay();
    }

    /** Returns whether every other name of this session's date is known to be void on the day of {@code current}. */
    boolean isLastOfItsDate(ItchBlocks current) {
        return !mayBeRepeated || format.day().dayCounter() + 1 == current.day().dayCounter();
    }

    boolean hasName(String requestedName) {
        return name.equals(requestedName)
                || TradeChannel.formatName(name).equals(requestedName)
                || resumeLimits.containsKey(requestedName);
    }

    boolean canResume(String requestedName, long requestedSequence) {
        return name.equals(requestedName) || requestedSequence <= resumeLimits.getOrDefault(requestedName, -1L);
    }

    /**
     * Returns null if {@code requestedSequence} is past the end. {@code worker} reads the file, and {@code onFailure}
     * runs on the event loop if that fails.
     */
    @Nullable
    PacketCursor tryOpenCursor(Worker worker, long requestedSequence, Consumer<RuntimeException> onFailure) {
        long sequence = requestedSequence == 0 ? end.nextSequence() : requestedSequence;
        return sequence > end.nextSequence() ? null : new Cursor(worker, sequence, onFailure);
    }

    private static EndedSession read(Disk disk, DataInput input) throws IOException {
        int version = input.readInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IOException("its format version is " + version + ", expected 1 to " + FORMAT_VERSION);
        }
        ClusterDay day = new ClusterDay(input.readLong(), input.readInt(), input.readInt());
        return new EndedSession(
                disk,
                new ItchBlocks(day, input.readInt()),
                input.readUTF(),
                ItchLog.Position.read(input),
                version > 1 && input.readBoolean(),
                version == 1 ? Map.of() : SessionNames.readResumeLimits(input));
    }

    private final class Cursor implements PacketCursor {
        private final Worker worker;
        private final long firstSequence;
        private final Consumer<RuntimeException> onFailure;
        private ItchFileReader.Chunk chunk;
        private ByteBuffer loadedPackets = NO_PACKETS;
        private boolean isLoading;
        private boolean hasFailed;

        // Only the worker uses these.
        private @Nullable ItchFile file;
        private @Nullable ItchFileReader fileReader;

        Cursor(Worker worker, long firstSequence, Consumer<RuntimeException> onFailure) {
            this.worker = worker;
            this.onFailure = onFailure;
            this.firstSequence = firstSequence;
            this.chunk = new ItchFileReader.Chunk(NO_PACKETS, 0, firstSequence);
        }

        @Override
        public long getFirstSequence() {
            return firstSequence;
        }

        @Override
        public ByteBuffer readBytes() {
            if (hasFailed) {
                throw new UnavailableException("this publisher cannot read the messages of session " + name);
            }
            if (!loadedPackets.hasRemaining() && hasBacklog()) {
                startLoading();
            }
            ByteBuffer packets = loadedPackets;
            loadedPackets = NO_PACKETS;
            return packets;
        }

        @Override
        public boolean hasBacklog() {
            return !isLoading && !isAtEndOfSession();
        }

        @Override
        public boolean isAtEndOfSession() {
            return chunk.nextSequence() == end.nextSequence() && !loadedPackets.hasRemaining();
        }

        @Override
        public void close() {
            worker.execute(() -> CloseHelper.quietClose(file), () -> {});
        }

        private void startLoading() {
            isLoading = true;
            ItchFileReader.Chunk previous = chunk;
            worker.submit(() -> loadChunk(previous), this::onChunkLoaded, this::onLoadFailure);
        }

        private void onLoadFailure(RuntimeException failure) {
            hasFailed = true;
            LOG.warn("cannot read the ITCH session {} in {}: {}", name, disk, failure.getMessage());
            onFailure.accept(failure);
        }

        private ItchFileReader.Chunk loadChunk(ItchFileReader.Chunk previous) {
            long blockIndex = previous.nextBlockIndex();
            if (fileReader == null) {
                file = ItchFile.openReadOnly(disk);
                fileReader = new ItchFileReader(file, format);
                blockIndex = fileReader.findBlock(firstSequence, end.blockCount());
            }
            return fileReader.readChunk(previous.nextSequence(), blockIndex, end.blockCount());
        }

        private void onChunkLoaded(ItchFileReader.Chunk loaded) {
            isLoading = false;
            chunk = loaded;
            loadedPackets = loaded.packets();
        }
    }
}
