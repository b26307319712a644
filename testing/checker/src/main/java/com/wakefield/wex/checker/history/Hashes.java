package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.nio.ByteOrder;

/** The non-cryptographic 64-bit hash behind every digest. Its values are stored, so it is part of the file formats. */
public final class Hashes {
    private Hashes() {}

    /** Returns {@code hash} extended by {@code value}, using the SplitMix64 finalizer. */
    public static long combine(long hash, long value) {
        long mixed = (hash ^ value) + 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    /** Returns {@code hash} extended by {@code attributes}, or unchanged if there are none. */
    public static long combine(long hash, Attributes attributes) {
        long result = hash;
        for (int index = 0; index < attributes.getLength(); index++) {
            result = combine(result, attributes.getBuffer().getByte(attributes.getOffset() + index));
        }
        return result;
    }

    /** Hashes the fields that the application sets. The client library may add an order ID to a resent cancel. */
    public static long hashRequest(RequestDecoder request, Attributes attributes) {
        long hash = combine(combine(0, attributes), request.requestId());
        hash = combine(hash, request.action() == Action.CANCEL ? 0 : request.orderId());
        hash = combine(combine(hash, request.firstOrderId()), request.symbol());
        hash = combine(combine(hash, request.price()), request.quantity());
        hash = combine(combine(hash, request.actionRaw()), request.sideRaw());
        // The flags share a value with timeInForce, so that the stored digests of requests without flags stay valid.
        int options = request.timeInForceRaw() | (request.flags() << Byte.SIZE);
        return combine(combine(hash, request.orderTypeRaw()), options);
    }

    /** Hashes the fields of a request that a FIX gateway passes on. It replaces the IDs with its own. */
    public static long hashRequestTerms(RequestDecoder request, Attributes attributes) {
        long hash = combine(combine(combine(0, attributes), request.actionRaw()), request.symbol());
        hash = combine(combine(hash, request.price()), request.quantity());
        if (request.action() != Action.ENTER) {
            return hash;
        }
        return combine(combine(combine(hash, request.sideRaw()), request.orderTypeRaw()), request.timeInForceRaw());
    }

    /** Hashes the fixed fields of an event that its FIX ExecutionReport carries unchanged. */
    public static long hashEvent(ReportDecoder event) {
        long hash = combine(combine(0, event.reportSequence()), event.reportTypeRaw());
        hash = combine(combine(combine(hash, event.sideRaw()), event.reasonRaw()), event.liquidityRaw());
        hash = combine(combine(hash, event.exchangeOrderId()), event.matchId());
        hash = combine(combine(hash, event.symbol()), event.symbolSequence());
        // FIX amends the quantity of a replace that leaves nothing open to what has filled.
        boolean isClosingReplace = event.reportType() == ReportType.REPLACED && event.leavesQuantity() == 0;
        hash = combine(hash, isClosingReplace ? 0 : event.quantity());
        return combine(combine(hash, event.leavesQuantity()), event.price());
    }

    /** Hashes the fixed fields of {@code report}. */
    public static long hashReport(ReportDecoder report) {
        long hash = 0;
        for (int offset = 0; offset < ReportDecoder.BLOCK_LENGTH; offset += Long.BYTES) {
            hash = combine(hash, report.buffer().getLong(report.offset() + offset, ByteOrder.LITTLE_ENDIAN));
        }
        return hash;
    }
}
