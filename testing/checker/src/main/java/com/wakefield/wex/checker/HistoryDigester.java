package com.wakefield.wex.checker;

import com.wakefield.wex.checker.ReceivedStream.Login;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.ReportId;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.feed.FeedDigester;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Reads one history once: checks what needs no other data, and digests the rest. */
final class HistoryDigester implements HistoryListener {
    private final Findings findings = new Findings();
    private final RequestTracker requests = new RequestTracker(findings);
    private final Long2ObjectHashMap<ReceivedStream> streams = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<FixSessionChecker> fixSessions = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<CancelFinalityChecker> cancelCheckers = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<DropCopyOrderChecker> dropCopyCheckers = new Int2ObjectHashMap<>();
    private final CancelWaitChecker cancelWaits = new CancelWaitChecker(findings);
    private final List<ReportId> presumedDeferredAnswers = new ArrayList<>();
    private long requestCount;
    private long reportCount;

    private HistoryDigester() {}

    static HistoryDigest computeDigest(History history, long transitAllowanceNs) {
        HistoryDigester orders = new HistoryDigester();
        FeedDigester feeds = new FeedDigester(orders.findings);
        boolean predatesAttributes = predatesAttributes(history);
        SequencingDelayChecker delays =
                new SequencingDelayChecker(orders.findings, predatesAttributes ? transitAllowanceNs : 0);
        long id = history.getName().hashCode();
        try (HistoryReader reader = history.openReader()) {
            while (reader.readNext()) {
                id = Hashes.combine(id, reader.getTimeNs());
                reader.dispatchRecord(orders);
                reader.dispatchRecord(feeds);
                reader.dispatchRecord(delays);
            }
        }
        orders.requests.checkAllAnswered();
        orders.fixSessions.values().forEach(FixSessionChecker::checkGapsFilled);
        List<StreamDigest> streamDigests = orders.streams.values().stream()
                .flatMap(stream -> stream.buildDigests(predatesAttributes).stream())
                .toList();
        return new HistoryDigest(
                history.getName(),
                id,
                orders.requestCount,
                orders.reportCount,
                feeds.getBookCount(),
                feeds.getUnreadNs(),
                feeds.getRecordingEndNs(),
                orders.cancelWaits.getUnexplainedWaitCount(),
                delays.getTiming(),
                orders.presumedDeferredAnswers,
                streamDigests,
                feeds.buildDigests(),
                orders.findings.getViolations());
    }

    @Override
    public void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {
        requestCount++;
        getCancelChecker(session)
                .addRequest(requests.addRequest(session, request, attributes, cancelWaits.computeSendTimeNs(timeNs)));
    }

    @Override
    public void onStreamOpened(int receivingSession, StreamOpenedDecoder stream, long timeNs) {
        requests.addPartition(receivingSession, stream.partition());
        Login login = new Login(stream.nextReportSequence(), stream.lastReportSequence(), stream.highestOrderId());
        getOrOpenStream(receivingSession, stream.session(), stream.partition(), login)
                .setLatestLogin(login);
    }

    @Override
    public void onFixMessage(int session, FixDelivery delivery, long msgSeqNum, long nextSeqNum) {
        fixSessions
                .computeIfAbsent(session, unused -> new FixSessionChecker(session, findings))
                .checkSeqNum(delivery, msgSeqNum, nextSeqNum);
    }

    @Override
    public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
        reportCount++;
        FixSessionChecker fixSession = fixSessions.get(receivingSession);
        if (fixSession != null && receivingSession == report.session()) {
            fixSession.checkOrderState(report);
        }
        if (report.reportSequence() == 0) {
            checkGatewayReport(report);
            return;
        }
        ReceivedStream stream =
                getOrOpenStream(receivingSession, report.session(), report.partition(), Login.START_OF_DAY);
        StreamHasher hasher = stream.checkReport(report);
        if (hasher == null) {
            return;
        }
        SentRequest request = null;
        if (report.requestId() != 0 && receivingSession == report.session()) {
            if (!stream.predatesLatestLogin(report) || requests.hasRequest(report)) {
                request = requests.checkAnswer(report, fixSession != null);
            } else if (stream.isPresumedDeferred(report) && requests.isForUnsentRequest(report)) {
                presumedDeferredAnswers.add(ReportId.of(report));
            }
        }
        if (request != null) {
            cancelWaits.checkAnswer(request, report.partition(), fixSession != null, timeNs);
        }
        if (receivingSession == report.session()) {
            getCancelChecker(receivingSession).checkReport(report, request);
        } else {
            dropCopyCheckers
                    .computeIfAbsent(receivingSession, session -> new DropCopyOrderChecker(session, findings))
                    .checkReport(report);
        }
        // A FIX drop copy cannot tell which reports are answers.
        if (StreamHasher.needsRequest(report) || receivingSession != report.session()) {
            if (request == null) {
                hasher.addUnknownRequest();
            } else {
                hasher.addRequest(
                        fixSession == null ? request.hash : request.termsHash,
                        fixSession != null && !stream.tryAdvanceRequestId(request.requestId));
            }
        }
        hasher.addReport(report);
    }

    private static boolean predatesAttributes(History history) {
        try (HistoryReader reader = history.openReader()) {
            return reader.readNext() && reader.predatesAttributes();
        }
    }

    private void checkGatewayReport(ReportDecoder report) {
        SentRequest request = requests.checkAnswer(report, fixSessions.containsKey(report.session()));
        // A FIX gateway also refuses a cancel for a fault of its own fields, such as a repeated ClOrdID.
        if (request != null && !fixSessions.containsKey(report.session())) {
            getCancelChecker(report.session()).addUnsequencedAnswer(request);
        }
        boolean isGatewayAnswer = switch (report.reportType()) {
            case BUSY, UNAVAILABLE, REJECTED, DUPLICATE -> true;
            case NOT_OPEN -> fixSessions.containsKey(report.session());
            default -> false;
        };
        if (!isGatewayAnswer) {
            findings.addViolation(Promise.REPORT_SEQUENCE, "a matcher's report has no sequence: " + report);
        }
    }

    private CancelFinalityChecker getCancelChecker(int session) {
        return cancelCheckers.computeIfAbsent(session, unused -> new CancelFinalityChecker(findings));
    }

    private ReceivedStream getOrOpenStream(int receivingSession, int session, int partition, Login login) {
        long key = Hashing.compoundKey(receivingSession, StreamId.toKey(session, partition));
        ReceivedStream stream = streams.get(key);
        if (stream == null) {
            StreamId id = new StreamId(session, partition, fixSessions.containsKey(receivingSession));
            stream = new ReceivedStream(id, receivingSession, login, findings);
            streams.put(key, stream);
        }
        return stream;
    }
}
