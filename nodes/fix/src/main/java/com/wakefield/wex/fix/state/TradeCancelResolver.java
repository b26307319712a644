package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixOrderDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageEncoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Combines a stored FixTradeCancelMessage with the fill that it refers to. */
final class TradeCancelResolver {
    private TradeCancelResolver() {}

    static long getFillIndex(Frame tradeCancel) {
        return tradeCancel.decode(new FixTradeCancelMessageDecoder()).fillIndex();
    }

    /**
     * Points {@code message}, a trade cancel in its slot, at a new slot with the resulting FixOrderMessage, and then
     * the fill and its {@code reinstatementCount}.
     */
    static void resolveMessage(Frame message, Frame fill) {
        FixTradeCancelMessageDecoder cancel = message.decode(new FixTradeCancelMessageDecoder());
        UnsafeBuffer slot =
                new UnsafeBuffer(new byte[MessageStore.FRAME_OFFSET + 2 * fill.getLength() + Integer.BYTES]);
        int countOffset = slot.capacity() - Integer.BYTES;
        slot.putInt(countOffset, cancel.reinstatementCount());
        slot.putLong(0, StoredMessageReader.getTimestampNs(message));
        for (int offset = MessageStore.FRAME_OFFSET; offset < countOffset; offset += fill.getLength()) {
            slot.putBytes(offset, fill.getBuffer(), fill.getOffset(), fill.getLength());
        }
        FixOrderMessageEncoder result = new FixOrderMessageEncoder()
                .wrap(slot, MessageStore.FRAME_OFFSET + Frame.HEADER_LENGTH)
                .subtype((byte) (cancel.reinstates() == 0 ? ExecTypeValues.TradeCancel : ExecTypeValues.Trade))
                .execSequence(cancel.execSequence())
                .symbolSequence(cancel.symbolSequence())
                .partition(cancel.partition())
                .transactNs(cancel.transactNs())
                .reason(cancel.reason())
                .queuedUs(0);
        if (cancel.order().status() != 0) {
            slot.putBytes(
                    result.order().offset(), cancel.buffer(), cancel.order().offset(), FixOrderDecoder.ENCODED_LENGTH);
        } else {
            boolean isFilled = cancel.order().filledQuantity()
                            >= fill.decode(new FixOrderMessageDecoder()).order().quantity()
                    && cancel.reinstates() != 0;
            result.order()
                    .filledQuantity(cancel.order().filledQuantity())
                    .filledNotional(cancel.order().filledNotional())
                    .leavesQuantity(0)
                    .status((byte) (isFilled ? OrdStatusValues.Filled : OrdStatusValues.Canceled));
        }
        message.wrap(slot, MessageStore.FRAME_OFFSET);
    }
}
