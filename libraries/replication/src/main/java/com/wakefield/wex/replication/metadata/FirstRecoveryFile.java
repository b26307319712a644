package com.wakefield.wex.replication.metadata;

import com.wakefield.wex.transport.disk.Disk;
import java.util.OptionalInt;

/** The recovery number from which a data directory's day starts. It tells two beginnings of one date apart. */
public final class FirstRecoveryFile {
    private static final String NAME = "first-recovery-number";

    /** Precedes the number. An absent or damaged file reads as zeros. */
    private static final long PRESENT = 1;

    private FirstRecoveryFile() {}

    public static OptionalInt readNumber(Disk disk) {
        long[] values = ValueFile.read(disk, NAME, 2);
        return values[0] == PRESENT ? OptionalInt.of((int) values[1]) : OptionalInt.empty();
    }

    public static void writeNumber(Disk disk, int number) {
        if (!readNumber(disk).equals(OptionalInt.of(number))) {
            try (ValueFile file = new ValueFile(disk, NAME)) {
                file.write(new long[] {PRESENT, number});
                file.sync();
            }
        }
    }
}
