package com.wakefield.wex.protocol.auction;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.AuctionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.AuctionStepInputEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.HaltInputEncoder;
import com.wakefield.wex.protocol.codec.PreOpenInputEncoder;
import com.wakefield.wex.protocol.codec.TimerInputEncoder;
import org.agrona.DirectBuffer;

/** Encodes the journal inputs of auctions and halts. Each result is exactly one frame. */
public final class AuctionInputs {
    private AuctionInputs() {}

    public static DirectBuffer encodePreOpen() {
        return Frame.allocate(new PreOpenInputEncoder());
    }

    public static DirectBuffer encodeStep() {
        return Frame.allocate(new AuctionStepInputEncoder());
    }

    public static DirectBuffer encodeTimer(long timeNs) {
        TimerInputEncoder encoder = new TimerInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.timeNs(timeNs);
        return frame;
    }

    public static DirectBuffer encodeRules(AuctionRules rules) {
        AuctionRulesInputEncoder encoder = new AuctionRulesInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.collarBasisPoints(rules.collarBasisPoints()).extensionMs(rules.extensionMs());
        return frame;
    }

    /** Encodes a halt of {@code symbol}, or of the market for {@link Symbols#ALL}. */
    public static DirectBuffer encodeHalt(long symbol, HaltReason reason) {
        return encodeHaltInput(symbol, true, reason, 0);
    }

    /** Encodes a halt of the market that leaves an earlier halt, and a close in progress, as they are. */
    public static DirectBuffer encodePrecautionaryHalt() {
        HaltInputEncoder encoder = new HaltInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.symbol(Symbols.ALL).halted(BooleanType.TRUE).precautionary(BooleanType.TRUE);
        return frame;
    }

    /** Encodes the end of a halt, with a reopening auction after {@code auctionDelayMs} unless that is 0. */
    public static DirectBuffer encodeResumption(long symbol, int auctionDelayMs) {
        return encodeHaltInput(symbol, false, HaltReason.NONE, auctionDelayMs);
    }

    private static DirectBuffer encodeHaltInput(long symbol, boolean halted, HaltReason reason, int auctionDelayMs) {
        HaltInputEncoder encoder = new HaltInputEncoder();
        DirectBuffer frame = Frame.allocate(encoder);
        encoder.symbol(symbol)
                .halted(Booleans.encode(halted))
                .reason((short) reason.getCode())
                .auctionDelayMs(auctionDelayMs);
        return frame;
    }
}
