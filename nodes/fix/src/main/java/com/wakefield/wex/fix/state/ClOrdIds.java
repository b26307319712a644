package com.wakefield.wex.fix.state;

import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import org.agrona.DirectBuffer;

/** Locates and copies the ClOrdID fields of inputs, orders and messages. */
final class ClOrdIds {
    private static final int LENGTH = FixOrderDecoder.clOrdIdLength();

    private ClOrdIds() {}

    static void copyId(FixRequestInputDecoder source, FixOrderEncoder order) {
        setClOrdId(order, source.buffer(), getOffset(source));
    }

    static void copyTargetId(FixRequestInputDecoder source, FixOrderEncoder order) {
        setClOrdId(order, source.buffer(), getTargetOffset(source));
    }

    static void copyIdToOrig(FixRequestInputDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), getOffset(source));
    }

    static void copyIdToOrig(FixOrderDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), source.offset() + FixOrderDecoder.clOrdIdEncodingOffset());
    }

    static void copyTargetIdToOrig(FixRequestInputDecoder source, FixOrderMessageEncoder message) {
        setOrigClOrdId(message, source.buffer(), getTargetOffset(source));
    }

    static int getOffset(FixRequestInputDecoder input) {
        return input.offset() + FixRequestInputDecoder.clOrdIdEncodingOffset();
    }

    static int getTargetOffset(FixRequestInputDecoder input) {
        return input.offset() + FixRequestInputDecoder.targetClOrdIdEncodingOffset();
    }

    static void setClOrdId(FixOrderEncoder order, DirectBuffer source, int offset) {
        order.buffer().putBytes(order.offset() + FixOrderEncoder.clOrdIdEncodingOffset(), source, offset, LENGTH);
    }

    private static void setOrigClOrdId(FixOrderMessageEncoder message, DirectBuffer source, int offset) {
        message.buffer()
                .putBytes(
                        message.offset() + FixOrderMessageEncoder.origClOrdIdEncodingOffset(), source, offset, LENGTH);
    }
}
