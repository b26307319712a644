package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.activity.ActivityMeter;
import com.wakefield.wex.gateway.inquiry.RefusalLog;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Counts members' requests and their answers, and times each request from its arrival until its answer is sent. It
 * watches only the two ends, so the result includes every wait, resend and failover in between.
 *
 * <p>Arrival times are in a direct-mapped table of fixed size, so the cost per request is constant whichever request
 * IDs a member chooses. A request whose slot is in use is counted but not timed: evicting the older request instead
 * would drop the slowest ones. Under load, only a fixed subset of the IDs is timed, and counted by member and symbol,
 * with a weight. See journal/order-latency-metric.md.
 */
public final class RequestMeter {
    private static final int SLOT_BITS = 16;

    /** The subset has one in 16 requests. */
    private static final int SUBSET_BITS = 4;

    private static final long RATE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** Per interval. From 10,000 requests a second, the subset still has over 600. */
    private static final int MAX_FULLY_TIMED_COUNT = 1_000;

    private static final int FRACTION_BITS = 8;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final long FREE = 0;
    /** A request that is this old has probably lost its connection, so another may take its slot. */
    private static final long SLOT_TIMEOUT_NS = SECONDS.toNanos(10);

    private final EventLoop loop;
    /** Per slot, the request's key and then its arrival time or {@link #FREE}. An odd time stands for a subset. */
    private final long[] slots = new long[2 << SLOT_BITS];

    private final long[] answerCounts;
    private final long[] busyCounts;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private final LongPredicate isListed;
    private final RefusalLog refusalLog;
    private final ActivityMeter activity;
    private long requestCount;
    private long creditCount;
    private long loginCount;
    private long intervalEndNs = Long.MIN_VALUE;
    private long intervalStartCount;
    private boolean timesSubset;

    public RequestMeter(EventLoop loop, int partitionCount, LongPredicate isListed, RefusalLog refusalLog) {
        this.isListed = isListed;
        this.refusalLog = refusalLog;
        this.activity = new ActivityMeter(loop.getNowNs());
        this.loop = loop;
        this.answerCounts = new long[partitionCount];
        this.busyCounts = new long[partitionCount];
    }

    public long getRequestCount() {
        return requestCount;
    }

    public long getCreditCount() {
        return creditCount;
    }

    public LoginMeter createLoginMeter(int session) {
        return new LoginMeter(++loginCount * HASH_MULTIPLIER, activity.getMemberCounts(session));
    }

    public void collectMetrics(MetricSink sink) {
        activity.collectMetrics(sink, loop.getNowNs());
        sink.addCounter("requests", "The enters, replaces and cancels that members have sent.", requestCount);
        for (int partition = 0; partition < answerCounts.length; partition++) {
            String[] labels = {"partition", Integer.toString(partition)};
            sink.addCounter(
                    "answers", "The answers to requests, busy replies included.", answerCounts[partition], labels);
            sink.addCounter(
                    "busy_replies",
                    "The orders that were answered with busy or unavailable.",
                    busyCounts[partition],
                    labels);
        }
    }

    /**
     * The requests that a pause has left in a socket arrived throughout that pause, so their times are spread evenly
     * over it. Charging each the whole pause would overstate every percentile that falls on them.
     */
    private long estimateArrivalNs(long earliestArrivalNs) {
        long fraction = (requestCount * HASH_MULTIPLIER) >>> (Long.SIZE - FRACTION_BITS);
        return loop.getNowNs() - ((loop.getNowNs() - earliestArrivalNs) >> FRACTION_BITS) * fraction;
    }

    /** Counts a request. The previous interval decides, so whether a request is timed does not depend on its burst. */
    private void countRequest() {
        if (loop.getNowNs() >= intervalEndNs) {
            timesSubset = requestCount - intervalStartCount > MAX_FULLY_TIMED_COUNT;
            intervalEndNs = loop.getNowNs() + RATE_INTERVAL_NS;
            intervalStartCount = requestCount;
        }
        requestCount++;
    }

    private static boolean isInSubset(long key) {
        return key >>> (Long.SIZE - SUBSET_BITS) == 0;
    }

    private static int getSlotIndex(long key) {
        return 2 * (int) ((key << SUBSET_BITS) >>> (Long.SIZE - SLOT_BITS));
    }

    /** The requests and reports of one login. */
    public final class LoginMeter {
        private final long keyOffset;
        private final ActivityMeter.MemberCounts memberCounts;
        /** By partition, the last report that predates this login. Such reports are replays, not answers. */
        private final long[] lastReplayedSequences = new long[answerCounts.length];

        /** The timed requests that are not in the subset. Without any, other answers need no lookup. */
        private int otherTimedCount;

        private LoginMeter(long keyOffset, ActivityMeter.MemberCounts memberCounts) {
            this.memberCounts = memberCounts;
            this.keyOffset = keyOffset;
            Arrays.fill(lastReplayedSequences, Long.MAX_VALUE);
        }

        void onCredit() {
            creditCount++;
        }

        /** Call this when {@code partition} confirms a trading login. A drop copy's reports are never answers. */
        public void onLoginConfirmed(int partition, long lastReportSequence) {
            lastReplayedSequences[partition] = lastReportSequence;
        }

        /** {@code earliestArrivalNs} is the monotonic time since which the request may have waited in its socket. */
        public void onRequest(RequestDecoder request, long earliestArrivalNs) {
            countRequest();
            long key = computeKey(request.requestId());
            if (timesSubset && !isInSubset(key)) {
                return;
            }
            recordActivity(request.symbol(), timesSubset ? 1 << SUBSET_BITS : 1);
            long arrivalNs = estimateArrivalNs(earliestArrivalNs);
            int index = getSlotIndex(key);
            if (slots[index + 1] == FREE || arrivalNs - slots[index + 1] > SLOT_TIMEOUT_NS) {
                slots[index] = key;
                slots[index + 1] = timesSubset ? arrivalNs | 1 : arrivalNs & ~1;
                otherTimedCount += isInSubset(key) ? 0 : 1;
            }
        }

        /** Call this for every report that is sent to the member, the gateway's own refusals included. */
        void onReport(Frame frame) {
            ReportDecoder report = frame.decode(reportDecoder);
            long requestId = report.requestId();
            int partition = report.partition();
            long sequence = report.reportSequence();
            if (sequence != 0 && (requestId == 0 || sequence <= lastReplayedSequences[partition])) {
                return;
            }
            short type = report.reportTypeRaw();
            boolean busy = type == ReportType.BUSY.value() || type == ReportType.UNAVAILABLE.value();
            answerCounts[partition]++;
            if (busy) {
                busyCounts[partition]++;
                memberCounts.addBusyReply();
            }
            if (sequence == 0) {
                refusalLog.addRefusal(report);
            }

            long key = computeKey(requestId);
            if (otherTimedCount > 0 || isInSubset(key)) {
                finishTiming(key, busy);
            }
        }

        private void recordActivity(long symbol, int weight) {
            memberCounts.addMessages(weight);
            if (isListed.test(symbol)) {
                activity.addSymbolMessages(symbol, weight);
            }
        }

        private long computeKey(long requestId) {
            return (keyOffset + requestId) * HASH_MULTIPLIER;
        }

        private void finishTiming(long key, boolean busy) {
            int index = getSlotIndex(key);
            long arrivalNs = slots[index + 1];
            if (slots[index] == key && arrivalNs != FREE) {
                if (!busy) {
                    int weight = (arrivalNs & 1) == 0 ? 1 : 1 << SUBSET_BITS;
                    loop.getStageLatencies().record(Stage.ORDER, loop.getNowNs() - arrivalNs, weight);
                }
                slots[index + 1] = FREE;
                otherTimedCount -= isInSubset(key) ? 0 : 1;
            }
        }
    }
}
