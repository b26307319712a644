package com.wakefield.wex.replication;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.JournalIndex;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A journal entry that a consumer has seen as saved.
 *
 * @param historyIds of the histories up to that entry; the last is its own
 */
public record SavedEntry(JournalEnd end, List<Long> historyIds) {
    public static final SavedEntry NONE = new SavedEntry(JournalEnd.EMPTY, List.of());

    private static final Pattern TEXT =
            Pattern.compile("saved entry of epoch (\\d+) that ends at position (\\d+)(?: \\(histories ([0-9a-f ]*))?");
    private static final Pattern ID_TEXT = Pattern.compile("[0-9a-f]{16}");

    public SavedEntry {
        historyIds = HistoryIds.retainNewest(historyIds);
    }

    public SavedEntry(long epoch, long endPosition, List<Long> historyIds) {
        this(new JournalEnd(epoch, endPosition), historyIds);
    }

    /** Returns the entry of {@code index} that ends at {@code endPosition}. */
    public static SavedEntry findInJournal(JournalIndex index, long endPosition) {
        JournalEnd end = index.getEndAt(endPosition);
        return new SavedEntry(end, index.getHistoryChain().listIds(end.lastEpoch()));
    }

    /** Returns the entry that {@code text}, such as the cause of a halt, names in the form of {@link #toString}. */
    public static Optional<SavedEntry> findInText(String text) {
        return TEXT.matcher(text)
                .results()
                .findFirst()
                .map(match -> new SavedEntry(
                        Long.parseLong(match.group(1)),
                        Long.parseLong(match.group(2)),
                        ID_TEXT.matcher(Objects.toString(match.group(3), ""))
                                .results()
                                .map(id -> HexFormat.fromHexDigitsToLong(id.group()))
                                .toList()));
    }

    public long getHistoryId() {
        return historyIds.isEmpty() ? History.NO_ID : historyIds.get(historyIds.size() - 1);
    }

    /** Returns whether {@code index} has this entry's epoch, and not only one of that number in another history. */
    public boolean hasEpochIn(JournalIndex index) {
        return index.contains(new JournalEnd(end.lastEpoch(), 0))
                && index.getHistoryChain().getIdAt(end.lastEpoch()) == getHistoryId();
    }

    public boolean isInJournal(JournalIndex index) {
        return index.contains(end) && hasEpochIn(index);
    }

    public int getRecoveryNumber() {
        return Recoveries.getRecoveryNumber(end.lastEpoch());
    }

    @Override
    public String toString() {
        return "the saved entry of epoch " + end.lastEpoch() + " that ends at position " + end.position()
                + " (histories " + historyIds.stream().map(History::formatId).collect(joining(" ")) + ")";
    }
}
