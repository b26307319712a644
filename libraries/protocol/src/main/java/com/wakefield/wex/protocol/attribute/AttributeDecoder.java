package com.wakefield.wex.protocol.attribute;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A reusable view of {@link Attributes} in another's buffer. */
public final class AttributeDecoder extends Attributes {
    /** A member of an earlier version may send any bytes after a request's fields. */
    private static final int FIRST_PROTOCOL_VERSION = 4;

    public AttributeDecoder() {
        super(NONE.buffer, 0);
    }

    public AttributeDecoder wrap(DirectBuffer newBuffer, int newOffset, int newLength) {
        // Storing a reference costs a garbage collector's barrier, and most messages have no attributes.
        if (newLength != 0) {
            buffer = newBuffer;
        }
        offset = newLength == 0 ? 0 : newOffset;
        length = newLength;
        return this;
    }

    /** Wraps the payload of {@code message}, whose frame header must precede it, as after {@link Frame#decode}. */
    public AttributeDecoder wrap(MessageDecoderFlyweight message) {
        int frameOffset = message.offset() - Frame.HEADER_LENGTH;
        int endOffset = frameOffset + Frame.readLength(message.buffer(), frameOffset);
        return wrap(message.buffer(), message.limit(), endOffset - message.limit());
    }

    /** Wraps the attributes of a member's request, which are not validated. Only an enter has any. */
    public AttributeDecoder wrapRequest(OrderRequestDecoder message) {
        wrap(message);
        if (length != 0
                && (message.actingVersion() < FIRST_PROTOCOL_VERSION
                        || message.request().action() != Action.ENTER)) {
            length = 0;
        }
        return this;
    }

    /** Narrows this view to the attributes that the member has set. */
    public AttributeDecoder retainOrderAttributes() {
        length = findFirstFrom(Attribute.FIRST_EXCHANGE_TYPE) - offset;
        return this;
    }

    /** Narrows this view to the attributes that the exchange has added. */
    public AttributeDecoder retainExchangeAttributes() {
        int position = findFirstFrom(Attribute.FIRST_EXCHANGE_TYPE);
        return wrap(buffer, position, offset + length - position);
    }

    @Override
    public Attributes copy() {
        return isEmpty() ? NONE : new Attributes(toByteArray());
    }
}
