package com.wakefield.wex.replication.metadata;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.transport.disk.Disk;

/**
 * The time of the last of the {@link LostHistories} of which the writer of some files knew. It tells a lost cluster's
 * later days from its successor's, which can have the same identities. A missing file counts as 0.
 */
public record ForkTimeFile(Disk disk, String name) {
    public static final String NAME = "fork-time";

    /** The file of the data directory on {@code disk}. */
    public ForkTimeFile(Disk disk) {
        this(disk, NAME);
    }

    /** Returns whether the writer began {@code day} without knowing that an earlier day had been forked. */
    public boolean isOfLostDay(ClusterDay day, LostHistories lostHistories) {
        return readTimeMs() < lostHistories.findLastTimeMsBefore(day) && !ValueFile.isDamaged(disk, name);
    }

    /**
     * Returns whether the writer continued a fork that a later one has undone, as the restore of a newer backup does.
     */
    public boolean isOfUndoneFork(LostHistories lostHistories) {
        long timeMs = readTimeMs();
        return timeMs > 0
                && timeMs < lostHistories.findLastTimeMs()
                && lostHistories.rows().stream().noneMatch(row -> row.timeMs() == timeMs);
    }

    /** Call this before any file of a day is written, and after those of a lost day are gone. */
    public void writeTime(LostHistories lostHistories) {
        long timeMs = lostHistories.findLastTimeMs();
        if (readTimeMs() < timeMs) {
            try (ValueFile file = new ValueFile(disk, name)) {
                file.write(timeMs);
                file.sync();
            }
        }
    }

    private long readTimeMs() {
        return ValueFile.read(disk, name, 1)[0];
    }
}
