package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.JournalDigest.EntryId;
import com.wakefield.wex.checker.digest.JournalDigest.EntrySample;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Replays one replica's journal through the reference book: digests the reports and checks the recorded feeds. */
final class JournalDigester {
    private static final int ENTRY_SAMPLE_INTERVAL_BYTES = 1 << 20;

    private final ReplicaJournal journal;
    private final List<HistoryDigest> histories;
    private final Map<Long, List<FeedDigest>> feedsBySymbol;
    private final Map<StreamId, List<Long>> requestedCheckpoints = new HashMap<>();
    private final Findings findings = new Findings();
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<FeedVerifier> feeds = new Long2ObjectHashMap<>();
    private final List<FeedVerifier> changedFeeds = new ArrayList<>();
    private final List<EntrySample> entrySamples = new ArrayList<>();
    private final Frame frame = new Frame();
    private final OrderInputDecoder orderInput = new OrderInputDecoder();
    private final ReferenceExchange exchange = new ReferenceExchange(this::onReport);
    private @Nullable EntrySample lastEntry;
    private @Nullable String incompleteReason;
    private long endPosition;

    /** The replay checks the feeds of {@code histories}, and adds checkpoints where their streams start and end. */
    JournalDigester(ReplicaJournal journal, List<HistoryDigest> histories) {
        this.journal = journal;
        this.histories = histories;
        this.feedsBySymbol = FeedVerifier.groupBySymbol(histories);
        histories.stream()
                .flatMap(history -> history.streams().stream())
                .forEach(stream -> requestedCheckpoints
                        .computeIfAbsent(stream.id(), unused -> new ArrayList<>())
                        .addAll(List.of(stream.getStartSequence(), stream.getLastSequence())));
    }

    JournalDigest computeDigest() {
        try {
            journal.entries().forEachEntry(this::onEntry);
        } catch (IOException | UncheckedIOException e) {
            incompleteReason = "is unreadable from position " + endPosition + ": " + e.getMessage();
        }
        if (lastEntry != null) {
            entrySamples.add(lastEntry);
        } else if (incompleteReason == null) {
            incompleteReason = "is empty";
        }
        if (incompleteReason == null) {
            feeds.values().forEach(FeedVerifier::onJournalEnd);
        }
        Map<Long, Integer> checkedFeedCounts = new TreeMap<>();
        for (HistoryDigest history : histories) {
            checkedFeedCounts.put(history.id(), (int) history.feeds().stream()
                    .filter(feed -> feeds.containsKey(feed.symbol()))
                    .count());
        }
        List<StreamDigest> streams = sessions.values().stream()
                .map(session -> session.hasher.buildDigest())
                .toList();
        return new JournalDigest(
                journal.name(),
                journal.partition(),
                incompleteReason,
                entrySamples,
                streams,
                checkedFeedCounts,
                findings.getViolations());
    }

    private void onEntry(LogRecord entry) {
        if (entry.getPosition() != endPosition) {
            incompleteReason = "lacks the entry at position " + endPosition;
            return;
        }
        EntrySample sample = new EntrySample(new EntryId(entry.getEpoch(), entry.getPosition()), entry.getChecksum());
        if (lastEntry == null
                || lastEntry.id().epoch() != entry.getEpoch()
                || lastEntry.id().position() / ENTRY_SAMPLE_INTERVAL_BYTES
                        != endPosition / ENTRY_SAMPLE_INTERVAL_BYTES) {
            entrySamples.add(sample);
        }
        lastEntry = sample;
        endPosition = entry.getEndPosition();
        entry.forEachInput(frame, this::onInput);
    }

    private void onInput(long timestampNs, Frame input) {
        exchange.onInput(timestampNs, input);
        for (FeedVerifier feed : changedFeeds) {
            feed.onInputEnd(timestampNs);
        }
        changedFeeds.clear();
        if (input.getType() == LoginInputDecoder.TEMPLATE_ID) {
            // A history that this replay was not given most likely starts at a login.
            getSession(input.decode(new LoginInputDecoder()).session()).hasher.addCheckpoint();
        } else if (input.getType() == ListSymbolInputDecoder.TEMPLATE_ID) {
            addFeedVerifier(input.decode(new ListSymbolInputDecoder()).symbol());
        }
    }

    private void addFeedVerifier(long symbol) {
        List<FeedDigest> recordedFeeds = feedsBySymbol.get(symbol);
        if (recordedFeeds != null && !feeds.containsKey(symbol)) {
            feeds.put(
                    symbol,
                    new FeedVerifier(Objects.requireNonNull(exchange.findBook(symbol)), recordedFeeds, findings));
        }
    }

    private void onReport(ReportDecoder report) {
        Session session = getSession(report.session());
        if (StreamHasher.needsRequest(report)) {
            frame.decode(orderInput);
            boolean reordered =
                    orderInput.loginNumber() == session.loginNumber && report.requestId() <= session.requestId;
            session.loginNumber = orderInput.loginNumber();
            session.requestId = report.requestId();
            session.hasher.addRequest(Hashes.hashRequest(orderInput.request()), reordered);
        }
        session.hasher.addReport(report);
        FeedVerifier feed = feeds.get(report.symbol());
        if (feed != null) {
            changedFeeds.add(feed);
        }
    }

    private Session getSession(int session) {
        return sessions.computeIfAbsent(session, this::createSession);
    }

    private Session createSession(int session) {
        StreamId id = new StreamId(session, journal.partition());
        return new Session(new StreamHasher(id, session, 0, requestedCheckpoints.getOrDefault(id, List.of())));
    }

    /** A session's reports, with the login number and ID of its last answered request. */
    private static final class Session {
        final StreamHasher hasher;
        int loginNumber;
        long requestId;

        Session(StreamHasher hasher) {
            this.hasher = hasher;
        }
    }
}
