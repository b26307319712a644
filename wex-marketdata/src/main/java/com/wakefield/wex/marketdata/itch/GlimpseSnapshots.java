package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Clock;
import java.nio.ByteBuffer;
import java.util.List;

/** Builds GLIMPSE 5.0 snapshots of a matcher's resting orders. */
final class GlimpseSnapshots {
    /** Building pauses the live feeds, so a snapshot is reused until this many times its build time has passed. */
    private static final int REUSE_FACTOR = 200;

    private static final int READ_LENGTH = 64 * 1024;

    private final Clock clock;
    private final MatchingEngine engine;
    private ByteBuffer snapshot = ByteBuffer.allocate(0);
    private long reuseUntilNs;

    GlimpseSnapshots(Clock clock, MatchingEngine engine) {
        this.clock = clock;
        this.engine = engine;
    }

    /** Returns a recent snapshot. The matcher must be between inputs, and ITCH message {@code nextSequence} is next. */
    PacketCursor openCursor(long nextSequence) {
        long startNs = clock.getMonotonicNs();
        if (startNs >= reuseUntilNs) {
            snapshot = buildSnapshot(nextSequence);
            reuseUntilNs = startNs + REUSE_FACTOR * (clock.getMonotonicNs() - startNs);
        }
        return new Cursor(snapshot.duplicate());
    }

    private ByteBuffer buildSnapshot(long nextSequence) {
        ByteBuffer packets = ByteBuffer.allocate(
                ItchEncoder.getSnapshotLength(engine.getBooks().size(), engine.getRestingOrderCount()));
        ItchEncoder encoder = new ItchEncoder(length -> packets);
        encoder.setTimestamp(clock.getWallClockNs());
        encoder.writeStartOfDay();
        engine.getBooks().forEach(encoder::writeListing);
        for (OrderBook book : engine.getBooks()) {
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                book.forEachOrder(
                        side, (orderId, price, quantity) -> encoder.onOrderAdded(book, orderId, side, price, quantity));
            }
        }
        encoder.writeEndOfSnapshot(nextSequence);
        return packets.flip();
    }

    private record Cursor(ByteBuffer packets) implements PacketCursor {
        @Override
        public long getFirstSequence() {
            return 1;
        }

        @Override
        public ByteBuffer readBytes() {
            int startOffset = packets.position();
            while (packets.hasRemaining() && packets.position() - startOffset < READ_LENGTH) {
                packets.position(packets.position() + SoupPackets.getPacketLength(packets, packets.position()));
            }
            return packets.slice(startOffset, packets.position() - startOffset);
        }
    }
}
