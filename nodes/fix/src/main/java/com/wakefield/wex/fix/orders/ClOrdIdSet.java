package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An exact set of ClOrdIDs. Most members end their IDs with a counter, so the IDs that differ only in 64 consecutive
 * counter values share one <i>group</i> record:
 *
 * <pre>
 * offset  size  field
 *      0     8  one bit for each ID of the group that is in the set
 *      8     8  an {@link InlineAlias}
 *     16     1  length of the IDs
 *     17     1  length of their prefix, which precedes the counter
 *     18     4  counter divided by 64
 *     22     n  prefix, padded with zeros to a multiple of 8 bytes
 * </pre>
 *
 * <p>The other methods act on the ID of the last {@link #select}.
 */
public final class ClOrdIdSet {
    /** No ID has this key. */
    public static final long NO_KEY = 0;

    /** The highest set bit of each key. No other alias of an order has it as its highest. */
    static final long KEY_FLAG = 1L << 62;

    private static final int INLINE_ALIAS_OFFSET = Long.BYTES;
    private static final int NAME_OFFSET = 2 * Long.BYTES;
    private static final int PREFIX_OFFSET_IN_NAME = 2 + Integer.BYTES;

    private final Arena arena;
    private final long hashSeed;
    /** A group whose hash is taken has the next free odd number as its key. */
    private final LongTable addressesByHash;

    // The selected ID: its group's record without the bitmap, and where that is or belongs.
    private final UnsafeBuffer name =
            new UnsafeBuffer(new byte[PREFIX_OFFSET_IN_NAME + FixOrderDecoder.clOrdIdLength() + Long.BYTES]);
    private int nameLength;
    private int bitIndex;
    private long groupHash;
    private long groupAddress;
    private int size;

    ClOrdIdSet(Arena arena, long hashSeed) {
        this.arena = arena;
        this.hashSeed = hashSeed;
        this.addressesByHash = LongTable.createMap(arena, hashSeed);
    }

    /** Returns {@link Arena#NULL} unless {@code key} is a result of {@link #createKey}. */
    static long findInlineAliasAddress(long key) {
        return key < KEY_FLAG ? Arena.NULL : (key - KEY_FLAG) / Long.SIZE + INLINE_ALIAS_OFFSET;
    }

    int size() {
        return size;
    }

    /** Looks up the NUL-padded ClOrdID at {@code offset}. */
    void select(DirectBuffer buffer, int offset) {
        encodeName(buffer, offset);
        long hash = hashSeed;
        for (int wordOffset = 0; wordOffset < nameLength; wordOffset += Long.BYTES) {
            hash = LongTable.mixBits(hash ^ name.getLong(wordOffset));
        }
        groupHash = hash | 1;
        groupAddress = addressesByHash.get(groupHash);
        while (groupAddress != Arena.NULL && !hasSelectedName(groupAddress)) {
            groupHash += 2;
            groupAddress = addressesByHash.get(groupHash);
        }
    }

    boolean containsSelected() {
        return groupAddress != Arena.NULL && (arena.getLong(groupAddress) & (1L << bitIndex)) != 0;
    }

    /** Adds the selected ID, which the set must not contain. */
    void addSelected() {
        createKey();
        arena.putLong(groupAddress, arena.getLong(groupAddress) | (1L << bitIndex));
        size++;
    }

    /** Returns a number that stands for the selected ID alone, or {@link #NO_KEY} if it has none yet. */
    long findKey() {
        return groupAddress == Arena.NULL ? NO_KEY : KEY_FLAG + groupAddress * Long.SIZE + bitIndex;
    }

    /** Like {@link #findKey}, but assigns a key if necessary. That does not add the ID. */
    long createKey() {
        if (groupAddress == Arena.NULL) {
            groupAddress = arena.allocate(NAME_OFFSET + nameLength);
            arena.getBuffer(groupAddress).putBytes(Arena.getOffset(groupAddress) + NAME_OFFSET, name, 0, nameLength);
            addressesByHash.put(groupHash, groupAddress);
        }
        return findKey();
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(size);
        addressesByHash.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        size = input.readInt();
        addressesByHash.readFrom(input);
    }

    private void encodeName(DirectBuffer buffer, int offset) {
        int length = ClOrdIds.measureLength(buffer, offset);
        int prefixLength = ClOrdIds.measurePrefixLength(buffer, offset, length);
        int counter = ClOrdIds.parseCounter(buffer, offset, prefixLength, length);
        Arrays.fill(name.byteArray(), (byte) 0);
        name.putByte(0, (byte) length);
        name.putByte(1, (byte) prefixLength);
        name.putInt(2, counter / Long.SIZE);
        buffer.getBytes(offset, name.byteArray(), PREFIX_OFFSET_IN_NAME, prefixLength);
        nameLength = (PREFIX_OFFSET_IN_NAME + prefixLength + Long.BYTES - 1) & -Long.BYTES;
        bitIndex = counter % Long.SIZE;
    }

    /** The first word holds the lengths, so this reads nothing past a shorter record. */
    private boolean hasSelectedName(long address) {
        for (int wordOffset = 0; wordOffset < nameLength; wordOffset += Long.BYTES) {
            if (arena.getLong(address + NAME_OFFSET + wordOffset) != name.getLong(wordOffset)) {
                return false;
            }
        }
        return true;
    }
}
