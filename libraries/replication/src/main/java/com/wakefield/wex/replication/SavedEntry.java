package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A journal entry that a consumer has seen as saved.
 *
 * @param epochChecksum of the first entry of its epoch, or {@link JournalIndex#UNKNOWN_CHECKSUM}
 */
public record SavedEntry(JournalEnd end, int epochChecksum) {
    public static final SavedEntry NONE = new SavedEntry(JournalEnd.EMPTY, JournalIndex.UNKNOWN_CHECKSUM);

    private static final Pattern TEXT =
            Pattern.compile("saved entry of epoch (\\d+) that ends at position (\\d+)(?: \\(epoch checksum (-?\\d+))?");

    /** Returns the entry that {@code text}, such as the cause of a halt, names in the form of {@link #toString}. */
    static Optional<SavedEntry> findInText(String text) {
        return TEXT.matcher(text)
                .results()
                .findFirst()
                .map(match -> new SavedEntry(
                        new JournalEnd(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))),
                        match.group(3) == null ? JournalIndex.UNKNOWN_CHECKSUM : Integer.parseInt(match.group(3))));
    }

    /** Returns whether {@code index} has this entry's epoch, and not only another of the same number. */
    boolean hasEpochIn(JournalIndex index) {
        return index.contains(new JournalEnd(end.lastEpoch(), 0))
                && index.matchesFirstChecksum(end.lastEpoch(), epochChecksum);
    }

    public int getRecoveryNumber() {
        return Recoveries.getRecoveryNumber(end.lastEpoch());
    }

    @Override
    public String toString() {
        return "the saved entry of epoch " + end.lastEpoch() + " that ends at position " + end.position()
                + " (epoch checksum " + epochChecksum + ")";
    }
}
