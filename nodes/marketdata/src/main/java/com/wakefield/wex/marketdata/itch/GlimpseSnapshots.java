package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Builds GLIMPSE 5.0 snapshots without pausing the feeds, and bounds their memory. The event loop scans a few thousand
 * orders per iteration, and a worker sorts them.
 */
final class GlimpseSnapshots {
    /** A reader has at least this long for its snapshot, and a shared snapshot is at most this old. */
    static final long MIN_LIFETIME_NS = SECONDS.toNanos(60);

    private static final int MAX_SNAPSHOT_COUNT = 2;
    private static final int ORDERS_PER_STEP = 4_096;

    private final EventLoop loop;
    private final MatchingEngine engine;
    private final ItchLog log;
    private final DayAnnouncer announcer;
    private final Worker worker;
    private final Timer stepTimer;

    /** From the oldest. Only the newest can be incomplete. */
    private final ArrayDeque<GlimpseSnapshot> snapshots = new ArrayDeque<>();

    private @Nullable GlimpseSnapshot recordingSnapshot;
    private int nextOrderIndex;
    private long lastCompletionNs;

    GlimpseSnapshots(EventLoop loop, String nodeName, MatchingEngine engine, ItchLog log, DayAnnouncer announcer) {
        this.loop = loop;
        this.engine = engine;
        this.log = log;
        this.announcer = announcer;
        this.worker = loop.createWorker(nodeName + "-glimpse");
        this.stepTimer = loop.createTimer(this::runStep);
    }

    /** Starts a snapshot, unless one is being built or there is no memory for another. Then it shares the newest. */
    PacketCursor openCursor() {
        snapshots.removeIf(GlimpseSnapshot::isFreed);
        if (snapshots.isEmpty() || snapshots.getLast().isComplete()) {
            if (snapshots.size() == MAX_SNAPSHOT_COUNT && loop.getNowNs() - lastCompletionNs >= MIN_LIFETIME_NS) {
                snapshots.removeFirst().free();
            }
            if (snapshots.size() < MAX_SNAPSHOT_COUNT) {
                startScan();
            }
        }
        return snapshots.getLast().openCursor();
    }

    /** Call this for each order that starts to rest. */
    void recordOrder(int listingIndex, long orderId, Side side, int price, int quantity) {
        if (recordingSnapshot != null) {
            recordingSnapshot.recordOrder(listingIndex, orderId, side, price, quantity);
        }
    }

    /** Call this when an order loses shares. {@code removedQuantity} may exceed those that it has. */
    void recordRemoval(long orderId, int removedQuantity) {
        if (recordingSnapshot != null) {
            recordingSnapshot.recordRemoval(orderId, removedQuantity);
        }
    }

    private void startScan() {
        recordingSnapshot = new GlimpseSnapshot(engine.getBooks());
        snapshots.add(recordingSnapshot);
        nextOrderIndex = 0;
        stepTimer.schedule(0);
    }

    private void runStep() {
        GlimpseSnapshot snapshot = requireNonNull(recordingSnapshot);
        nextOrderIndex = engine.scanOrders(nextOrderIndex, ORDERS_PER_STEP, snapshot::recordOrder);
        if (nextOrderIndex >= 0) {
            stepTimer.schedule(0);
            return;
        }
        recordingSnapshot = null;
        GlimpseSnapshot.Summary summary = createSummary();
        worker.execute(snapshot::sortRuns, () -> {
            lastCompletionNs = loop.getNowNs();
            snapshot.complete(summary);
        });
    }

    private GlimpseSnapshot.Summary createSummary() {
        ByteBuffer packets = ByteBuffer.allocate(
                ItchEncoder.getMaxSummaryLength(engine.getBooks().size()));
        ItchEncoder encoder = new ItchEncoder(engine.getBooks(), length -> packets);
        long timeOfDayNs =
                announcer.getState().utcOffsets().toTimeOfDayNs(loop.getClock().getWallClockNs());
        encoder.setTimeOfDayNs(timeOfDayNs);
        announcer.writeSummary(encoder);
        return new GlimpseSnapshot.Summary(packets.flip(), log.getNextSequence(), timeOfDayNs);
    }
}
