package com.wakefield.wex.protocol.trade;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.TradeBreakInputDecoder;
import com.wakefield.wex.protocol.codec.TradeBreakInputEncoder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * All that a matcher needs to break a trade, since it keeps no history of trades. {@link TradeFinder} creates it.
 *
 * @param tradeNumber the trade's ordinal among those of its symbol, from 1, broken ones included
 * @param previous the symbol's last earlier trade that is not broken
 * @param breakCount how many trades the partition had broken when {@code previous} was chosen. With any other count,
 *     the input has no effect.
 * @param fills the frames of the trade's two reports, in hexadecimal
 */
public record TradeBreak(long tradeNumber, Trade previous, int breakCount, String fills) {
    /** A trade by its ordinal in its symbol. */
    public record Trade(long number, int price, int quantity) {
        public static final Trade NONE = new Trade(0, 0, 0);
    }

    public static TradeBreak decode(Frame frame) {
        TradeBreakInputDecoder input = frame.decode(new TradeBreakInputDecoder());
        byte[] payload = new byte[frame.getPayloadLength(input)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(input), payload);
        return new TradeBreak(
                input.tradeNumber(),
                new Trade(input.previousTradeNumber(), input.previousPrice(), input.previousQuantity()),
                input.breakCount(),
                HexFormat.of().formatHex(payload));
    }

    /** Returns the two fills in their original order, or throws a {@link ProtocolException}. */
    public List<ReportDecoder> decodeFills() {
        UnsafeBuffer buffer = new UnsafeBuffer(HexFormat.of().parseHex(fills));
        List<ReportDecoder> reports = new ArrayList<>();
        int offset = 0;
        while (offset + Reports.MIN_FRAME_LENGTH <= buffer.capacity()) {
            int length = Frame.readLength(buffer, offset);
            if (length < Reports.MIN_FRAME_LENGTH
                    || length > Math.min(Reports.MAX_FRAME_LENGTH, buffer.capacity() - offset)) {
                throw new ProtocolException("a trade break has a report of length " + length);
            }
            reports.add(new Frame().wrap(buffer, offset).decode(new ReportDecoder()));
            offset += length;
        }
        if (offset != buffer.capacity()
                || reports.size() != 2
                || reports.stream().anyMatch(fill -> fill.reportTypeRaw() != ReportType.FILLED.value())
                || reports.get(0).matchId() != reports.get(1).matchId()) {
            throw new ProtocolException("a trade break must have the two fills of one trade");
        }
        return reports;
    }

    /** Throws like {@link #decodeFills}, so that no journal gets an input that would stop its matchers. */
    public DirectBuffer encodeInput() {
        decodeFills();
        TradeBreakInputEncoder encoder = new TradeBreakInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder, HexFormat.of().parseHex(fills));
        encoder.tradeNumber(tradeNumber)
                .previousTradeNumber(previous.number())
                .previousPrice(previous.price())
                .previousQuantity(previous.quantity())
                .breakCount(breakCount);
        return frame;
    }
}
