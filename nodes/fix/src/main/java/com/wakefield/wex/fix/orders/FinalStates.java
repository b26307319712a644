package com.wakefield.wex.fix.orders;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * How the orders ended that have left an {@link OrderTable}, by the keys of their ClOrdIDs. Each key has two bits in
 * its {@link InlineAlias} or in a word that consecutive keys share, and an order with fills also has a record.
 */
public final class FinalStates {
    private static final int ORDER_ID_OFFSET = 0;
    private static final int NOTIONAL_OFFSET = ORDER_ID_OFFSET + Long.BYTES;
    private static final int QUANTITIES_OFFSET = NOTIONAL_OFFSET + Long.BYTES;
    private static final int FIRST_ORDER_ID_OFFSET = QUANTITIES_OFFSET + Long.BYTES;
    private static final int RECORD_LENGTH = FIRST_ORDER_ID_OFFSET + Long.BYTES;

    /** The OrdStatus for each value of the two bits. An ID without an entry belongs to no accepted order. */
    private static final String STATUSES =
            "" + OrdStatusValues.Rejected + OrdStatusValues.Filled + OrdStatusValues.Canceled + OrdStatusValues.Expired;

    private static final int STATUS_BIT_COUNT = 2;
    private static final long INDEX_IN_WORD_MASK = Long.SIZE / STATUS_BIT_COUNT - 1;

    private static final BrokenShares NONE_BROKEN = new BrokenShares(0, 0);

    private final Arena arena;
    private final LongTable statusWords;
    private final LongTable fillRecordsByKey;

    /** By first order ID, what has been broken since an order left the table. */
    private final Map<Long, BrokenShares> brokenShares = new TreeMap<>();

    private record BrokenShares(int quantity, long notional) {}

    FinalStates(Arena arena, long hashSeed) {
        this.arena = arena;
        this.statusWords = LongTable.createMap(arena, hashSeed);
        this.fillRecordsByKey = LongTable.createMap(arena, hashSeed);
    }

    /** Returns the argument of {@link #add} for all keys of {@code order}. */
    long createFillRecord(FixOrderDecoder order) {
        if (order.filledQuantity() == 0) {
            return Arena.NULL;
        }
        long address = arena.allocate(RECORD_LENGTH);
        arena.putLong(address + ORDER_ID_OFFSET, order.firstExchangeOrderId());
        arena.putLong(address + NOTIONAL_OFFSET, order.filledNotional());
        arena.putLong(address + QUANTITIES_OFFSET, ((long) order.quantity() << Integer.SIZE) | order.filledQuantity());
        arena.putLong(address + FIRST_ORDER_ID_OFFSET, order.firstOrderId());
        return address;
    }

    void add(long key, byte status, long fillRecord) {
        long statusBits = STATUSES.indexOf(status);
        long inlineAddress = InlineAlias.findWord(arena, key);
        if (statusBits > 0 && inlineAddress != Arena.NULL) {
            InlineAlias.addStatusBits(arena, inlineAddress, statusBits);
        } else if (statusBits > 0) {
            long wordKey = key | INDEX_IN_WORD_MASK;
            statusWords.put(wordKey, statusWords.get(wordKey) | (statusBits << getShift(key)));
        }
        if (fillRecord != Arena.NULL) {
            fillRecordsByKey.put(key, fillRecord);
        }
    }

    public void addBrokenShares(long firstOrderId, int quantity, long notional) {
        BrokenShares earlier = brokenShares.getOrDefault(firstOrderId, NONE_BROKEN);
        brokenShares.put(firstOrderId, new BrokenShares(earlier.quantity() + quantity, earlier.notional() + notional));
    }

    /** Sets the status and the fills of {@code order} to those of the order with {@code key}. */
    public void copyTo(long key, FixOrderEncoder order) {
        long inlineAddress = InlineAlias.findWord(arena, key);
        int statusBits = inlineAddress == Arena.NULL
                ? (int) (statusWords.get(key | INDEX_IN_WORD_MASK) >>> getShift(key)) & (STATUSES.length() - 1)
                : InlineAlias.getStatusBits(arena, inlineAddress);
        if (statusBits > 0) {
            order.status((byte) STATUSES.charAt(statusBits));
        }
        long address = fillRecordsByKey.get(key);
        if (address != Arena.NULL) {
            long quantities = arena.getLong(address + QUANTITIES_OFFSET);
            BrokenShares broken =
                    brokenShares.getOrDefault(arena.getLong(address + FIRST_ORDER_ID_OFFSET), NONE_BROKEN);
            if (broken.quantity() > 0 && STATUSES.charAt(statusBits) == OrdStatusValues.Filled) {
                order.status((byte) OrdStatusValues.Canceled);
            }
            order.firstExchangeOrderId(arena.getLong(address + ORDER_ID_OFFSET))
                    .filledNotional(arena.getLong(address + NOTIONAL_OFFSET) - broken.notional())
                    .quantity((int) (quantities >> Integer.SIZE))
                    .filledQuantity((int) quantities - broken.quantity());
        }
    }

    void writeTo(DataOutput output) throws IOException {
        statusWords.writeTo(output);
        fillRecordsByKey.writeTo(output);
        output.writeInt(brokenShares.size());
        for (Map.Entry<Long, BrokenShares> entry : brokenShares.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().quantity());
            output.writeLong(entry.getValue().notional());
        }
    }

    void readFrom(DataInput input) throws IOException {
        statusWords.readFrom(input);
        fillRecordsByKey.readFrom(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addBrokenShares(input.readLong(), input.readInt(), input.readLong());
        }
    }

    private static int getShift(long key) {
        return (int) (key & INDEX_IN_WORD_MASK) * STATUS_BIT_COUNT;
    }
}
