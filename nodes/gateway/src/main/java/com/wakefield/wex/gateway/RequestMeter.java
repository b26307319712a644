package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.MetricSink;
import com.wakefield.wex.transport.StageLatencies.Stage;
import java.util.Arrays;

/**
 * Counts members' requests and their answers, and times each request from its arrival until its answer is sent. It
 * watches only the two ends, so the result includes every wait, resend and failover in between.
 *
 * <p>Arrival times are in a direct-mapped table of fixed size, so the cost per request is constant whichever request
 * IDs a member chooses. A request whose slot is in use is counted but not timed: evicting the older request instead
 * would drop the slowest ones. See journal/order-latency-metric.md.
 */
final class RequestMeter {
    private static final int SLOT_BITS = 16;
    /** Four consecutive request IDs share a cache line. */
    private static final int GROUP_BITS = 2;

    private static final int FRACTION_BITS = 8;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final long FREE = 0;
    /** A request that is this old has probably lost its connection, so another may take its slot. */
    private static final long SLOT_TIMEOUT_NS = SECONDS.toNanos(10);

    private final EventLoop loop;
    /** Per slot, the request's key and then its arrival time or {@link #FREE}. */
    private final long[] slots = new long[2 << SLOT_BITS];

    private final long[] answerCounts;
    private final long[] busyCounts;
    private final ReportDecoder reportDecoder = new ReportDecoder();
    private long requestCount;
    private long loginCount;

    RequestMeter(EventLoop loop, int partitionCount) {
        this.loop = loop;
        this.answerCounts = new long[partitionCount];
        this.busyCounts = new long[partitionCount];
    }

    long getRequestCount() {
        return requestCount;
    }

    LoginMeter createLoginMeter() {
        return new LoginMeter((++loginCount * HASH_MULTIPLIER) << GROUP_BITS);
    }

    void collectMetrics(MetricSink sink) {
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

    private static int getSlotIndex(long key) {
        long group = ((key >>> GROUP_BITS) * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS + GROUP_BITS);
        return 2 * (int) ((group << GROUP_BITS) | (key & ((1 << GROUP_BITS) - 1)));
    }

    /** The requests and reports of one login. */
    final class LoginMeter {
        private final long keyOffset;
        /** By partition, the last report that predates this login. Such reports are replays, not answers. */
        private final long[] lastReplayedSequences = new long[answerCounts.length];

        private LoginMeter(long keyOffset) {
            this.keyOffset = keyOffset;
            Arrays.fill(lastReplayedSequences, Long.MAX_VALUE);
        }

        /** Call this when {@code partition} confirms a trading login. A drop copy's reports are never answers. */
        void onLoginConfirmed(int partition, long lastReportSequence) {
            lastReplayedSequences[partition] = lastReportSequence;
        }

        /** {@code earliestArrivalNs} is the monotonic time since which the request may have waited in its socket. */
        void onRequest(long requestId, long earliestArrivalNs) {
            requestCount++;
            long arrivalNs = estimateArrivalNs(earliestArrivalNs);
            long key = keyOffset + requestId;
            int index = getSlotIndex(key);
            if (slots[index + 1] == FREE || arrivalNs - slots[index + 1] > SLOT_TIMEOUT_NS) {
                slots[index] = key;
                slots[index + 1] = arrivalNs;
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
            busyCounts[partition] += busy ? 1 : 0;

            long key = keyOffset + requestId;
            int index = getSlotIndex(key);
            if (slots[index] == key && slots[index + 1] != FREE) {
                if (!busy) {
                    loop.getStageLatencies().record(Stage.ORDER, loop.getNowNs() - slots[index + 1]);
                }
                slots[index + 1] = FREE;
            }
        }
    }
}
