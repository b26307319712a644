package com.wakefield.wex.config.csv;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** The keys of a file's rows with their line numbers, without an object per key; see {@link RowInterner}. */
final class UniqueKeys {
    static final long ABSENT = -1;

    private final StringBuilder text = new StringBuilder();
    private final IntArrayList endOffsets = new IntArrayList();
    private final LongArrayList lineNumbers = new LongArrayList();

    /** The upper half of a hash counts the earlier keys with the same {@link String#hashCode}. */
    private final Long2LongHashMap indexesByHash = new Long2LongHashMap(ABSENT);

    /** Returns the line number that {@code key} already has, or adds it and returns {@link #ABSENT}. */
    long putIfAbsent(String key, long lineNumber) {
        long hash = Integer.toUnsignedLong(key.hashCode());
        for (; indexesByHash.containsKey(hash); hash += 1L << Integer.SIZE) {
            int index = (int) indexesByHash.get(hash);
            if (key.equals(text.substring(index == 0 ? 0 : endOffsets.getInt(index - 1), endOffsets.getInt(index)))) {
                return lineNumbers.getLong(index);
            }
        }
        indexesByHash.put(hash, lineNumbers.size());
        endOffsets.addInt(text.append(key).length());
        lineNumbers.addLong(lineNumber);
        return ABSENT;
    }
}
