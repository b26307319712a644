package com.wakefield.wex.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A text file that records why the replica set halted. While it exists, the replica refuses to start. */
public final class HaltMarker {
    public static final String FILE_NAME = "halted.txt";
    private static final int MAX_LENGTH = 4096;

    private HaltMarker() {}

    public static void write(Disk disk, String cause) {
        String temporaryName = FILE_NAME + ".tmp";
        disk.delete(temporaryName);
        try (DiskFile file = disk.open(temporaryName)) {
            file.write(UTF_8.encode(cause), 0);
            file.sync();
        }
        disk.rename(temporaryName, FILE_NAME);
        disk.syncDirectory();
    }

    /** Throws {@link ReplicaStoppedException} with the recorded cause if the marker exists. */
    public static void checkAbsent(Disk disk) {
        readCause(disk).ifPresent(cause -> {
            throw new ReplicaStoppedException(
                    "the replica set is halted (" + FILE_NAME + " in " + disk + "): " + cause);
        });
    }

    public static Optional<String> readCause(Disk disk) {
        return disk.openReadOnly(FILE_NAME).map(file -> {
            try (file) {
                ByteBuffer cause = ByteBuffer.allocate(MAX_LENGTH);
                file.read(cause, 0);
                return UTF_8.decode(cause.flip()).toString();
            }
        });
    }
}
