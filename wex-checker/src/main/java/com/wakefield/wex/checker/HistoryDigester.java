package com.wakefield.wex.checker;

import com.wakefield.wex.checker.ReceivedStream.Login;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;

/** Reads one history once: checks what needs no other data, and digests the rest. */
final class HistoryDigester implements HistoryListener {
    private final Findings findings = new Findings();
    private final RequestTracker requests = new RequestTracker(findings);
    private final Long2ObjectHashMap<ReceivedStream> streams = new Long2ObjectHashMap<>();
    private long requestCount;
    private long reportCount;

    private HistoryDigester() {}

    static HistoryDigest computeDigest(History history) {
        HistoryDigester orders = new HistoryDigester();
        FeedDigester feeds = new FeedDigester(orders.findings);
        long id = history.getName().hashCode();
        try (HistoryReader reader = history.openReader()) {
            while (reader.readNext()) {
                id = Hashes.combine(id, reader.getTimeNs());
                reader.dispatchRecord(orders);
                reader.dispatchRecord(feeds);
            }
        }
        orders.requests.checkAllAnswered();
        List<StreamDigest> streamDigests = orders.streams.values().stream()
                .flatMap(stream -> stream.buildDigests().stream())
                .toList();
        return new HistoryDigest(
                history.getName(),
                id,
                orders.requestCount,
                orders.reportCount,
                feeds.getBookCount(),
                streamDigests,
                feeds.buildDigests(),
                orders.findings.getViolations());
    }

    @Override
    public void onRequest(int session, RequestDecoder request, long timeNs) {
        requestCount++;
        requests.addRequest(session, request);
    }

    @Override
    public void onStreamOpened(int receivingSession, StreamOpenedDecoder stream, long timeNs) {
        requests.addPartition(receivingSession, stream.partition());
        Login login = new Login(stream.nextReportSequence(), stream.lastReportSequence(), stream.highestOrderId());
        getOrOpenStream(receivingSession, stream.session(), stream.partition(), login)
                .setLatestLogin(login);
    }

    @Override
    public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
        reportCount++;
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
        if (report.requestId() != 0
                && receivingSession == report.session()
                && (!stream.predatesLatestLogin(report) || requests.hasRequest(report))) {
            request = requests.checkAnswer(report);
        }
        if (StreamHasher.needsRequest(report)) {
            if (request == null) {
                hasher.addUnknownRequest();
            } else {
                hasher.addRequest(request.hash, false);
            }
        }
        hasher.addReport(report);
    }

    private void checkGatewayReport(ReportDecoder report) {
        requests.checkAnswer(report);
        switch (report.reportType()) {
            case BUSY, UNAVAILABLE, REJECTED, DUPLICATE -> {}
            default -> findings.addViolation(Promise.REPORT_SEQUENCE, "a matcher's report has no sequence: " + report);
        }
    }

    private ReceivedStream getOrOpenStream(int receivingSession, int session, int partition, Login login) {
        long key = Hashing.compoundKey(receivingSession, StreamId.toKey(session, partition));
        ReceivedStream stream = streams.get(key);
        if (stream == null) {
            stream = new ReceivedStream(new StreamId(session, partition), receivingSession, login, findings);
            streams.put(key, stream);
        }
        return stream;
    }
}
