package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SecurityRequestResultValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;

/**
 * The fields of the answers to AF and x. Both are stored as a FixOrderMessage, which has the request's ID as
 * {@code origClOrdId} and one of this class's constants as {@code liquidity}. A SecurityList has the reference price as
 * the order's price, the collar as its quantity, the tick as {@code lastPrice} and the LULD tier as
 * {@code lastQuantity}.
 */
public final class ListFormatter {
    /** Further messages of the list follow. */
    public static final short INNER_MESSAGE = 1;

    public static final short LAST_MESSAGE = 2;

    private ListFormatter() {}

    static void addMassStatusFields(MessageWriter writer, FixOrderMessageDecoder stored) {
        addRequestId(writer, FIX44Tags.MassStatusReqID, stored);
        writer.addBoolean(FIX44Tags.LastRptRequested, stored.liquidity() == LAST_MESSAGE);
    }

    /** A message has one symbol, since an engine with the standard dictionary ends a group at a user-defined field. */
    static void addSecurityListBody(MessageWriter writer, FixOrderMessageDecoder stored) {
        addRequestId(writer, FIX44Tags.SecurityReqID, stored);
        writer.addInteger(FIX44Tags.SecurityResponseID, stored.execSequence());
        writer.addInteger(
                FIX44Tags.SecurityRequestResult,
                stored.reason() == 0
                        ? SecurityRequestResultValues.ValidRequest
                        : SecurityRequestResultValues.InvalidOrUnsupportedRequest);
        writer.addBoolean(FIX44Tags.LastFragment, stored.liquidity() == LAST_MESSAGE);
        if (stored.order().symbol() != 0) {
            writer.addInteger(FIX44Tags.NoRelatedSym, 1);
            writer.addSymbol(stored.order().symbol());
            writer.addPrice(WexTags.REFERENCE_PRICE, stored.order().price());
            writer.addPrice(WexTags.TICK_SIZE, stored.lastPrice());
            writer.addInteger(WexTags.COLLAR_BASIS_POINTS, stored.order().quantity());
            writer.addInteger(WexTags.LULD_TIER, stored.lastQuantity());
        }
    }

    private static void addRequestId(MessageWriter writer, int tag, FixOrderMessageDecoder stored) {
        writer.addPaddedText(
                tag,
                stored.buffer(),
                stored.offset() + FixOrderMessageDecoder.origClOrdIdEncodingOffset(),
                FixOrderMessageDecoder.origClOrdIdLength());
    }
}
