package com.wakefield.wex.gateway;

import com.wakefield.wex.config.ClusterDay;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.transport.BackgroundFailures;
import com.wakefield.wex.transport.ChecksummedFiles;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the logins that a partition has not saved yet, so that their grace periods survive a restart of every gateway.
 * It also stores the {@link HeldMarks}, and exists only while it has an entry. A gateway keeps running if its disk
 * fails.
 */
final class HeldLoginFile {
    static final String NAME = "held-logins";

    private static final Logger LOG = LoggerFactory.getLogger(HeldLoginFile.class);
    private static final String TEMPORARY_NAME = NAME + ".tmp";
    private static final int VERSION = 1;

    /** {@code frame} is a LoginInput or MarkInput that was submitted at the wall-clock time {@code timestampNs}. */
    record Entry(int partition, long timestampNs, UnsafeBuffer frame) {}

    private final Disk disk;
    private final ClusterDay day;
    private final Worker worker;
    private final Timer writeTimer;
    private final Set<Entry> entries = new LinkedHashSet<>();
    private final List<Runnable> nextWriteCallbacks = new ArrayList<>();
    private boolean isModified;
    private boolean isWriting;

    HeldLoginFile(EventLoop loop, Disk disk, ClusterDay day) {
        this.disk = disk;
        this.day = day;
        this.worker = loop.createWorker("held-logins");
        this.writeTimer = loop.createTimer(this::startWrite);
        try {
            if (disk.exists(NAME)) {
                ChecksummedFiles.read(disk, NAME, this::readEntries)
                        .ifPresentOrElse(entries::addAll, () -> LOG.error("ignoring the damaged {} in {}", NAME, disk));
            }
        } catch (UncheckedIOException e) {
            LOG.error("ignoring the unreadable {} in {}: {}", NAME, disk, e.toString());
        }
    }

    List<Entry> listEntries(int partition, int frameType) {
        return entries.stream()
                .filter(entry -> entry.partition() == partition
                        && new Frame().wrap(entry.frame(), 0).getType() == frameType)
                .toList();
    }

    void addEntry(Entry entry) {
        entries.add(entry);
        scheduleWrite();
    }

    void removeEntry(Entry entry) {
        entries.remove(entry);
        scheduleWrite();
    }

    /** Runs {@code callback} once the current entries are synced, or the write has failed. */
    void runAfterWrite(Runnable callback) {
        nextWriteCallbacks.add(callback);
        scheduleWrite();
    }

    private void scheduleWrite() {
        isModified = true;
        if (!isWriting) {
            writeTimer.schedule(0);
        }
    }

    private void startWrite() {
        List<Entry> snapshot = List.copyOf(entries);
        List<Runnable> callbacks = List.copyOf(nextWriteCallbacks);
        nextWriteCallbacks.clear();
        isModified = false;
        isWriting = true;
        worker.submit(() -> tryReplaceFile(snapshot), isWritten -> {
            isWriting = false;
            if (isModified || !isWritten) {
                writeTimer.schedule(isModified ? 0 : BackgroundFailures.RETRY_DELAY_NS);
            }
            callbacks.forEach(Runnable::run);
        });
    }

    private boolean tryReplaceFile(List<Entry> snapshot) {
        try {
            if (snapshot.isEmpty()) {
                disk.delete(NAME);
            } else {
                ChecksummedFiles.write(disk, TEMPORARY_NAME, output -> writeEntries(output, snapshot));
                disk.rename(TEMPORARY_NAME, NAME);
            }
            disk.syncDirectory();
            return true;
        } catch (UncheckedIOException e) {
            LOG.error("cannot write {} in {}; retrying: {}", NAME, disk, e.toString());
            return false;
        }
    }

    private void writeEntries(DataOutput output, List<Entry> snapshot) throws IOException {
        output.writeInt(VERSION);
        output.writeLong(day.clusterId());
        output.writeInt(day.dayCounter());
        output.writeInt(day.tradingDay());
        output.writeInt(snapshot.size());
        for (Entry entry : snapshot) {
            byte[] frame = new byte[entry.frame().capacity()];
            entry.frame().getBytes(0, frame);
            output.writeInt(entry.partition());
            output.writeLong(entry.timestampNs());
            output.writeInt(frame.length);
            output.write(frame);
        }
    }

    /** Returns no entry of another day or cluster, whose login numbers would fence those of this day. */
    private List<Entry> readEntries(DataInput input) throws IOException {
        int version = input.readInt();
        if (version != VERSION) {
            throw new IllegalStateException(
                    NAME + " in " + disk + " has format version " + version + ", expected " + VERSION);
        }
        List<Entry> storedEntries = new ArrayList<>();
        if (new ClusterDay(input.readLong(), input.readInt(), input.readInt()).equals(day)) {
            for (int remaining = input.readInt(); remaining > 0; remaining--) {
                int partition = input.readInt();
                long timestampNs = input.readLong();
                byte[] frame = new byte[input.readInt()];
                input.readFully(frame);
                storedEntries.add(new Entry(partition, timestampNs, new UnsafeBuffer(frame)));
            }
        }
        return storedEntries;
    }
}
