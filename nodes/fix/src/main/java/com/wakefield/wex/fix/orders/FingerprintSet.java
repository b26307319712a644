package com.wakefield.wex.fix.orders;

import static java.nio.ByteOrder.BIG_ENDIAN;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * The ClOrdIDs that a session has used under {@code FixFormat.V2}, as 64-bit fingerprints. Equal IDs have equal
 * fingerprints, so no repeat is ever missed. A collision can only refuse a new ID.
 *
 * <p>Most members end their IDs with a counter. The fingerprints of 64 consecutive counter values form a <i>group</i>
 * that differs only in the low six bits, and a group that is being filled is stored as one bitmap.
 */
public final class FingerprintSet {
    private static final int GROUP_MASK = Long.SIZE - 1;
    /** Enough for a member that alternates between a few dozen prefixes. */
    private static final int RECENT_GROUP_COUNT = 64;

    private final LongTable fingerprints;
    private final LongTable bitmapsByGroup;
    // Chooses between the two tables and so never affects a result. A snapshot can leave it out.
    private final long[] recentGroups = new long[RECENT_GROUP_COUNT];
    private int size;

    FingerprintSet(Arena arena, long hashSeed) {
        fingerprints = LongTable.createSet(arena, hashSeed);
        bitmapsByGroup = LongTable.createMap(arena, hashSeed);
    }

    /** Returns the non-zero fingerprint of the NUL-padded ClOrdID at {@code offset}. */
    public static long computeFingerprint(DirectBuffer buffer, int offset) {
        int length = ClOrdIds.measureLength(buffer, offset);
        int prefixLength = ClOrdIds.measurePrefixLength(buffer, offset, length);
        int counter = ClOrdIds.parseCounter(buffer, offset, prefixLength, length);
        long hash = LongTable.mixBits(((long) (counter / Long.SIZE) << Byte.SIZE) + length);
        for (int index = 0; index < prefixLength; index += Long.BYTES) {
            // The last word of the field overlaps the previous one.
            int wordIndex = Math.min(index, FixOrderDecoder.clOrdIdLength() - Long.BYTES);
            long word = buffer.getLong(offset + wordIndex, BIG_ENDIAN) << ((index - wordIndex) * Byte.SIZE);
            hash = LongTable.mixBits(hash ^ (word >>> (Math.max(0, index + Long.BYTES - prefixLength) * Byte.SIZE)));
        }
        long fingerprint = (hash & ~GROUP_MASK) | ((hash + counter) & GROUP_MASK);
        return fingerprint == 0 ? 1 : fingerprint;
    }

    int size() {
        return size;
    }

    boolean contains(long fingerprint) {
        return (bitmapsByGroup.get(fingerprint | GROUP_MASK) & getBit(fingerprint)) != 0
                || fingerprints.contains(fingerprint);
    }

    /** Adds a fingerprint that the set does not contain. */
    void add(long fingerprint) {
        long group = fingerprint | GROUP_MASK;
        int recentIndex = Math.floorMod(group >>> Integer.SIZE, RECENT_GROUP_COUNT);
        if (recentGroups[recentIndex] == group) {
            bitmapsByGroup.put(group, bitmapsByGroup.get(group) | getBit(fingerprint));
        } else {
            recentGroups[recentIndex] = group;
            fingerprints.add(fingerprint);
        }
        size++;
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(size);
        fingerprints.writeTo(output);
        bitmapsByGroup.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        size = input.readInt();
        fingerprints.readFrom(input);
        bitmapsByGroup.readFrom(input);
    }

    private static long getBit(long fingerprint) {
        return 1L << (fingerprint & GROUP_MASK);
    }
}
