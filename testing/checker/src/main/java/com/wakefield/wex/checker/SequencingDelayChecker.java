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
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Compares each order's sequencing timestamp with the time at which its client wrote it to the socket. Unlike
 * {@code queuedUs}, this does not depend on the exchange's own measurement.
 */
final class SequencingDelayChecker implements HistoryListener {
    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);

    /** A FIX session's timestamp is the last nanosecond of its TransactTime's millisecond. */
    private static final long FIX_RESOLUTION_NS = MILLISECONDS.toNanos(1);

    /** Histories of the second release have a FIX session's timestamps in whole seconds, which time nothing. */
    private static final long RELEASED_FIX_RESOLUTION_NS = SECONDS.toNanos(1);

    /** Longer than a link remembers the round trips from which it estimates its path delay. */
    private static final long LAG_WINDOW_NS = SECONDS.toNanos(1);

    /** A generator that is further behind its schedule is overloaded, which says nothing about its host. */
    private static final long MAX_DERIVED_TRANSIT_NS = MILLISECONDS.toNanos(250);

    private final Findings findings;
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();

    /** By partition, an upper bound of the primary's clock less the client's, plus the fastest delivery. */
    private final Long2LongHashMap offsetsByPartition = new Long2LongHashMap(Long.MAX_VALUE);

    private Flush nextFlush = new Flush();
    private long retransmissionDelayNs;
    private long timedCount;
    private long undecidedCount;
    private long maxUndecidedDelayNs;
    private long untimedCount;

    /**
     * The flushes of the last {@link #LAG_WINDOW_NS} whose lag no later one has reached, so the first has the highest.
     */
    private final ArrayDeque<Flush> laggingFlushes = new ArrayDeque<>();

    /** The limits of {@link HistoryListener#onFlush}. The deadlines are infinite until that record. */
    private static final class Flush {
        long deadlineNs = Long.MAX_VALUE;

        /** An order between the two deadlines may have been delayed outside the exchange. */
        long extendedDeadlineNs = Long.MAX_VALUE;

        long timeNs;
        int maxBacklogCount;
        long earliestIntendedTimeNs = Long.MAX_VALUE;

        /** Returns how late the generator itself was, which shows its host's pauses but no wait in the exchange. */
        long getLagNs() {
            return timeNs - Math.min(timeNs, earliestIntendedTimeNs);
        }
    }

    private record Request(long intendedTimeNs, Flush flush, int backlogCount) {}

    private static final class Session {
        final Long2ObjectHashMap<Request> unansweredRequests = new Long2ObjectHashMap<>();
        long lastRequestId;
        long lastInterruptedRequestId;
        boolean isFix;
    }

    SequencingDelayChecker(Findings findings) {
        this.findings = findings;
    }

    OrderTiming getTiming() {
        return new OrderTiming(timedCount, undecidedCount, maxUndecidedDelayNs, untimedCount);
    }

    @Override
    public void onRetransmissionDelay(long delayNs) {
        retransmissionDelayNs = delayNs;
    }

    @Override
    public void onRequest(int sessionNumber, RequestDecoder request, Attributes attributes, long timeNs) {
        Session session = getSession(sessionNumber);
        session.lastRequestId = request.requestId();
        nextFlush.earliestIntendedTimeNs = Math.min(nextFlush.earliestIntendedTimeNs, timeNs);
        session.unansweredRequests.put(
                request.requestId(), new Request(timeNs, nextFlush, session.unansweredRequests.size()));
    }

    @Override
    public void onFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {
        nextFlush.timeNs = timeNs;
        long derivedTransitNs = Math.min(maxTransitNs + updateRecentLagNs(nextFlush), MAX_DERIVED_TRANSIT_NS);
        nextFlush.deadlineNs = timeNs + maxTransitNs + MAX_QUEUED_NS;
        nextFlush.extendedDeadlineNs = Math.max(
                nextFlush.deadlineNs, timeNs + Math.max(derivedTransitNs, retransmissionDelayNs) + MAX_QUEUED_NS);
        nextFlush.maxBacklogCount = maxBacklogCount;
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
        if (!RequestTracker.isEffectOfOrderId(report.reportType())) {
            return;
        }
        // An order that is answered before its flush is recorded was not late.
        if ((request.flush != nextFlush && request.backlogCount > request.flush.maxBacklogCount)
                || report.requestId() <= session.lastInterruptedRequestId) {
            untimedCount++;
            return;
        }
        timedCount++;
        if (sequencingNs > request.flush.extendedDeadlineNs) {
            findings.addViolation(
                    Promise.QUEUE_LIMIT,
                    "request " + report.requestId() + " of session " + receivingSession + " was " + report.reportType()
                            + " at least " + NANOSECONDS.toMicros(sequencingNs - request.flush.timeNs)
                            + " us after it was sent");
        } else if (sequencingNs > request.flush.deadlineNs) {
            undecidedCount++;
            maxUndecidedDelayNs = Math.max(maxUndecidedDelayNs, sequencingNs - request.flush.timeNs);
        }
    }

    /**
     * An input is sequenced between its send time and its answer. If the bound contradicts that, a clock has changed.
     */
    private long updateOffsetNs(Request request, ReportDecoder answer, long answerTimeNs) {
        long maxOffsetNs = answer.timestampNs() - request.intendedTimeNs;
        long offsetNs = offsetsByPartition.get(answer.partition());
        if (offsetNs > maxOffsetNs || offsetNs < answer.timestampNs() - answerTimeNs) {
            offsetNs = maxOffsetNs;
            offsetsByPartition.put(answer.partition(), offsetNs);
        }
        return offsetNs;
    }

    /** Returns the highest lag of {@code flush} and the recent ones. A link can take such a pause for distance. */
    private long updateRecentLagNs(Flush flush) {
        while (!laggingFlushes.isEmpty() && laggingFlushes.getLast().getLagNs() <= flush.getLagNs()) {
            laggingFlushes.removeLast();
        }
        laggingFlushes.add(flush);
        while (flush.timeNs - laggingFlushes.getFirst().timeNs > LAG_WINDOW_NS) {
            laggingFlushes.removeFirst();
        }
        return laggingFlushes.getFirst().getLagNs();
    }

    private Session getSession(int sessionNumber) {
        return sessions.computeIfAbsent(sessionNumber, unused -> new Session());
    }
}
