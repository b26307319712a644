package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of a FixOrder and the flags that follow it, for reading and updating it in place. */
final class Order {
    static final int LENGTH = FixOrderDecoder.ENCODED_LENGTH + 1;

    private static final int FLAGS_OFFSET = FixOrderDecoder.ENCODED_LENGTH;

    /** {@link FixFormat#V3} takes the flags of such an order for unknown. */
    private static final int ENTERED_UNDER_V2 = 0x80;

    private final FixOrderDecoder decoder = new FixOrderDecoder();
    private final FixOrderEncoder encoder = new FixOrderEncoder();
    private long address;

    /** Creates an order that is in no table. */
    static Order createDetached() {
        Order order = new Order();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[LENGTH]);
        order.decoder.wrap(buffer, 0);
        order.encoder.wrap(buffer, 0);
        return order;
    }

    Order wrap(Arena arena, long newAddress) {
        address = newAddress;
        UnsafeBuffer buffer = arena.getBuffer(address);
        decoder.wrap(buffer, Arena.getOffset(address));
        encoder.wrap(buffer, Arena.getOffset(address));
        return this;
    }

    long getAddress() {
        return address;
    }

    FixOrderDecoder read() {
        return decoder;
    }

    FixOrderEncoder update() {
        return encoder;
    }

    void setFlags(int flags, FixFormat format) {
        encoder.buffer().putByte(encoder.offset() + FLAGS_OFFSET, (byte)
                (format == FixFormat.V2 ? flags | ENTERED_UNDER_V2 : flags));
    }

    /** Returns the bits of {@code flags} that differ from the order's, by the rules of {@code format}. */
    int getDifferingFlags(int flags, FixFormat format) {
        int stored = decoder.buffer().getByte(decoder.offset() + FLAGS_OFFSET);
        return !hasKnownTerms() || ((stored & ENTERED_UNDER_V2) != 0 && format == FixFormat.V3)
                ? OrderFlags.ALL
                : (stored ^ flags) & OrderFlags.ALL;
    }

    /** Returns false for an order of another session, or from before a loss of the journal. */
    boolean hasClOrdId() {
        return decoder.clOrdId(0) != 0;
    }

    /** Returns whether the journal has the order's request, and so its flags, its TimeInForce and its exact Side. */
    boolean hasKnownTerms() {
        return decoder.timeInForce() != 0;
    }

    /** Returns the partition of an accepted order. */
    int getPartition() {
        return (int) (decoder.exchangeOrderId() % MarketRules.MAX_PARTITION_COUNT);
    }

    /** Returns whether the order is in a book, or on its way there. */
    boolean isOpen() {
        return switch (decoder.status()) {
            case OrdStatusValues.PendingNew, OrdStatusValues.New, OrdStatusValues.PartiallyFilled -> true;
            default -> false;
        };
    }
}
