package com.wakefield.wex.fix.orders;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a FixOrder, and of the flags and the reference to its attributes that follow it, for reading and
 * updating it in place.
 */
public final class Order {

    private static final int FLAGS_OFFSET = FixOrderDecoder.ENCODED_LENGTH;
    private static final int ATTRIBUTES_LENGTH_OFFSET = FLAGS_OFFSET + 1;
    private static final int ROUTE_NUMBER_OFFSET = ATTRIBUTES_LENGTH_OFFSET + 1;
    private static final int ATTRIBUTES_ADDRESS_OFFSET =
            BitUtil.align(ROUTE_NUMBER_OFFSET + Character.BYTES, Long.BYTES);

    static final int LENGTH = ATTRIBUTES_ADDRESS_OFFSET + Long.BYTES;

    /** {@link FixFormat#V3} takes the flags of such an order for unknown. */
    private static final int ENTERED_UNDER_V2 = 0x80;

    /** Before {@link FixFormat#V5}, the Account and OrderCapacity of an order were dropped. */
    private static final int HAS_KNOWN_ATTRIBUTES = 0x40;

    /** The tag is the member's to reuse: a replace may have another, and the order keeps its own. */
    private static final Attribute[] UNCHANGEABLE_ATTRIBUTES = {Attribute.ACCOUNT, Attribute.CAPACITY};

    private final FixOrderDecoder decoder = new FixOrderDecoder();
    private final FixOrderEncoder encoder = new FixOrderEncoder();
    private final AttributeDecoder attributes = new AttributeDecoder();
    private @Nullable Arena arena;
    private long address;

    /** Creates an order that is in no table. */
    public static Order createDetached() {
        Order order = new Order();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[LENGTH]);
        order.decoder.wrap(buffer, 0);
        order.encoder.wrap(buffer, 0);
        return order;
    }

    Order wrap(Arena newArena, long newAddress) {
        arena = newArena;
        address = newAddress;
        UnsafeBuffer buffer = newArena.getBuffer(address);
        decoder.wrap(buffer, Arena.getOffset(address));
        encoder.wrap(buffer, Arena.getOffset(address));
        return this;
    }

    long getAddress() {
        return address;
    }

    public FixOrderDecoder read() {
        return decoder;
    }

    public FixOrderEncoder update() {
        return encoder;
    }

    public void setFlags(int flags, FixFormat format) {
        int formatFlags = (format == FixFormat.V2 ? ENTERED_UNDER_V2 : 0)
                | (format.isBefore(FixFormat.V5) ? 0 : HAS_KNOWN_ATTRIBUTES);
        encoder.buffer().putByte(encoder.offset() + FLAGS_OFFSET, (byte) (flags | formatFlags));
    }

    public int getRouteNumber() {
        return decoder.buffer().getChar(decoder.offset() + ROUTE_NUMBER_OFFSET);
    }

    public void setRouteNumber(int routeNumber) {
        encoder.buffer().putChar(encoder.offset() + ROUTE_NUMBER_OFFSET, (char) routeNumber);
    }

    /** Returns a view that is valid until the next call. */
    public Attributes getAttributes() {
        int length = getAttributesLength();
        if (length == 0) {
            return Attributes.NONE;
        }
        long attributesAddress = getAttributesAddress();
        return attributes.wrap(
                requireNonNull(arena).getBuffer(attributesAddress), Arena.getOffset(attributesAddress), length);
    }

    /** Stores a copy of {@code source} for an order in a table that has no attributes yet. */
    public void setAttributes(Attributes source) {
        if (!source.isEmpty()) {
            long attributesAddress = requireNonNull(arena).allocate(BitUtil.align(source.getLength(), Long.BYTES));
            source.copyTo(arena.getBuffer(attributesAddress), Arena.getOffset(attributesAddress));
            encoder.buffer().putByte(encoder.offset() + ATTRIBUTES_LENGTH_OFFSET, (byte) source.getLength());
            encoder.buffer().putLong(encoder.offset() + ATTRIBUTES_ADDRESS_OFFSET, attributesAddress);
        }
    }

    void freeAttributes() {
        if (getAttributesLength() != 0) {
            requireNonNull(arena).free(getAttributesAddress(), BitUtil.align(getAttributesLength(), Long.BYTES));
        }
    }

    /** Returns an attribute that a replace cannot change, but that has another value in {@code stated}. */
    public @Nullable Attribute findChangedAttribute(Attributes stated, int statedQuantity, FixFormat format) {
        int displayQuantity = getAttributes().getDisplayQuantity();
        int statedDisplayQuantity = stated.getDisplayQuantity();
        boolean displaysAllShares = displayQuantity == Attributes.ABSENT
                || (displayQuantity >= statedQuantity && !format.isBefore(FixFormat.V6));
        if (statedDisplayQuantity != Attributes.ABSENT
                && statedDisplayQuantity != displayQuantity
                && (!displaysAllShares || statedDisplayQuantity < statedQuantity)) {
            return Attribute.DISPLAY_QUANTITY;
        }
        boolean isKnown = (decoder.buffer().getByte(decoder.offset() + FLAGS_OFFSET) & HAS_KNOWN_ATTRIBUTES) != 0;
        for (Attribute attribute : UNCHANGEABLE_ATTRIBUTES) {
            if (stated.findValueOffset(attribute) != Attributes.ABSENT
                    && (isKnown || getAttributes().findValueOffset(attribute) != Attributes.ABSENT)
                    && !stated.hasSameValue(attribute, getAttributes())) {
                return attribute;
            }
        }
        return null;
    }

    /** Returns the bits of {@code flags} that differ from the order's, by the rules of {@code format}. */
    public int getDifferingFlags(int flags, FixFormat format) {
        int stored = decoder.buffer().getByte(decoder.offset() + FLAGS_OFFSET);
        return !hasKnownTerms() || ((stored & ENTERED_UNDER_V2) != 0 && format == FixFormat.V3)
                ? OrderFlags.ALL
                : (stored ^ flags) & OrderFlags.ALL;
    }

    /** Returns false for an order of another session, or from before a loss of the journal. */
    public boolean hasClOrdId() {
        return decoder.clOrdId(0) != 0;
    }

    /** Returns whether the journal has the order's request, and so its flags, its TimeInForce and its exact Side. */
    public boolean hasKnownTerms() {
        return decoder.timeInForce() != 0;
    }

    /** Returns the partition of an accepted order. */
    public int getPartition() {
        return (int) (decoder.exchangeOrderId() % MarketRules.MAX_PARTITION_COUNT);
    }

    /** Returns whether the order is in a book, or on its way there. */
    public boolean isOpen() {
        return switch (decoder.status()) {
            case OrdStatusValues.PendingNew, OrdStatusValues.New, OrdStatusValues.PartiallyFilled -> true;
            default -> false;
        };
    }

    private int getAttributesLength() {
        return Byte.toUnsignedInt(decoder.buffer().getByte(decoder.offset() + ATTRIBUTES_LENGTH_OFFSET));
    }

    private long getAttributesAddress() {
        return decoder.buffer().getLong(decoder.offset() + ATTRIBUTES_ADDRESS_OFFSET);
    }
}
