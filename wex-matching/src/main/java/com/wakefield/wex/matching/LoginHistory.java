package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * A session's mark at each of its logins. Order IDs increase, so that mark separates the orders of earlier logins from
 * all others, and an order's record needs no login number.
 */
final class LoginHistory {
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
        if (marks.size() > MarketRules.LOGIN_HISTORY_SIZE) {
            // The two oldest entries merge with the lower mark, so that no later order is taken for an earlier one.
            loginNumbers.removeAt(0);
            marks.removeAt(1);
        }
    }

    /** Returns the mark at the first login from {@code loginNumber}, or {@code currentMark} if there was none. */
    long getMarkAtLogin(int loginNumber, long currentMark) {
        long mark = currentMark;
        for (int index = marks.size() - 1; index >= 0 && loginNumbers.getInt(index) >= loginNumber; index--) {
            mark = marks.getLong(index);
        }
        return mark;
    }

    void clear() {
        loginNumbers.clear();
        marks.clear();
    }

    void write(DataOutput output) throws IOException {
        output.writeShort(marks.size());
        for (int index = 0; index < marks.size(); index++) {
            output.writeInt(loginNumbers.getInt(index));
            output.writeLong(marks.getLong(index));
        }
    }

    void read(DataInput input) throws IOException {
        for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
            addLogin(input.readInt(), input.readLong());
        }
    }
}
