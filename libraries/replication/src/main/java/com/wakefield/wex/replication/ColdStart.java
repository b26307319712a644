package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.transport.Disk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A cold election in which a replica has voted. Only such an election can resume a set without saved entries, so an
 * operator's recovery looks for a fork there.
 *
 * @param savedPosition the replica's {@link SavedEndRecord} before the election
 * @param timeNs since the Unix epoch
 */
public record ColdStart(long epoch, long savedPosition, long timeNs) {
    private static final String FILE_NAME = "cold-starts";
    private static final int VALUE_COUNT = 3;

    /** As many as fit a {@link ValueFile}. */
    private static final int MAX_COUNT = 21;

    /** Returns the last cold starts of the data directory {@code disk}, newest first. */
    static List<ColdStart> readAll(Disk disk) {
        long[] values = ValueFile.read(disk, FILE_NAME, MAX_COUNT * VALUE_COUNT);
        return IntStream.iterate(0, index -> index < values.length && values[index] > 0, index -> index + VALUE_COUNT)
                .mapToObj(index -> new ColdStart(values[index], values[index + 1], values[index + 2]))
                .toList();
    }

    /** Adds this cold start to those of {@code disk}. This blocks. */
    void store(Disk disk) {
        long[] values = Stream.concat(Stream.of(this), readAll(disk).stream())
                .limit(MAX_COUNT)
                .flatMapToLong(start -> LongStream.of(start.epoch, start.savedPosition, start.timeNs))
                .toArray();
        try (ValueFile file = new ValueFile(disk, FILE_NAME)) {
            file.write(values);
            file.sync();
        }
    }
}
