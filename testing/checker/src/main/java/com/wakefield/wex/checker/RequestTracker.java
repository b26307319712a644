package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the requests of one history with their answers. It keeps every request that awaits a final answer, and the most
 * recent others, because a request that the client library resent can have a second answer.
 */
final class RequestTracker {
    static final int MAX_SETTLED_REQUEST_COUNT = 100_000;

    private final Findings findings;
    private final Int2ObjectHashMap<SessionRequests> sessions = new Int2ObjectHashMap<>();
    private final AttributeDecoder answerAttributes = new AttributeDecoder();
    private final Queue<SentRequest> settledRequests = new ArrayDeque<>();

    RequestTracker(Findings findings) {
        this.findings = findings;
    }

    static boolean isEffectOfOrderId(ReportType type) {
        return type == ReportType.ACCEPTED || type == ReportType.REPLACED;
    }

    void addPartition(int session, int partition) {
        getRequests(session).partitions.add(partition);
    }

    SentRequest addRequest(int session, RequestDecoder request, Attributes attributes, long sendTimeNs) {
        SessionRequests requests = getRequests(session);
        SentRequest sent = new SentRequest(session, request, attributes, requests.partitions.size(), sendTimeNs);
        requests.lowestRequestId = Math.min(requests.lowestRequestId, sent.requestId);
        requests.highestRequestId = sent.requestId;
        requests.byRequestId.put(sent.requestId, sent);
        if (!sent.isCancel()) {
            SentRequest earlierCopy = requests.byOrderId.put(sent.orderId, sent);
            if (earlierCopy != null && earlierCopy.symbol == sent.symbol) {
                sent.firstCopy = earlierCopy.firstCopy;
            }
        }
        return sent;
    }

    boolean hasRequest(ReportDecoder answer) {
        return getRequests(answer.session()).byRequestId.containsKey(answer.requestId());
    }

    /** Returns whether {@code answer} has a request ID outside the range that its session has sent. */
    boolean isForUnsentRequest(ReportDecoder answer) {
        SessionRequests requests = getRequests(answer.session());
        return answer.requestId() < requests.lowestRequestId || answer.requestId() > requests.highestRequestId;
    }

    /** Checks {@code answer} against its request, and returns that request if it is still known. */
    @Nullable
    SentRequest checkAnswer(ReportDecoder answer, boolean overFix) {
        SessionRequests requests = getRequests(answer.session());
        SentRequest sent = requests.byRequestId.get(answer.requestId());
        if (sent == null) {
            checkAnswerWithoutRequest(answer);
            return null;
        }
        ReportType type = answer.reportType();
        if (answer.reportSequence() != 0 && !sent.matchesAnswer(answer, answerAttributes.wrap(answer), overFix)) {
            findings.addViolation(Promise.REQUEST_INTEGRITY, sent + " was answered with " + answer + answerAttributes);
        }
        if (!sent.isCancel()) {
            checkOrderAnswer(sent, answer);
        } else if (type == ReportType.BUSY || type == ReportType.UNAVAILABLE) {
            findings.addViolation(Promise.CANCEL_ADMISSION, sent + " was answered with " + type);
        }
        sent.countAnswer(answer);
        if (type != ReportType.UNAVAILABLE && sent.missingAnswerCount == 0 && !sent.settled) {
            settleRequest(sent);
        }
        return sent;
    }

    void checkAllAnswered() {
        for (SessionRequests requests : sessions.values()) {
            requests.byRequestId.values().stream()
                    .filter(sent -> sent.missingAnswerCount > 0)
                    .sorted(Comparator.comparingLong(sent -> sent.requestId))
                    .forEach(sent -> findings.addViolation(Promise.ANSWERS, sent + " lacks an answer"));
        }
    }

    private void checkOrderAnswer(SentRequest sent, ReportDecoder answer) {
        ReportType type = answer.reportType();
        boolean isLive = answer.reportSequence() != 0 && type != ReportType.BUSY && type != ReportType.DUPLICATE;
        if (isLive && answer.queuedUs() > MarketRules.MAX_QUEUED_US) {
            findings.addViolation(Promise.QUEUE_LIMIT, sent + " was " + type + " with queuedUs " + answer.queuedUs());
        }
        SentRequest firstCopy = sent.firstCopy;
        if (isEffectOfOrderId(type)) {
            firstCopy.effectiveRequestId = sent.requestId;
        } else if (type == ReportType.BUSY || type == ReportType.REJECTED) {
            firstCopy.refusedRequestId = Math.max(firstCopy.refusedRequestId, sent.requestId);
        } else {
            return;
        }
        // A refusal covers the copies sent up to it. The application may send the ID again afterwards.
        if (firstCopy.effectiveRequestId <= firstCopy.refusedRequestId) {
            findings.addViolation(
                    Promise.FINAL_REFUSAL,
                    sent + ": the ID took effect through request " + firstCopy.effectiveRequestId + ", but request "
                            + firstCopy.refusedRequestId + " was answered with BUSY or REJECTED");
        }
    }

    private void checkAnswerWithoutRequest(ReportDecoder answer) {
        String description = "request " + answer.requestId() + " of session " + answer.session() + " was answered with "
                + answer.reportType();
        if (isForUnsentRequest(answer)) {
            findings.addViolation(Promise.REQUEST_INTEGRITY, description + " but never sent");
        } else if (isEffectOfOrderId(answer.reportType()) || answer.reportType() == ReportType.BUSY) {
            findings.addViolation(Promise.FINAL_REFUSAL, description + " after it had a final answer");
        }
    }

    private void settleRequest(SentRequest sent) {
        sent.settled = true;
        settledRequests.add(sent);
        if (settledRequests.size() > MAX_SETTLED_REQUEST_COUNT) {
            SentRequest oldest = settledRequests.remove();
            SessionRequests requests = getRequests(oldest.session);
            requests.byRequestId.remove(oldest.requestId);
            if (!oldest.isCancel() && requests.byOrderId.get(oldest.orderId) == oldest) {
                requests.byOrderId.remove(oldest.orderId);
            }
        }
    }

    private SessionRequests getRequests(int session) {
        return sessions.computeIfAbsent(session, unused -> new SessionRequests());
    }

    private static final class SessionRequests {
        final Long2ObjectHashMap<SentRequest> byRequestId = new Long2ObjectHashMap<>();
        final Long2ObjectHashMap<SentRequest> byOrderId = new Long2ObjectHashMap<>();
        final IntHashSet partitions = new IntHashSet();
        long lowestRequestId = Long.MAX_VALUE;
        long highestRequestId;
    }
}
