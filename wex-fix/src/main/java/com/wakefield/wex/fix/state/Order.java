package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable view of a FixOrder and the flags that follow it, for reading and updating it in place. */
final class Order {
    static final int LENGTH = FixOrderDecoder.ENCODED_LENGTH + 1;

    private static final int FLAGS_OFFSET = FixOrderDecoder.ENCODED_LENGTH;

    /** Not set in an order that was entered under {@link FixFormat#V2}. */
    private static final int FLAGS_KNOWN = 0x80;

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

    void setFlags(int flags) {
        encoder.buffer().putByte(encoder.offset() + FLAGS_OFFSET, (byte) (flags | FLAGS_KNOWN));
    }

    /** Returns the bits of {@code flags} that may differ from the order's. */
    int getDifferingFlags(int flags) {
        int stored = decoder.buffer().getByte(decoder.offset() + FLAGS_OFFSET);
        return (stored & FLAGS_KNOWN) == 0 ? OrderFlags.ALL : (stored ^ flags) & OrderFlags.ALL;
    }

    /** Returns whether the order is in a book, or on its way there. */
    boolean isOpen() {
        return switch (decoder.status()) {
            case OrdStatusValues.PendingNew, OrdStatusValues.New, OrdStatusValues.PartiallyFilled -> true;
            default -> false;
        };
    }
}
