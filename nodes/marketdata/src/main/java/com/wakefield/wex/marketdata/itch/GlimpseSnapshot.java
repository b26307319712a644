package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.codec.Side;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One GLIMPSE snapshot, as {@link OrderRun}s that record a scan of the resting orders and every change during it. Each
 * run is sorted by order ID, and a cursor merges them and applies each order's changes. It therefore sends the orders
 * as they were at the end of the scan, and in time priority, because IDs increase.
 */
final class GlimpseSnapshot {
    /** Bounds the work of one read. */
    private static final int RECORDS_PER_READ = 1_500;

    private static final int ADD_PACKET_LENGTH = SoupPackets.HEADER_LENGTH + ItchEncoder.ADD_LENGTH;

    private final List<OrderBook> books;
    private final List<OrderRun> runs = new ArrayList<>();
    private @Nullable Summary summary;
    private int cursorCount;
    private boolean isFreed;

    /**
     * The state of the feed at the end of the scan.
     *
     * @param referencePackets precede the orders
     */
    record Summary(ByteBuffer referencePackets, long nextSequence, long timeOfDayNs) {}

    /** {@code books} is a live view of the matcher's books. */
    GlimpseSnapshot(List<OrderBook> books) {
        this.books = books;
    }

    void recordOrder(int listingIndex, long orderId, Side side, int price, int quantity) {
        getOpenRun().appendOrder(listingIndex, orderId, side, price, quantity);
    }

    /** Has no effect on an order that the scan has yet to reach. */
    void recordRemoval(long orderId, int removedQuantity) {
        getOpenRun().appendRemoval(orderId, removedQuantity);
    }

    /** Call this on a worker, after the last record. */
    void sortRuns() {
        runs.forEach(OrderRun::sortByOrderId);
    }

    /** Releases the sorted runs to the cursors. */
    void complete(Summary newSummary) {
        summary = newSummary;
        freeIfUnused();
    }

    boolean isComplete() {
        return summary != null;
    }

    boolean isFreed() {
        return isFreed;
    }

    /** Frees the memory of a complete snapshot. The cursors that have not read all of it then fail. */
    void free() {
        isFreed = true;
        runs.forEach(OrderRun::free);
        runs.clear();
    }

    /** Returns a cursor that has no bytes until the snapshot is complete. */
    PacketCursor openCursor() {
        cursorCount++;
        return new Cursor();
    }

    private void freeIfUnused() {
        if (isComplete() && cursorCount == 0) {
            free();
        }
    }

    private OrderRun getOpenRun() {
        if (runs.isEmpty() || runs.get(runs.size() - 1).isFull()) {
            runs.add(new OrderRun());
        }
        return runs.get(runs.size() - 1);
    }

    /** The next record of a run. Records of one order compare in the sequence in which they were recorded. */
    private static final class RunHead implements Comparable<RunHead> {
        private final OrderRun run;
        private final int runIndex;
        private int recordIndex;
        private long orderId;

        RunHead(OrderRun run, int runIndex) {
            this.run = run;
            this.runIndex = runIndex;
            this.orderId = run.getOrderId(0);
        }

        /** Returns false at the end of the run. */
        boolean tryAdvance() {
            boolean hasRecord = ++recordIndex < run.getCount();
            orderId = hasRecord ? run.getOrderId(recordIndex) : 0;
            return hasRecord;
        }

        @Override
        public int compareTo(RunHead other) {
            return orderId != other.orderId ? Long.compare(orderId, other.orderId) : runIndex - other.runIndex;
        }
    }

    private final class Cursor implements PacketCursor {
        private final ByteBuffer chunk = ByteBuffer.allocate((RECORDS_PER_READ + 1) * ADD_PACKET_LENGTH);
        private final ItchEncoder encoder = new ItchEncoder(books, length -> chunk);
        private final PriorityQueue<RunHead> heads = new PriorityQueue<>();
        private boolean started;
        private boolean ended;

        // The latest record that states the order being merged, and its quantity after the removals since.
        private @Nullable OrderRun orderRun;
        private int orderIndex;
        private int quantity;

        @Override
        public long getFirstSequence() {
            return 1;
        }

        @Override
        public ByteBuffer readBytes() {
            if (summary == null || ended) {
                return chunk.limit(0);
            }
            if (isFreed) {
                throw new UnavailableException("the snapshot has expired, because it was read too slowly");
            }
            if (!started) {
                started = true;
                encoder.setTimeOfDayNs(summary.timeOfDayNs());
                for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
                    heads.add(new RunHead(runs.get(runIndex), runIndex));
                }
                return summary.referencePackets().duplicate();
            }
            chunk.clear();
            for (int count = 0; count < RECORDS_PER_READ && !heads.isEmpty(); count++) {
                mergeNextRecord();
            }
            if (heads.isEmpty()) {
                encoder.writeEndOfSnapshot(summary.nextSequence());
                close();
            }
            return chunk.flip();
        }

        @Override
        public boolean hasBacklog() {
            return isComplete() && !ended;
        }

        @Override
        public void close() {
            if (!ended) {
                ended = true;
                cursorCount--;
                freeIfUnused();
            }
        }

        private void mergeNextRecord() {
            RunHead head = heads.remove();
            long orderId = head.orderId;
            int change = head.run.getQuantity(head.recordIndex);
            if (change > 0) {
                orderRun = head.run;
                orderIndex = head.recordIndex;
                quantity = change;
            } else {
                quantity = Math.max(0, quantity + change);
            }
            if (head.tryAdvance()) {
                heads.add(head);
            }
            if (quantity > 0 && (heads.isEmpty() || heads.element().orderId != orderId)) {
                requireNonNull(orderRun).writeOrder(orderIndex, quantity, encoder);
                quantity = 0;
            }
        }
    }
}
