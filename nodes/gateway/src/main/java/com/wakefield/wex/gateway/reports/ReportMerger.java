package com.wakefield.wex.gateway.reports;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a drop copy's streams of one partition, so that each symbol's events leave in their order. Each session is
 * replayed by itself, so a report waits until no other stream can still get an earlier one. That holds for a stream
 * that has a report with a later time, or that has all the reports of a link which has announced this one.
 */
public final class ReportMerger {
    /** For all streams of a login together. */
    private static final int INITIAL_TOTAL_CAPACITY = 1024;

    private static final int MIN_STREAM_CAPACITY = 256;

    /** Two of a replica's largest batches, so that one can be merged while the next is on its way. */
    private static final int MAX_STREAM_CAPACITY = 8192;

    private static final int HEAP_BYTES_PER_REPORT = 256;

    /** Per iteration of the event loop, in which the orders of other members age, beyond its new live reports. */
    private static final int MAX_RELEASE_COUNT = 128;

    /** The two fills of a trade share a symbolSequence, and the one that added liquidity comes first. */
    private static final Comparator<HeldReport> SYMBOL_ORDER = (first, second) -> {
        if (first.symbol != second.symbol) {
            return Long.compare(first.symbol, second.symbol);
        }
        return first.symbolSequence == second.symbolSequence
                ? first.liquidity - second.liquidity
                : Long.compare(first.symbolSequence, second.symbolSequence);
    };

    /** The first report of the first input in this order is usually due, if any is. */
    private static final Comparator<Input> HEAD_ORDER = Comparator.comparing(
                    (Input input) -> input.reports.getFirst().time)
            .thenComparingLong(input -> input.reports.getFirst().symbolSequence);

    private final ReportSink output;
    private final Timer releaseTimer;
    private final PriorityQueue<Input> uncheckedInputs = new PriorityQueue<>(HEAD_ORDER);
    private final MergeBudget budget;
    private final int initialCapacity;
    private final List<Input> inputs = new ArrayList<>();
    private final Map<Connection, LinkSummary> linkSummaries = new HashMap<>();
    private final TreeSet<HeldReport> heldEvents = new TreeSet<>(SYMBOL_ORDER);
    private final ReportDecoder decoder = new ReportDecoder();
    private boolean hasDueReports;

    /** The live reports of this iteration that were not sent at once. A backlog must shrink despite them. */
    private int deferredLiveCount;

    /** {@code symbolSequence} is 0 unless the report is an event. */
    private record HeldReport(
            Frame frame,
            @Nullable Runnable announcement,
            long reportSequence,
            JournalTime time,
            long symbol,
            long symbolSequence,
            int liquidity) {}

    /** Never decreases along a journal. {@code stepPosition} is as in {@code ClockStep}, or 0. */
    private record JournalTime(long stepPosition, long timestampNs) implements Comparable<JournalTime> {
        private static final JournalTime EARLIEST = new JournalTime(0, Long.MIN_VALUE);

        @Override
        public int compareTo(JournalTime other) {
            return stepPosition == other.stepPosition
                    ? Long.compare(timestampNs, other.timestampNs)
                    : Long.compare(stepPosition, other.stepPosition);
        }
    }

    /** How many inputs have every report that one connection to a replica has announced. */
    private static final class LinkSummary {
        private int completeInputCount;
    }

    /** What one connection to a replica has said about one session. */
    private static final class LinkProgress {
        private final LinkSummary summary;
        private long lastSequence;
        /** Whether the link has announced each of the session's reports that precede its newest message. */
        private boolean gapless;

        private boolean isComplete;

        LinkProgress(LinkSummary summary) {
            this.summary = summary;
        }

        /** Call this after each change of this object or of the input's {@code receivedSequence}. */
        void updateCompleteness(long receivedSequence) {
            boolean complete = gapless && lastSequence <= receivedSequence;
            if (isComplete != complete) {
                isComplete = complete;
                summary.completeInputCount += complete ? 1 : -1;
            }
        }
    }

    /** {@code streamCount} counts the login's streams in all partitions. */
    public ReportMerger(EventLoop loop, ReportSink output, MergeBudget budget, int streamCount) {
        this.releaseTimer = loop.createTimer(this::releaseReports);
        this.output = output;
        this.budget = budget;
        this.initialCapacity = Math.max(MIN_STREAM_CAPACITY, INITIAL_TOTAL_CAPACITY / streamCount);
    }

    /** {@code onCapacityAvailable} runs when a stream that had no capacity has some again. */
    public Input addInput(Runnable onCapacityAvailable) {
        Input input = new Input(onCapacityAvailable);
        inputs.add(input);
        return input;
    }

    public void close() {
        inputs.forEach(Input::resetCapacity);
        inputs.clear();
    }

    private void releaseReports() {
        int remainingCount = MAX_RELEASE_COUNT + deferredLiveCount;
        deferredLiveCount = 0;
        int sentCount;
        do {
            sentCount = sendDueReports(remainingCount);
            remainingCount -= sentCount;
        } while (sentCount > 0 && remainingCount > 0);
        hasDueReports = remainingCount == 0;
        if (hasDueReports) {
            // Any delay above 0 ends in a later iteration.
            releaseTimer.schedule(1);
        }
        if (!output.hasCapacity()) {
            inputs.forEach(Input::resetCapacity);
        }
        for (Input input : inputs) {
            if (input.full
                    && (input.reports.size() <= input.capacity / 2 || (!hasDueReports && isFurthestBehind(input)))) {
                input.full = false;
                input.onCapacityAvailable.run();
            }
        }
    }

    /**
     * Sends each input's reports up to its first that is not due, at most {@code maxCount} in all, and returns how
     * many.
     */
    private int sendDueReports(int maxCount) {
        uncheckedInputs.clear();
        for (Input input : inputs) {
            if (!input.reports.isEmpty()) {
                uncheckedInputs.add(input);
            }
        }
        int count = 0;
        while (count < maxCount && !uncheckedInputs.isEmpty()) {
            Input input = uncheckedInputs.remove();
            if (isDue(input, input.reports.getFirst())) {
                sendReport(input.reports.removeFirst());
                count++;
                if (!input.reports.isEmpty()) {
                    uncheckedInputs.add(input);
                } else if (input.isBehind()) {
                    input.growCapacity();
                } else {
                    input.resetCapacity();
                }
            }
        }
        return count;
    }

    private boolean isDue(Input owner, HeldReport report) {
        if (report.symbolSequence == 0) {
            return true;
        }
        HeldReport previous = heldEvents.lower(report);
        if (previous != null && previous.symbol == report.symbol) {
            return false;
        }
        // The usual case for a live report, whose cost must not grow with the number of sessions.
        for (LinkProgress progress : owner.links.values()) {
            if (progress.lastSequence >= report.reportSequence
                    && progress.summary.completeInputCount == inputs.size()) {
                return true;
            }
        }
        for (Input other : inputs) {
            if (other != owner
                    && other.getNewestTime().compareTo(report.time) <= 0
                    && !hasAllBefore(other, owner, report)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasAllBefore(Input other, Input owner, HeldReport report) {
        for (Map.Entry<Connection, LinkProgress> link : owner.links.entrySet()) {
            LinkProgress progress = other.links.get(link.getKey());
            if (link.getValue().lastSequence >= report.reportSequence && progress != null && progress.isComplete) {
                return true;
            }
        }
        return false;
    }

    /**
     * The others wait for that stream, so it takes reports beyond its capacity, such as a sweep's with one timestamp.
     */
    private boolean isFurthestBehind(Input input) {
        for (Input other : inputs) {
            if (other.isBehind() && other.getNewestTime().compareTo(input.getNewestTime()) < 0) {
                return false;
            }
        }
        return true;
    }

    private void sendReport(HeldReport report) {
        heldEvents.remove(report);
        if (report.announcement != null) {
            report.announcement.run();
        }
        output.send(report.frame);
    }

    /** The reports of one session that have arrived in sequence, and have not been sent yet. */
    public final class Input {
        private final Runnable onCapacityAvailable;
        private final ArrayDeque<HeldReport> reports = new ArrayDeque<>();
        private final Map<Connection, LinkProgress> links = new LinkedHashMap<>();
        private final NavigableMap<Long, Long> stepPositionsBySequence = new TreeMap<>();
        /** Negative until the stream is open. */
        private long receivedSequence = -1;

        private long announcedSequence;
        private int capacity = initialCapacity;
        private boolean full;

        private Input(Runnable onCapacityAvailable) {
            this.onCapacityAvailable = onCapacityAvailable;
        }

        public boolean hasCapacity() {
            return !full;
        }

        public int getMaxBatchSize() {
            return Math.max(1, capacity - reports.size());
        }

        public int getHeldCount() {
            return reports.size();
        }

        long getHeldBytes() {
            return (long) reports.size() * HEAP_BYTES_PER_REPORT;
        }

        public void open(long firstSequence) {
            setReceivedSequence(firstSequence - 1);
        }

        /** Holds a copy of {@code frame} until {@link #onLinkProgress}, at least. {@code announcement} precedes it. */
        public void addReport(Frame frame, @Nullable Runnable announcement) {
            UnsafeBuffer copy = new UnsafeBuffer(new byte[frame.getLength()]);
            copy.putBytes(0, frame.getBuffer(), frame.getOffset(), frame.getLength());
            long symbolSequence = switch (frame.decode(decoder).reportType()) {
                case ACCEPTED, REPLACED, CANCELED, FILLED, BROKEN -> decoder.symbolSequence();
                default -> 0;
            };
            HeldReport report = new HeldReport(
                    new Frame().wrap(copy, 0),
                    announcement,
                    decoder.reportSequence(),
                    new JournalTime(getStepPosition(decoder.reportSequence()), decoder.timestampNs()),
                    decoder.symbol(),
                    symbolSequence,
                    decoder.liquidityRaw());
            reports.add(report);
            if (symbolSequence != 0) {
                heldEvents.add(report);
            }
            setReceivedSequence(report.reportSequence);
            full = reports.size() >= capacity && (hasDueReports || !isFurthestBehind(this));
        }

        /** {@code link} has sent report {@code lastSequence}, or a status that names it as the last. */
        public void onLinkProgress(Connection link, long lastSequence, boolean isStatus) {
            LinkProgress progress = getProgress(link);
            progress.lastSequence = Math.max(progress.lastSequence, lastSequence);
            progress.gapless |= isStatus;
            progress.updateCompleteness(receivedSequence);
            boolean isLive = !isStatus && lastSequence > announcedSequence;
            announcedSequence = Math.max(announcedSequence, lastSequence);
            // A link sends live reports in the journal's order, so they usually need no merge.
            if (isLive
                    && reports.size() == 1
                    && progress.summary.completeInputCount == inputs.size()
                    && isDue(this, reports.getFirst())) {
                sendReport(reports.removeFirst());
                resetCapacity();
            } else if (isLive) {
                deferredLiveCount++;
            }
            if (!releaseTimer.isScheduled()) {
                releaseTimer.schedule(0);
            }
        }

        public void onClockStep(ClockStepDecoder step) {
            stepPositionsBySequence.put(step.reportSequence(), step.stepPosition());
        }

        public void onReportsSkipped(Connection link) {
            LinkProgress progress = getProgress(link);
            progress.gapless = false;
            progress.updateCompleteness(receivedSequence);
        }

        private void setReceivedSequence(long sequence) {
            receivedSequence = sequence;
            for (LinkProgress progress : links.values()) {
                progress.updateCompleteness(sequence);
            }
        }

        private boolean isBehind() {
            return receivedSequence < announcedSequence;
        }

        /** A stream that runs empty during its replay holds too few reports for the round trip of a request. */
        private void growCapacity() {
            capacity += budget.acquireCapacity(Math.min(capacity, MAX_STREAM_CAPACITY - capacity));
        }

        private void resetCapacity() {
            budget.releaseCapacity(capacity - initialCapacity);
            capacity = initialCapacity;
        }

        private LinkProgress getProgress(Connection link) {
            LinkProgress progress = links.get(link);
            if (progress == null) {
                links.keySet().removeIf(Connection::isClosed);
                linkSummaries.keySet().removeIf(Connection::isClosed);
                progress = new LinkProgress(linkSummaries.computeIfAbsent(link, unused -> new LinkSummary()));
                links.put(link, progress);
            }
            return progress;
        }

        private long getStepPosition(long reportSequence) {
            Map.Entry<Long, Long> step = stepPositionsBySequence.floorEntry(reportSequence);
            return step == null ? 0 : step.getValue();
        }

        private JournalTime getNewestTime() {
            return reports.isEmpty() ? JournalTime.EARLIEST : reports.getLast().time;
        }
    }
}
