package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds GLIMPSE 5.0 snapshots without pausing the feeds. The event loop copies a few books at a time, and a worker
 * keeps the copied books current by applying the ITCH messages in between, so that all end at one sequence number.
 */
final class GlimpseSnapshots {
    /** A step ends with the book that reaches this count. Copying an order takes a dependent cache miss. */
    private static final int ORDERS_PER_STEP = 1_500;

    private static final long STEP_INTERVAL_NS = MILLISECONDS.toNanos(2);

    private final Clock clock;
    private final MatchingEngine engine;
    private final ItchLog log;
    private final Worker worker;
    private final Timer stepTimer;
    private final ItchEncoder encoder;
    private ByteBuffer packets = ByteBuffer.allocate(0);
    private @Nullable GlimpseSnapshot unfinishedSnapshot;
    private @Nullable PacketCursor logCursor;
    private int copiedBookCount;
    private int stepOrderCount;

    GlimpseSnapshots(EventLoop loop, String nodeName, MatchingEngine engine, ItchLog log) {
        this.clock = loop.getClock();
        this.engine = engine;
        this.log = log;
        this.worker = loop.createWorker(nodeName + "-glimpse");
        this.stepTimer = loop.createTimer(this::runStep);
        this.encoder = new ItchEncoder(engine.getBooks(), this::reserveBytes);
    }

    /** Returns a cursor that has no bytes until the snapshot is complete. Logins during one build share it. */
    PacketCursor openCursor() {
        if (unfinishedSnapshot == null) {
            unfinishedSnapshot = new GlimpseSnapshot(engine.getRestingOrderCount());
            logCursor = log.openCursor(log.getNextSequence());
            copiedBookCount = 0;
            stepTimer.schedule(0);
        }
        return unfinishedSnapshot.openCursor();
    }

    private void runStep() {
        GlimpseSnapshot snapshot = requireNonNull(unfinishedSnapshot);
        PacketCursor cursor = requireNonNull(logCursor);
        packets.clear();
        for (ByteBuffer bytes = cursor.readBytes(); bytes.hasRemaining(); bytes = cursor.readBytes()) {
            reserveBytes(bytes.remaining()).put(bytes);
        }
        int messagesLength = packets.position();
        int previousBookCount = copiedBookCount;
        copyNextBooks();
        boolean isLastStep = copiedBookCount == engine.getBooks().size();
        int ordersEndOffset = packets.position();
        if (isLastStep) {
            writeReferenceData();
        }
        long nextSequence = log.getNextSequence();
        // The next step waits for the worker, so the buffer has one user at a time.
        worker.execute(
                () -> {
                    snapshot.applyMessages(packets.slice(0, messagesLength), previousBookCount);
                    snapshot.applyMessages(
                            packets.slice(messagesLength, ordersEndOffset - messagesLength),
                            ItchEncoder.MAX_SYMBOL_COUNT);
                },
                () -> {
                    if (isLastStep) {
                        snapshot.finish(packets.flip().position(ordersEndOffset), nextSequence);
                        unfinishedSnapshot = null;
                    } else {
                        stepTimer.schedule(STEP_INTERVAL_NS);
                    }
                });
    }

    private void copyNextBooks() {
        encoder.setTimestamp(clock.getWallClockNs());
        stepOrderCount = 0;
        while (copiedBookCount < engine.getBooks().size() && stepOrderCount < ORDERS_PER_STEP) {
            OrderBook book = engine.getBooks().get(copiedBookCount++);
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                book.forEachOrder(side, (orderId, price, quantity) -> {
                    encoder.onOrderAdded(book.getListingIndex(), orderId, side, price, quantity);
                    stepOrderCount++;
                });
            }
        }
    }

    private void writeReferenceData() {
        encoder.writeStartOfDay();
        if (engine.getMarketStatus() == MarketStatus.CLOSED) {
            encoder.writeMarketHours(false);
        }
        engine.getBooks().forEach(encoder::writeListing);
    }

    private ByteBuffer reserveBytes(int length) {
        if (packets.remaining() < length) {
            packets = ByteBuffer.allocate(2 * (packets.position() + length)).put(packets.flip());
        }
        return packets;
    }
}
