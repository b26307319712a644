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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a drop copy's streams of one partition, so that each symbol's events leave in their order.
 *
 * <p>A stream is <i>current</i> if it has every report that the link with the live reports has announced, and otherwise
 * <i>lagging</i>. The <i>watermark</i> is the earliest time that a lagging stream has reached. An announced event
 * before the watermark has all its predecessors here. Events of one time leave by their symbol sequences.
 *
 * <p>The work per report is logarithmic in the number of streams. Each stream holds a bounded number of reports, except
 * those of the watermark's time, whose number the replicas bound with clock steps. See journal/drop-copy-merge.md.
 */
public final class ReportMerger {
    /** What the streams of a login may hold together, whatever the other logins hold. */
    private static final int GUARANTEED_LOGIN_CAPACITY = 8192;

    private static final int MIN_STREAM_CAPACITY = 4;

    /** Covers a current stream's live reports while another stream has a short gap. */
    private static final int USUAL_STREAM_CAPACITY = 256;

    /** Two of a replica's largest batches, so that one can be merged while the next is on its way. */
    private static final int MAX_STREAM_CAPACITY = 8192;

    private static final int HEAP_BYTES_PER_REPORT = 320;

    /** Per iteration of the event loop, in which the orders of other members age, beyond its new live reports. */
    private static final int MAX_RELEASE_COUNT = 128;

    private static final Comparator<Input> NEWEST_TIME_ORDER =
            Comparator.comparing((Input input) -> input.newestTime).thenComparingInt(input -> input.index);

    private final ReportSink output;
    private final Timer releaseTimer;
    private final MergeBudget budget;
    private final int guaranteedCapacity;
    private final List<Input> inputs = new ArrayList<>();

    /** The inputs that hold reports, except those whose first awaits an event of another input. */
    private final PriorityQueue<Input> readyInputs = new PriorityQueue<>(
            Comparator.comparing(input -> input.reports.getFirst().getReleaseTime()));

    private final TreeSet<Input> laggingInputs = new TreeSet<>(NEWEST_TIME_ORDER);
    private final TreeSet<Input> fullInputs = new TreeSet<>(NEWEST_TIME_ORDER);
    private final TreeSet<HeldReport> heldEvents = new TreeSet<>(ReportMerger::compareEvents);
    private final ReportDecoder decoder = new ReportDecoder();
    private @Nullable Connection liveLink;
    private int heldCount;
    private boolean hasDueReports;

    /** The live reports of this iteration that were not sent at once. A backlog must shrink despite them. */
    private int deferredLiveCount;

    /** {@code symbolSequence} is 0 unless the report is an event. {@code rank} orders the two reports of a trade. */
    private record HeldReport(
            Input input,
            Frame frame,
            @Nullable Runnable announcement,
            long reportSequence,
            JournalTime time,
            long symbol,
            long symbolSequence,
            int rank) {

        JournalTime getReleaseTime() {
            return symbolSequence == 0 ? JournalTime.EARLIEST : time;
        }

        boolean hasTimeAndSymbolOf(HeldReport other) {
            return symbol == other.symbol && time.equals(other.time);
        }
    }

    /** {@code streamCount} counts the login's streams in all partitions. */
    public ReportMerger(EventLoop loop, ReportSink output, MergeBudget budget, int streamCount) {
        this.releaseTimer = loop.createTimer(this::releaseReports);
        this.output = output;
        this.budget = budget;
        this.guaranteedCapacity =
                Math.max(MIN_STREAM_CAPACITY, Math.min(USUAL_STREAM_CAPACITY, GUARANTEED_LOGIN_CAPACITY / streamCount));
    }

    /** {@code onCapacityAvailable} runs when {@link Input#isFull} has become false. */
    public Input addInput(Runnable onCapacityAvailable) {
        Input input = new Input(inputs.size(), onCapacityAvailable);
        inputs.add(input);
        laggingInputs.add(input);
        return input;
    }

    public long getHeldBytes() {
        return (long) heldCount * HEAP_BYTES_PER_REPORT;
    }

    public void close() {
        releaseTimer.cancel();
        addHeldReports(-heldCount);
    }

    private static int compareEvents(HeldReport first, HeldReport second) {
        if (!first.hasTimeAndSymbolOf(second)) {
            return first.symbol == second.symbol
                    ? first.time.compareTo(second.time)
                    : Long.compare(first.symbol, second.symbol);
        }
        if (first.symbolSequence != second.symbolSequence) {
            return Long.compare(first.symbolSequence, second.symbolSequence);
        }
        if (first.input == second.input) {
            return Long.compare(first.reportSequence, second.reportSequence);
        }
        return first.rank == second.rank ? first.input.index - second.input.index : first.rank - second.rank;
    }

    private void addHeldReports(int count) {
        heldCount += count;
        budget.addHeldReports(count);
    }

    private void releaseReports() {
        int remainingCount = MAX_RELEASE_COUNT + deferredLiveCount;
        deferredLiveCount = 0;
        while (remainingCount > 0 && trySendNextReport()) {
            remainingCount--;
        }

        hasDueReports = remainingCount == 0;
        if (hasDueReports) {
            // Any delay above 0 ends in a later iteration.
            releaseTimer.schedule(1);
            return;
        }
        if (!laggingInputs.isEmpty()) {
            laggingInputs.first().growWindow();
        }
        while (!fullInputs.isEmpty() && fullInputs.first().isBlockingMerge()) {
            fullInputs.first().resume();
        }
    }

    private boolean trySendNextReport() {
        while (!readyInputs.isEmpty()
                && hasAllPredecessors(readyInputs.element().reports.getFirst())) {
            Input input = readyInputs.remove();
            HeldReport report = input.reports.getFirst();
            HeldReport previous = report.symbolSequence == 0 ? null : heldEvents.lower(report);
            if (previous == null || !previous.hasTimeAndSymbolOf(report)) {
                sendFirstReport(input);
                return true;
            }
            input.awaitsEvent = true;
        }
        return false;
    }

    private boolean hasAllPredecessors(HeldReport report) {
        return report.symbolSequence == 0
                || (report.reportSequence <= report.input.liveSequence && isBeforeWatermark(report.time));
    }

    private boolean isBeforeWatermark(JournalTime time) {
        return laggingInputs.isEmpty() || time.compareTo(laggingInputs.first().newestTime) < 0;
    }

    private void sendFirstReport(Input input) {
        HeldReport report = input.reports.removeFirst();
        addHeldReports(-1);
        if (report.symbolSequence != 0) {
            heldEvents.remove(report);
            HeldReport next = heldEvents.higher(report);
            if (next != null && next.input.awaitsEvent) {
                next.input.awaitsEvent = false;
                readyInputs.add(next.input);
            }
        }
        if (!input.reports.isEmpty()) {
            readyInputs.add(input);
        } else if (!input.isLagging) {
            input.window = guaranteedCapacity;
        }

        if (report.announcement != null) {
            report.announcement.run();
        }
        output.send(report.frame);
        if (input.full && input.reports.size() <= input.getCapacity() / 2) {
            input.resume();
        }
    }

    /** What the previous link has announced says nothing about the live reports of {@code link}. */
    private void setLiveLink(Connection link) {
        liveLink = link;
        for (Input input : inputs) {
            input.liveSequence = 0;
            input.onReportsSkipped(link);
        }
    }

    /** The reports of one session that have arrived in sequence, and have not been sent yet. */
    public final class Input {
        private final int index;
        private final Runnable onCapacityAvailable;
        private final ArrayDeque<HeldReport> reports = new ArrayDeque<>(MIN_STREAM_CAPACITY);
        private final NavigableMap<Long, Long> stepPositionsBySequence = new TreeMap<>();
        private JournalTime newestTime = JournalTime.EARLIEST;

        /** Negative until the stream is open. */
        private long receivedSequence = -1;

        /** The last report that {@link #liveLink} has announced. */
        private long liveSequence;

        /** Whether {@link #liveLink} has announced each of the session's reports that precede its newest message. */
        private boolean gapless;

        /** How many reports a replay should keep here. */
        private int window = guaranteedCapacity;

        private long windowGrowthSequence;
        private boolean isLagging = true;
        private boolean awaitsEvent;
        private boolean full;

        private Input(int index, Runnable onCapacityAvailable) {
            this.index = index;
            this.onCapacityAvailable = onCapacityAvailable;
        }

        /** Returns whether a replay should wait, because its batch would be small. */
        public boolean isFull() {
            return full;
        }

        /** Returns whether {@link #addReport} may be called. */
        public boolean hasCapacity() {
            return !full || reports.size() < getCapacity();
        }

        /** Beyond its capacity, an input doubles its size until it has passed the watermark. */
        public int getMaxBatchSize() {
            int freeCount = getCapacity() - reports.size();
            return freeCount > 0 ? freeCount : reports.size();
        }

        public int getHeldCount() {
            return reports.size();
        }

        public void open(long firstSequence) {
            receivedSequence = firstSequence - 1;
            updateLagging();
        }

        /** Holds a copy of {@code frame} until {@link #onLinkProgress}, at least. {@code announcement} precedes it. */
        public void addReport(Frame frame, @Nullable Runnable announcement) {
            HeldReport report = copyReport(frame, announcement);
            reports.add(report);
            addHeldReports(1);
            if (report.symbolSequence != 0) {
                heldEvents.add(report);
            }
            if (reports.size() == 1) {
                readyInputs.add(this);
            }

            // The time is the key in both sets.
            setLagging(false);
            setFull(false);
            newestTime = report.time;
            receivedSequence = report.reportSequence;
            updateLagging();
            setFull(reports.size() > getCapacity() / 2 && (hasDueReports || !isBlockingMerge()));
        }

        /**
         * {@code link} has sent report {@code lastSequence}, or a status that names it as the last. {@code isStatus}
         * also means that the link sends the session's later reports live.
         */
        public void onLinkProgress(Connection link, long lastSequence, boolean isStatus) {
            if (isStatus && link != liveLink) {
                setLiveLink(link);
            }
            if (link == liveLink) {
                boolean isLive = !isStatus && lastSequence > liveSequence;
                liveSequence = Math.max(liveSequence, lastSequence);
                gapless |= isStatus;
                updateLagging();

                // A link sends live reports in the journal's order, so they usually need no merge.
                if (isLive && heldCount > 0 && !(heldCount == 1 && trySendNextReport())) {
                    deferredLiveCount++;
                }
            }
            if (heldCount > 0 && !releaseTimer.isScheduled()) {
                releaseTimer.schedule(0);
            }
        }

        public void onClockStep(ClockStepDecoder step) {
            stepPositionsBySequence.put(step.reportSequence(), step.stepPosition());
        }

        public void onReportsSkipped(Connection link) {
            if (link == liveLink) {
                gapless = false;
                updateLagging();
            }
        }

        private HeldReport copyReport(Frame frame, @Nullable Runnable announcement) {
            UnsafeBuffer copy = new UnsafeBuffer(new byte[frame.getLength()]);
            copy.putBytes(0, frame.getBuffer(), frame.getOffset(), frame.getLength());

            long symbolSequence = switch (frame.decode(decoder).reportType()) {
                case ACCEPTED, REPLACED, CANCELED, FILLED, BROKEN -> decoder.symbolSequence();
                default -> 0;
            };
            Map.Entry<Long, Long> step = stepPositionsBySequence.floorEntry(decoder.reportSequence());
            // The fill that added liquidity comes first, and in an auction the buyer's.
            int rank = decoder.liquidityRaw() << Byte.SIZE | decoder.sideRaw();
            return new HeldReport(
                    this,
                    new Frame().wrap(copy, 0),
                    announcement,
                    decoder.reportSequence(),
                    new JournalTime(step == null ? 0 : step.getValue(), decoder.timestampNs()),
                    decoder.symbol(),
                    symbolSequence,
                    rank);
        }

        private int getCapacity() {
            int maxCapacity = isLagging ? window : Math.max(window, USUAL_STREAM_CAPACITY);
            return Math.max(guaranteedCapacity, Math.min(maxCapacity, budget.computeStreamCapacity(heldCount)));
        }

        /** Returns whether none of this input's reports can leave until it has passed their time. */
        private boolean isBlockingMerge() {
            return !laggingInputs.isEmpty()
                    && newestTime.equals(laggingInputs.first().newestTime)
                    && reports.getFirst().time.equals(newestTime);
        }

        /** The merge waits for this input, so it holds too few reports for the round trip of a request. */
        private void growWindow() {
            if (receivedSequence > windowGrowthSequence) {
                windowGrowthSequence = receivedSequence;
                window = Math.min(MAX_STREAM_CAPACITY, 2 * window);
            }
        }

        private void resume() {
            setFull(false);
            onCapacityAvailable.run();
        }

        private void updateLagging() {
            setLagging(!gapless || receivedSequence < liveSequence);
        }

        private void setLagging(boolean lagging) {
            if (isLagging != lagging) {
                isLagging = lagging;
                updateMembership(laggingInputs, lagging);
            }
        }

        private void setFull(boolean isFull) {
            if (full != isFull) {
                full = isFull;
                updateMembership(fullInputs, isFull);
            }
        }

        private void updateMembership(Set<Input> set, boolean isMember) {
            if (isMember) {
                set.add(this);
            } else {
                set.remove(this);
            }
        }
    }
}
