package com.wakefield.wex.protocol.control;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.OperatorCancelInputEncoder;
import org.agrona.DirectBuffer;

/** An operator's cancel of one order, or of a member's orders. The fields that it does not use are 0. */
public record OperatorCancel(long memberId, long symbol, int session, long firstOrderId) {
    public static OperatorCancel forOrder(int session, long firstOrderId, long symbol) {
        return new OperatorCancel(0, symbol, session, firstOrderId);
    }

    /** {@code symbol} may be {@code Symbols.ALL}. */
    public static OperatorCancel forMember(long memberId, long symbol) {
        return new OperatorCancel(memberId, symbol, 0, 0);
    }

    public DirectBuffer encodeInput() {
        OperatorCancelInputEncoder encoder = new OperatorCancelInputEncoder();
        DirectBuffer input = Frame.allocate(encoder);
        encoder.memberId(memberId).symbol(symbol).session(session).firstOrderId(firstOrderId);
        return input;
    }
}
