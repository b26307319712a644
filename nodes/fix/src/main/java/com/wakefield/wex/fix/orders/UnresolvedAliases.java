package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * The ClOrdIDs of cancels and replaces whose order had not been replayed yet. Each maps to the digest under which the
 * replay makes that order known. A session over its memory share adds them to {@code RefusedClOrdIds} instead.
 */
public final class UnresolvedAliases {
    private final LongTable targetDigestsByDigest;
    private boolean hasEntries;

    public UnresolvedAliases(Arena arena, long hashSeed) {
        targetDigestsByDigest = LongTable.createMap(arena, hashSeed);
    }

    /** Adds the ClOrdID at {@code offset}. */
    public void add(DirectBuffer buffer, int offset, long targetDigest) {
        targetDigestsByDigest.put(UsedClOrdIds.computeDigest(buffer, offset), targetDigest);
        hasEntries = true;
    }

    public void remove(DirectBuffer buffer, int offset) {
        if (findTargetDigest(buffer, offset) != 0) {
            targetDigestsByDigest.remove(UsedClOrdIds.computeDigest(buffer, offset));
        }
    }

    /** Returns 0 if the ClOrdID at {@code offset} is absent. */
    public long findTargetDigest(DirectBuffer buffer, int offset) {
        return hasEntries ? targetDigestsByDigest.get(UsedClOrdIds.computeDigest(buffer, offset)) : 0;
    }

    public void writeTo(DataOutput output) throws IOException {
        targetDigestsByDigest.writeTo(output);
        output.writeBoolean(hasEntries);
    }

    public void readFrom(DataInput input) throws IOException {
        targetDigestsByDigest.readFrom(input);
        hasEntries = input.readBoolean();
    }
}
