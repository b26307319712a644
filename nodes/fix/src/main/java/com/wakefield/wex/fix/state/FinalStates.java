package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * How the orders ended that have left an {@link OrderTable}, by the keys of their ClOrdIDs. Each key has two bits in a
 * word that consecutive keys share, and an order with fills also has a record.
 */
final class FinalStates {
    private static final int ORDER_ID_OFFSET = 0;
    private static final int NOTIONAL_OFFSET = ORDER_ID_OFFSET + Long.BYTES;
    private static final int QUANTITIES_OFFSET = NOTIONAL_OFFSET + Long.BYTES;
    private static final int RECORD_LENGTH = QUANTITIES_OFFSET + Long.BYTES;

    /** The OrdStatus for each value of the two bits. An ID without an entry belongs to no accepted order. */
    private static final String STATUSES =
            "" + OrdStatusValues.Rejected + OrdStatusValues.Filled + OrdStatusValues.Canceled + OrdStatusValues.Expired;

    private static final int STATUS_BIT_COUNT = 2;
    private static final long INDEX_IN_WORD_MASK = Long.SIZE / STATUS_BIT_COUNT - 1;

    private final Arena arena;
    private final LongTable statusWords;
    private final LongTable fillRecordsByKey;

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
        return address;
    }

    void add(long key, byte status, long fillRecord) {
        long statusBits = STATUSES.indexOf(status);
        if (statusBits > 0) {
            long wordKey = key | INDEX_IN_WORD_MASK;
            statusWords.put(wordKey, statusWords.get(wordKey) | (statusBits << getShift(key)));
        }
        if (fillRecord != Arena.NULL) {
            fillRecordsByKey.put(key, fillRecord);
        }
    }

    /** Sets the status and the fills of {@code order} to those of the order with {@code key}. */
    void copyTo(long key, FixOrderEncoder order) {
        int statusBits = (int) (statusWords.get(key | INDEX_IN_WORD_MASK) >>> getShift(key)) & (STATUSES.length() - 1);
        if (statusBits > 0) {
            order.status((byte) STATUSES.charAt(statusBits));
        }
        long address = fillRecordsByKey.get(key);
        if (address != Arena.NULL) {
            long quantities = arena.getLong(address + QUANTITIES_OFFSET);
            order.firstExchangeOrderId(arena.getLong(address + ORDER_ID_OFFSET))
                    .filledNotional(arena.getLong(address + NOTIONAL_OFFSET))
                    .quantity((int) (quantities >> Integer.SIZE))
                    .filledQuantity((int) quantities);
        }
    }

    void writeTo(DataOutput output) throws IOException {
        statusWords.writeTo(output);
        fillRecordsByKey.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        statusWords.readFrom(input);
        fillRecordsByKey.readFrom(input);
    }

    private static int getShift(long key) {
        return (int) (key & INDEX_IN_WORD_MASK) * STATUS_BIT_COUNT;
    }
}
