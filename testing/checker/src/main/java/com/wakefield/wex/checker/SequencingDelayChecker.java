package com.wakefield.wex.checker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.OrderTiming;
import com.wakefield.wex.checker.digest.OrderTiming.LateOrder;
import com.wakefield.wex.checker.digest.OrderTiming.OffsetSample;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares each order's sequencing timestamp with its deadline, from the time at which its client sent it. Unlike
 * {@code queuedUs}, this does not depend on the exchange's own measurement. {@link LateOrderVerifier} decides about the
 * orders that seem late.
 */
final class SequencingDelayChecker implements HistoryListener {
    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);

    /** A FIX session's timestamp is the last nanosecond of its TransactTime's millisecond. */
    private static final long FIX_RESOLUTION_NS = MILLISECONDS.toNanos(1);

    /** Histories of the second release have a FIX session's timestamps in whole seconds, which time nothing. */
    private static final long RELEASED_FIX_RESOLUTION_NS = SECONDS.toNanos(1);

    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** Bounds the digest. Further late orders are violations at once. */
    private static final int MAX_LATE_ORDER_COUNT = 100_000;

    private static final long NO_STATED_DELAY = 0;

    private final Findings findings;
    private final long unrecordedAllowanceNs;
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ClockOffset> offsetsByPartition = new Int2ObjectHashMap<>();
    private final List<LateOrder> lateOrders = new ArrayList<>();
    private Flush nextFlush = new Flush();
    private long retransmissionDelayNs;
    private long untimedCount;

    /**
     * The write of some requests, and the limits of those that state none. An order that is answered first was not
     * late.
     */
    private static final class Flush {
        boolean isRecorded;
        long timeNs;
        long maxDelayNs;
        int maxBacklogCount;

        void record(long newTimeNs, long newMaxDelayNs, int newMaxBacklogCount) {
            isRecorded = true;
            timeNs = newTimeNs;
            maxDelayNs = newMaxDelayNs;
            maxBacklogCount = newMaxBacklogCount;
        }
    }

    /** The offset of a partition's clock, of which {@code sample} is the bound as of {@code timeNs}. */
    private static final class ClockOffset {
        final Long2ObjectHashMap<OffsetSample> lowestSamplesByInterval = new Long2ObjectHashMap<>();
        OffsetSample sample = new OffsetSample(0, 0, 0, Long.MAX_VALUE / 2);
        long timeNs;

        /**
         * An input is sequenced between its send time and its answer. If the bound contradicts that, a clock has
         * changed.
         */
        long updateOffsetNs(OffsetSample newSample, long answerTimeNs) {
            long interval = newSample.maxTimestampNs() / SAMPLE_INTERVAL_NS;
            OffsetSample lowestSample = lowestSamplesByInterval.get(interval);
            if (lowestSample == null || newSample.offsetNs() < lowestSample.offsetNs()) {
                lowestSamplesByInterval.put(interval, newSample);
            }
            long offsetNs = sample.computeOffsetNs(answerTimeNs - timeNs);
            if (offsetNs > newSample.offsetNs() || offsetNs < newSample.maxTimestampNs() - answerTimeNs) {
                sample = newSample;
                timeNs = answerTimeNs;
                return newSample.offsetNs();
            }
            return offsetNs;
        }
    }

    private record Request(long intendedTimeNs, Flush flush, long statedDelayNs, int backlogCount) {}

    private static final class Session {
        final Long2ObjectHashMap<Request> unansweredRequests = new Long2ObjectHashMap<>();
        long statedDelayNs = NO_STATED_DELAY;

        /** While the client library holds the requests: their write at the next login. */
        @Nullable
        Flush nextLogin;

        long lastRequestId;
        long lastInterruptedRequestId;
        boolean isFix;
    }

    /** {@code unrecordedAllowanceNs} is the part of the exchange's deadline that the recorded limits lack. */
    SequencingDelayChecker(Findings findings, long unrecordedAllowanceNs) {
        this.findings = findings;
        this.unrecordedAllowanceNs = unrecordedAllowanceNs;
    }

    OrderTiming getTiming() {
        List<OffsetSample> samples = new ArrayList<>();
        if (!lateOrders.isEmpty()) {
            offsetsByPartition.values().forEach(offset -> samples.addAll(offset.lowestSamplesByInterval.values()));
        }
        return new OrderTiming(untimedCount, lateOrders, samples);
    }

    @Override
    public void onRetransmissionDelay(long delayNs) {
        retransmissionDelayNs = delayNs;
    }

    @Override
    public void onMaxOrderDelay(int sessionNumber, long maxDelayNs, long timeNs) {
        Session session = getSession(sessionNumber);
        session.statedDelayNs = maxDelayNs;
        if (maxDelayNs == NO_STATED_DELAY && session.nextLogin == null) {
            session.nextLogin = new Flush();
        } else if (maxDelayNs != NO_STATED_DELAY && session.nextLogin != null) {
            session.nextLogin.record(timeNs, maxDelayNs, Integer.MAX_VALUE);
            session.nextLogin = null;
        }
    }

    @Override
    public void onRequest(int sessionNumber, RequestDecoder request, Attributes attributes, long timeNs) {
        Session session = getSession(sessionNumber);
        session.lastRequestId = request.requestId();
        Flush flush = session.nextLogin == null ? nextFlush : session.nextLogin;
        session.unansweredRequests.put(
                request.requestId(),
                new Request(timeNs, flush, session.statedDelayNs, session.unansweredRequests.size()));
    }

    @Override
    public void onFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {
        long transitNs = Math.max(maxTransitNs, retransmissionDelayNs);
        nextFlush.record(timeNs, MAX_QUEUED_NS + transitNs, maxBacklogCount);
        nextFlush = new Flush();
    }

    @Override
    public void onSendInterrupted(int sessionNumber) {
        Session session = getSession(sessionNumber);
        session.lastInterruptedRequestId = session.lastRequestId;
    }

    @Override
    public void onFixMessage(int session, FixDelivery delivery, long msgSeqNum, long nextSeqNum) {
        getSession(session).isFix = true;
    }

    @Override
    public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
        Session session = getSession(receivingSession);
        Request request = session.unansweredRequests.remove(report.requestId());
        if (request == null
                || report.reportSequence() == 0
                || (session.isFix && report.timestampNs() % RELEASED_FIX_RESOLUTION_NS == 0)) {
            return;
        }
        long resolutionNs = session.isFix ? FIX_RESOLUTION_NS : 0;
        long minTimestampNs = report.timestampNs() - resolutionNs;
        OffsetSample sample = new OffsetSample(
                report.partition(),
                minTimestampNs,
                report.timestampNs(),
                report.timestampNs() - request.intendedTimeNs);
        ClockOffset offset = offsetsByPartition.computeIfAbsent(report.partition(), unused -> new ClockOffset());
        long sequencingNs = minTimestampNs - offset.updateOffsetNs(sample, timeNs + resolutionNs);
        Flush flush = request.flush;
        if (!RequestTracker.isEffectOfOrderId(report.reportType()) || !flush.isRecorded) {
            return;
        }
        boolean statesDeadline = request.statedDelayNs != NO_STATED_DELAY;
        long maxDelayNs = statesDeadline ? request.statedDelayNs : flush.maxDelayNs;
        long delayNs = sequencingNs - flush.timeNs;
        if ((!statesDeadline && request.backlogCount > flush.maxBacklogCount)
                || report.requestId() <= session.lastInterruptedRequestId) {
            untimedCount++;
        } else if (delayNs > maxDelayNs) {
            String description =
                    "request " + report.requestId() + " of session " + receivingSession + " was " + report.reportType();
            addLateOrder(new LateOrder(
                    description,
                    minTimestampNs,
                    flush.timeNs,
                    maxDelayNs,
                    unrecordedAllowanceNs,
                    delayNs,
                    offset.sample));
        }
    }

    private void addLateOrder(LateOrder order) {
        if (lateOrders.size() < MAX_LATE_ORDER_COUNT) {
            lateOrders.add(order);
        } else if (order.delayNs() > order.maxDelayNs() + unrecordedAllowanceNs) {
            LateOrderVerifier.addViolation(order, order.delayNs(), findings);
        }
    }

    private Session getSession(int sessionNumber) {
        return sessions.computeIfAbsent(sessionNumber, unused -> new Session());
    }
}
