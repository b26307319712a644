package com.wakefield.wex.replication.storage;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.OutputEpochs;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.FormatVersions;
import com.wakefield.wex.replication.segment.JournalEpochs;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.io.DataInput;
import java.io.IOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot files of a replica, named after their journal positions. A file has the format version, the identity,
 * the journal index, the output position and epochs, the state machine's bytes, and a CRC-32C of all that. Every method
 * blocks on the disk.
 */
public final class SnapshotStore<S extends StateMachine> {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
    private static final int FORMAT_VERSION = 4;
    private static final int HISTORIES_VERSION = 3;
    private static final int OUTPUT_EPOCHS_VERSION = 4;
    private static final int VERSION_WITHOUT_IDENTITY = 1;
    private static final String FILE_PREFIX = "snapshot-";
    private static final Pattern FILE_NAME = Pattern.compile(FILE_PREFIX + "[0-9a-f]{16}\\.bin");
    private static final String TEMPORARY_FILE_NAME = "new-snapshot.tmp";

    /** The older snapshot is the fallback if the newer one is damaged. */
    private static final int RETAINED_COUNT = 2;

    private final Disk disk;
    private final @Nullable DataIdentity identity;
    private final Supplier<S> stateMachineFactory;

    /** What precedes the state machine's bytes. */
    public record Header(
            Optional<DataIdentity> identity,
            JournalIndex journalIndex,
            long outputPosition,
            OutputEpochs outputEpochs) {
        /** Returns the epochs of the output log up to the snapshot. */
        public JournalEpochs copyOutputEpochs() {
            return outputEpochs.toEpochs(outputPosition);
        }
    }

    /** Parses the state machine's bytes. */
    @FunctionalInterface
    public interface StateReader<T> {
        T readState(Header header, DataInput input) throws IOException;
    }

    /** Without {@code identity}, the store loads any snapshot and saves none. */
    SnapshotStore(Disk disk, @Nullable DataIdentity identity, Supplier<S> stateMachineFactory) {
        this.identity = identity;
        this.disk = disk;
        this.stateMachineFactory = stateMachineFactory;
    }

    public static String getFileName(long position) {
        return FILE_PREFIX + HexFormat.of().toHexDigits(position) + ".bin";
    }

    /** Returns the newest intact snapshot, or the empty state if there is none. */
    Snapshot<S> loadNewest() {
        for (String name : listNewestFirst(disk)) {
            Optional<Snapshot<S>> snapshot = load(name);
            if (identity != null
                    && snapshot.isPresent()
                    && snapshot.get().stateMachine().requiresJournalReplay()) {
                LOG.info("ignoring {} in {}: its layout lacks state that the journal has", name, disk);
                snapshot.get().stateMachine().close();
            } else if (snapshot.isPresent()) {
                return snapshot.get();
            }
        }
        return new Snapshot<>(new JournalIndex(), 0, OutputEpochs.INITIAL, stateMachineFactory.get());
    }

    /** Returns the snapshot in the file {@code name}, unless it is damaged. */
    public Optional<Snapshot<S>> load(String name) {
        Optional<Snapshot<S>> snapshot = ChecksummedFiles.read(disk, name, input -> {
            Header header = readHeader(name, input);
            if (identity != null && header.identity().isPresent()) {
                header.identity().get().requireEqualTo(identity, name + " in " + disk);
            }
            Snapshot<S> restored = new Snapshot<>(
                    header.journalIndex(), header.outputPosition(), header.outputEpochs(), stateMachineFactory.get());
            restored.stateMachine().readSnapshot(input);
            return restored;
        });
        if (snapshot.isEmpty()) {
            LOG.warn("ignoring {} in {}: it is unreadable or its checksum is wrong", name, disk);
        }
        return snapshot;
    }

    void save(Snapshot<S> snapshot) {
        ChecksummedFiles.write(disk, TEMPORARY_FILE_NAME, output -> {
            output.writeInt(FORMAT_VERSION);
            output.write(requireNonNull(identity).encode());
            snapshot.journalIndex().writeTo(output);
            output.writeLong(snapshot.outputPosition());
            snapshot.outputEpochs().writeTo(output);
            snapshot.stateMachine().writeSnapshot(output);
        });
        deleteDamaged(position -> true);
        publish(TEMPORARY_FILE_NAME, snapshot.journalIndex().getEndPosition());
        listNewestFirst(disk).stream().skip(RETAINED_COUNT).forEach(disk::delete);
    }

    /** Makes the synced file {@code name} the snapshot at {@code position}. */
    void publish(String name, long position) {
        disk.rename(name, getFileName(position));
        disk.syncDirectory();
    }

    /** Keeps a damaged snapshot whose position {@code filter} accepts from being retained instead of an intact one. */
    void deleteDamaged(LongPredicate filter) {
        for (String name : listNewestFirst(disk)) {
            if (filter.test(parsePosition(name)) && readHeader(disk, name).isEmpty()) {
                LOG.warn("deleting the damaged {} in {}", name, disk);
                disk.delete(name);
            }
        }
    }

    void deleteAll() {
        listNewestFirst(disk).forEach(disk::delete);
        disk.syncDirectory();
    }

    /** Returns the header of the file {@code name}, unless any part of the file is damaged. */
    public static Optional<Header> readHeader(Disk disk, String name) {
        return ChecksummedFiles.read(disk, name, input -> readHeader(name, input));
    }

    /** Reads the newest intact snapshot on {@code disk} that is at or before {@code limitPosition}. */
    public static <T> Optional<T> readNewest(Disk disk, long limitPosition, StateReader<T> reader) {
        return listNewestFirst(disk).stream()
                .filter(name -> parsePosition(name) <= limitPosition)
                .flatMap(name ->
                        ChecksummedFiles.read(disk, name, input -> reader.readState(readHeader(name, input), input))
                                .stream())
                .findFirst();
    }

    /** Returns the headers of the intact snapshots, newest first. */
    public static Stream<Header> readHeaders(Disk disk) {
        return listNewestFirst(disk).stream().flatMap(name -> readHeader(disk, name).stream());
    }

    /** Returns the epochs of the journal up to the newest intact snapshot. */
    public static JournalEpochs readEpochs(Disk disk) {
        return readHeaders(disk)
                .findFirst()
                .map(header -> header.journalIndex().copyEpochs())
                .orElse(JournalEpochs.UNKNOWN);
    }

    private static long parsePosition(String name) {
        return HexFormat.fromHexDigitsToLong(name, FILE_PREFIX.length(), name.lastIndexOf('.'));
    }

    private static Header readHeader(String name, DataInput input) throws IOException {
        int version = input.readInt();
        FormatVersions.check(name, version, VERSION_WITHOUT_IDENTITY, FORMAT_VERSION);
        if (version == VERSION_WITHOUT_IDENTITY) {
            return new Header(
                    Optional.empty(),
                    JournalIndex.readFrom(input, false, false),
                    input.readLong(),
                    OutputEpochs.INITIAL);
        }
        byte[] identity = new byte[DataIdentity.ENCODED_LENGTH];
        input.readFully(identity);
        return new Header(
                Optional.of(DataIdentity.decode(identity, 0)),
                JournalIndex.readFrom(input, true, version >= HISTORIES_VERSION),
                input.readLong(),
                version >= OUTPUT_EPOCHS_VERSION ? OutputEpochs.readFrom(input) : OutputEpochs.INITIAL);
    }

    public static List<String> listNewestFirst(Disk disk) {
        return disk.listFiles().stream()
                .filter(FILE_NAME.asMatchPredicate())
                .sorted(Comparator.reverseOrder())
                .toList();
    }
}
