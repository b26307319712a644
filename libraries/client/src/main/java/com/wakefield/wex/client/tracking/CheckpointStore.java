package com.wakefield.wex.client.tracking;

import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One account's checkpoint file. A checkpoint only shortens a replay, so a missing or damaged one is no error. */
final class CheckpointStore {
    private static final int VERSION = 1;

    /** {@code portfolio} results from the reports up to {@code streamPositions}. */
    record Checkpoint(int tradingDay, List<StreamPosition> streamPositions, Portfolio portfolio) {}

    private final Disk disk;
    private final String fileName;
    private final Worker worker;
    private boolean writing;

    CheckpointStore(EventLoop loop, Disk disk, String username) {
        this.disk = disk;
        this.fileName = username + ".checkpoint";
        this.worker = loop.createWorker("order-checkpoint");
    }

    Optional<Checkpoint> readCheckpoint() {
        return ChecksummedFiles.read(
                        disk,
                        fileName,
                        input -> input.readInt() == VERSION ? Optional.of(decode(input)) : Optional.<Checkpoint>empty())
                .flatMap(checkpoint -> checkpoint);
    }

    boolean isWriting() {
        return writing;
    }

    /** Copies {@code checkpoint}, and writes it in the background. */
    void writeCheckpoint(Checkpoint checkpoint) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            encode(checkpoint, new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        writing = true;
        worker.execute(() -> replaceFile(bytes.toByteArray()), () -> writing = false);
    }

    private void replaceFile(byte[] bytes) {
        String temporaryName = fileName + ".new";
        try {
            ChecksummedFiles.write(disk, temporaryName, output -> output.write(bytes));
            disk.rename(temporaryName, fileName);
        } catch (UncheckedIOException e) {
            System.getLogger(OrderTracker.class.getName())
                    .log(System.Logger.Level.WARNING, "a restart will replay more reports: " + e.getMessage());
        }
    }

    private static void encode(Checkpoint checkpoint, DataOutput output) throws IOException {
        output.writeInt(VERSION);
        output.writeInt(checkpoint.tradingDay);
        output.writeInt(checkpoint.streamPositions.size());
        for (StreamPosition position : checkpoint.streamPositions) {
            output.writeInt(position.session());
            output.writeInt(position.partition());
            output.writeLong(position.lastReportSequence());
            output.writeUTF(position.history());
        }
        checkpoint.portfolio.writeTo(output);
    }

    private static Checkpoint decode(DataInput input) throws IOException {
        int tradingDay = input.readInt();
        List<StreamPosition> positions = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            positions.add(new StreamPosition(
                    input.readInt(), input.readInt(), input.readLong(), tradingDay, input.readUTF()));
        }
        return new Checkpoint(tradingDay, positions, Portfolio.readFrom(input));
    }
}
