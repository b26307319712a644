package com.wakefield.wex.replication.storage;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The last recovery of a day after which a set has served.
 *
 * @param number 0 if there is none
 * @param keptEntries the last entry of each epoch before that recovery, newest first, as far as they are known
 */
public record LastRecovery(int number, List<SavedEntry> keptEntries) {
    public static final LastRecovery NONE = new LastRecovery(0, List.of());

    /** As many as fit a start record. Further epochs are omitted, except the day's first. */
    private static final int MAX_EPOCH_COUNT = 19;

    private static final int VALUES_PER_EPOCH = 3;
    public static final int MAX_VALUE_COUNT = MAX_EPOCH_COUNT * VALUES_PER_EPOCH;

    /** Describes recovery {@code number} from {@code index}, which is a prefix of the journal that has it. */
    public static LastRecovery findInJournal(int number, JournalIndex index) {
        List<SavedEntry> entries = new ArrayList<>();
        for (JournalEnd end = index.getEndOfEpoch(Recoveries.moveCounter(0, number) - 1);
                end.lastEpoch() > 0;
                end = index.getEndOfEpoch(end.lastEpoch() - 1)) {
            if (entries.size() == MAX_EPOCH_COUNT) {
                entries.remove(MAX_EPOCH_COUNT - 1);
            }
            entries.add(SavedEntry.findInJournal(index, end.position()));
        }
        return new LastRecovery(number, entries);
    }

    /** Reads the result of {@link #encodeEntries}, followed by zeros, from {@code values} at {@code startIndex}. */
    public static LastRecovery decodeEntries(int number, long[] values, int startIndex) {
        List<SavedEntry> entries = new ArrayList<>();
        for (int index = startIndex; index < values.length && values[index] > 0; index += VALUES_PER_EPOCH) {
            long historyId = values[index + 2];
            entries.add(new SavedEntry(
                    values[index], values[index + 1], historyId < History.MIN_ID ? List.of() : List.of(historyId)));
        }
        return new LastRecovery(number, entries);
    }

    /** Returns the later of two recoveries, or of two descriptions of one, the one that reaches further. */
    public static LastRecovery selectLater(LastRecovery first, LastRecovery second) {
        return first.number > second.number
                        || (first.number == second.number && first.getEndPosition() > second.getEndPosition())
                ? first
                : second;
    }

    public LongStream encodeEntries() {
        return keptEntries.stream()
                .flatMapToLong(entry ->
                        LongStream.of(entry.end().lastEpoch(), entry.end().position(), entry.getHistoryId()));
    }

    /** Returns the end of the entries of {@code index} that this recovery is known to have kept. */
    public long findKeptPosition(JournalIndex index) {
        return keptEntries.stream()
                .filter(entry -> entry.hasEpochIn(index))
                .map(SavedEntry::end)
                .mapToLong(end -> Math.min(
                        end.position(), index.getEndOfEpoch(end.lastEpoch()).position()))
                .max()
                .orElse(0);
    }

    private long getEndPosition() {
        return keptEntries.isEmpty() ? 0 : keptEntries.get(0).end().position();
    }
}
