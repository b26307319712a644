package com.wakefield.wex.checker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.digest.OrderTiming;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares each order's sequencing timestamp with its deadline, from the time at which its client sent it. Unlike
 * {@code queuedUs}, this does not depend on the exchange's own measurement.
 */
final class SequencingDelayChecker implements HistoryListener {
    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);

    /** A FIX session's timestamp is the last nanosecond of its TransactTime's millisecond. */
    private static final long FIX_RESOLUTION_NS = MILLISECONDS.toNanos(1);

    /** Histories of the second release have a FIX session's timestamps in whole seconds, which time nothing. */
    private static final long RELEASED_FIX_RESOLUTION_NS = SECONDS.toNanos(1);

    /** Two hosts' clocks drift apart by at most 200 parts per million. */
    private static final int CLOCK_DRIFT_DIVISOR = 5_000;

    private static final long NO_STATED_DELAY = 0;

    private final Findings findings;
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ClockOffset> offsetsByPartition = new Int2ObjectHashMap<>();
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

    /**
     * An upper bound of a primary's clock less the client's, as of {@code timeNs}. It includes the fastest delivery.
     */
    private static final class ClockOffset {
        long offsetNs = Long.MAX_VALUE / 2;
        long timeNs;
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

    SequencingDelayChecker(Findings findings) {
        this.findings = findings;
    }

    OrderTiming getTiming() {
        return new OrderTiming(untimedCount);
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
        nextFlush.record(timeNs, MAX_QUEUED_NS + Math.max(maxTransitNs, retransmissionDelayNs), maxBacklogCount);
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
        long sequencingNs =
                report.timestampNs() - resolutionNs - updateOffsetNs(request, report, timeNs + resolutionNs);
        Flush flush = request.flush;
        if (!RequestTracker.isEffectOfOrderId(report.reportType()) || !flush.isRecorded) {
            return;
        }
        boolean statesDeadline = request.statedDelayNs != NO_STATED_DELAY;
        if ((!statesDeadline && request.backlogCount > flush.maxBacklogCount)
                || report.requestId() <= session.lastInterruptedRequestId) {
            untimedCount++;
        } else if (sequencingNs - flush.timeNs > (statesDeadline ? request.statedDelayNs : flush.maxDelayNs)) {
            findings.addViolation(
                    Promise.DEADLINE,
                    "request " + report.requestId() + " of session " + receivingSession + " was " + report.reportType()
                            + " at least " + NANOSECONDS.toMicros(sequencingNs - flush.timeNs)
                            + " us after it was sent");
        }
    }

    /**
     * An input is sequenced between its send time and its answer. If the bound contradicts that, a clock has changed.
     */
    private long updateOffsetNs(Request request, ReportDecoder answer, long answerTimeNs) {
        ClockOffset offset = offsetsByPartition.computeIfAbsent(answer.partition(), unused -> new ClockOffset());
        long offsetNs = offset.offsetNs + Math.abs(answerTimeNs - offset.timeNs) / CLOCK_DRIFT_DIVISOR;
        long maxOffsetNs = answer.timestampNs() - request.intendedTimeNs;
        if (offsetNs > maxOffsetNs || offsetNs < answer.timestampNs() - answerTimeNs) {
            offset.offsetNs = maxOffsetNs;
            offset.timeNs = answerTimeNs;
            return maxOffsetNs;
        }
        return offsetNs;
    }

    private Session getSession(int sessionNumber) {
        return sessions.computeIfAbsent(sessionNumber, unused -> new Session());
    }
}
