package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of a FixOrder, for reading and updating it in place. */
final class Order {
    private final FixOrderDecoder decoder = new FixOrderDecoder();
    private final FixOrderEncoder encoder = new FixOrderEncoder();
    private long address;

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

    /** Returns whether the order is in a book, or on its way there. */
    boolean isOpen() {
        return switch (decoder.status()) {
            case OrdStatusValues.PendingNew, OrdStatusValues.New, OrdStatusValues.PartiallyFilled -> true;
            default -> false;
        };
    }
}
