package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * A session's mark at each of its logins. Order IDs increase, so that mark separates the orders of earlier logins from
 * all others, and an order's record needs no login number.
 */
public final class LoginHistory {
    /** Both lists ascend. A mark applies to its own login number and to those down to the previous entry's. */
    private final IntArrayList loginNumbers = new IntArrayList();

    private final LongArrayList marks = new LongArrayList();

    void addLogin(int loginNumber, long mark) {
        int lastIndex = marks.size() - 1;
        if (lastIndex >= 0 && marks.getLong(lastIndex) == mark) {
            loginNumbers.setInt(lastIndex, loginNumber);
            return;
        }
        loginNumbers.addInt(loginNumber);
        marks.addLong(mark);
    }

    /** Bounds the history as rules without {@code hasFullLoginHistory} do. */
    void mergeOldestEntries() {
        if (marks.size() > MarketRules.LOGIN_HISTORY_SIZE) {
            // The two oldest entries merge with the lower mark, so that no later order is taken for an earlier one.
            loginNumbers.removeAt(0);
            marks.removeAt(1);
        }
    }

    /** Returns whether {@link #removeRedundantEntries} would remove more entries than it has to read orders. */
    boolean needsCompaction(int openOrderCount) {
        return marks.size() > MarketRules.LOGIN_HISTORY_SIZE + 2L * openOrderCount;
    }

    /** Removes each entry whose successor's mark covers the same of the open orders with {@code firstOrderIds}. */
    void removeRedundantEntries(long[] firstOrderIds) {
        BitSet retainedIndexes = new BitSet();
        retainedIndexes.set(marks.size() - 1);
        for (long firstOrderId : firstOrderIds) {
            int coveringIndex = findCeilingIndex(marks, firstOrderId);
            if (coveringIndex > 0) {
                retainedIndexes.set(coveringIndex - 1);
            }
        }
        int[] retainedLoginNumbers =
                retainedIndexes.stream().map(loginNumbers::getInt).toArray();
        long[] retainedMarks =
                retainedIndexes.stream().mapToLong(marks::getLong).toArray();
        clear();
        for (int index = 0; index < retainedMarks.length; index++) {
            addLogin(retainedLoginNumbers[index], retainedMarks[index]);
        }
    }

    /** Returns the mark at the first login from {@code loginNumber}, or {@code currentMark} if there was none. */
    long getMarkAtLogin(int loginNumber, long currentMark) {
        int index = findCeilingIndex(loginNumbers, loginNumber);
        return index == marks.size() ? currentMark : marks.getLong(index);
    }

    void clear() {
        loginNumbers.clear();
        marks.clear();
    }

    /** Writes the number of entries, and then the entries that {@link #read} reads. */
    public void write(DataOutput output) throws IOException {
        output.writeInt(marks.size());
        for (int index = 0; index < marks.size(); index++) {
            output.writeInt(loginNumbers.getInt(index));
            output.writeLong(marks.getLong(index));
        }
    }

    public void read(DataInput input, int entryCount) throws IOException {
        for (int remaining = entryCount; remaining > 0; remaining--) {
            addLogin(input.readInt(), input.readLong());
        }
    }

    private static <T extends Comparable<T>> int findCeilingIndex(List<T> values, T value) {
        int index = Collections.binarySearch(values, value);
        return index >= 0 ? index : -index - 1;
    }
}
