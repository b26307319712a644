package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.JournalDigest;
import com.wakefield.wex.checker.digest.JournalDigest.EntrySample;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.ReportId;
import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.StreamId;
import com.wakefield.wex.checker.feed.FeedVerifier;
import com.wakefield.wex.checker.feed.PartitionOutages;
import com.wakefield.wex.checker.feed.RecordedFeed;
import com.wakefield.wex.checker.history.Futures;
import com.wakefield.wex.checker.history.Hashes;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.AuctionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.AuctionStepInputDecoder;
import com.wakefield.wex.protocol.codec.DelistInputDecoder;
import com.wakefield.wex.protocol.codec.HaltInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.PartitionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.PreOpenInputDecoder;
import com.wakefield.wex.protocol.codec.RecoveryInputDecoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ShortSaleRestrictionInputDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputDecoder;
import com.wakefield.wex.protocol.codec.TimerInputDecoder;
import com.wakefield.wex.protocol.codec.VolatilityRulesInputDecoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Replays one replica's journal through the reference book: digests the reports and checks the recorded feeds. */
final class JournalDigester {
    private final JournalScan scan;
    private final PartitionOutages outages;

    /** Journals that should be prefixes of this one, by their last entry. */
    private final Map<EntrySample, List<JournalScan>> pendingPrefixes;

    private final Map<JournalScan, List<StreamDigest>> streamsByJournal = new LinkedHashMap<>();
    private final List<HistoryDigest> histories;
    private final Executor executor;
    private final Map<Long, RecordedFeed> feedsBySymbol;
    private final Map<StreamId, List<Long>> requestedCheckpoints = new HashMap<>();
    private final Set<ReportId> presumedDeferredAnswers = new HashSet<>();
    private final Findings findings = new Findings();
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<FeedVerifier> feeds = new Long2ObjectHashMap<>();
    private final List<FeedVerifier> changedFeeds = new ArrayList<>();
    private final Frame frame = new Frame();
    private final AttributeDecoder attributes = new AttributeDecoder();
    private final OrderInputDecoder orderDecoder = new OrderInputDecoder();
    private final ReferenceExchange exchange = new ReferenceExchange(this::onReport);
    private int lastRecoveryNumber;
    private boolean isInRecoveryEntry;

    /** The replay checks the feeds of {@code histories}, and adds checkpoints where their streams start and end. */
    private JournalDigester(
            JournalScan finishedScan, List<JournalScan> prefixes, List<HistoryDigest> histories, Executor executor) {
        this.scan = new JournalScan(finishedScan.getJournal());
        this.outages = finishedScan.getOutages();
        outages.removeOutagesEndingAfter(
                histories.stream().mapToLong(HistoryDigest::feedEndNs).max().orElse(0));
        this.pendingPrefixes = prefixes.stream()
                .collect(Collectors.groupingBy(JournalScan::getLastEntry, LinkedHashMap::new, Collectors.toList()));
        this.histories = histories;
        this.executor = executor;
        histories.forEach(history -> presumedDeferredAnswers.addAll(history.presumedDeferredAnswers()));
        Map<Long, List<FeedDigest>> feedDigests = RecordedFeed.groupBySymbol(histories);
        feedDigests.keySet().retainAll(finishedScan.getListedSymbols());
        this.feedsBySymbol = Futures.mapInParallel(
                        List.copyOf(feedDigests.entrySet()),
                        entry -> new RecordedFeed(entry.getKey(), entry.getValue()),
                        executor)
                .stream()
                .collect(Collectors.toMap(RecordedFeed::getSymbol, feed -> feed));
        histories.stream()
                .flatMap(history -> history.streams().stream())
                .forEach(stream -> requestedCheckpoints
                        .computeIfAbsent(stream.id(), unused -> new ArrayList<>())
                        .addAll(List.of(stream.getStartSequence(), stream.getLastSequence())));
    }

    /**
     * Digests {@code journals}. A journal that is a prefix of another, as most replicas' are, takes its reports from
     * the replay of that one.
     */
    static List<JournalDigest> computeDigests(
            List<ReplicaJournal> journals, List<HistoryDigest> histories, Executor executor) {
        List<JournalScan> scans = new ArrayList<>(
                Futures.mapInParallel(journals, journal -> new JournalScan(journal).readSymbols(), executor));
        scans.sort(
                Comparator.comparing((JournalScan scan) -> scan.getLastEntry().id())
                        .reversed());
        List<List<JournalScan>> groups = new ArrayList<>();
        for (JournalScan scan : scans) {
            groups.stream()
                    .filter(group -> group.get(0).getJournal().partition()
                                    == scan.getJournal().partition()
                            && group.get(0).containsEntry(scan.getLastEntry().id()))
                    .findFirst()
                    .ifPresentOrElse(group -> group.add(scan), () -> groups.add(new ArrayList<>(List.of(scan))));
        }
        List<List<JournalDigest>> digests = Futures.mapInParallel(
                groups,
                group -> new JournalDigester(group.get(0), group.subList(1, group.size()), histories, executor)
                        .replayJournal(),
                executor);
        return digests.stream().flatMap(List::stream).toList();
    }

    private List<JournalDigest> replayJournal() {
        scan.readEntries(this::onEntry);
        if (scan.getIncompleteReason() == null) {
            feeds.values().forEach(FeedVerifier::onJournalEnd);
        }
        Futures.mapInParallel(List.copyOf(feedsBySymbol.values()), feed -> feed.checkBooks(Long.MAX_VALUE), executor)
                .forEach(findings::addViolations);
        List<JournalDigest> digests = new ArrayList<>(List.of(buildDigest(scan, buildStreams())));
        streamsByJournal.forEach((prefix, streams) -> digests.add(buildDigest(prefix, streams)));
        // The checksums of these journals show that they are not prefixes after all.
        pendingPrefixes.values().stream()
                .flatMap(List::stream)
                .forEach(diverged ->
                        digests.addAll(new JournalDigester(diverged, List.of(), histories, executor).replayJournal()));
        return digests;
    }

    private JournalDigest buildDigest(JournalScan source, List<StreamDigest> streams) {
        Map<Long, Integer> checkedFeedCounts = new TreeMap<>();
        for (HistoryDigest history : histories) {
            checkedFeedCounts.put(history.id(), (int) history.feeds().stream()
                    .filter(feed -> feeds.containsKey(feed.symbol()))
                    .count());
        }
        return new JournalDigest(
                source.getJournal().name(),
                source.getJournal().partition(),
                source.getIncompleteReason(),
                source.getSamples(),
                source.getEpochEndsNs(),
                source.getAllowanceStartNs(),
                streams,
                checkedFeedCounts,
                outages.getPostponedDeadlineCount(),
                findings.getViolations());
    }

    private List<StreamDigest> buildStreams() {
        return sessions.values().stream()
                .flatMap(session -> Stream.concat(Stream.of(session.hasher), Stream.ofNullable(session.fixHasher)))
                .map(hasher -> hasher.buildDigest(false))
                .toList();
    }

    private void onEntry(LogRecord entry) {
        // A recovery's halt precedes the move of the sequences, so it repeats the sequence of a void book.
        int recoveryNumber = Recoveries.getRecoveryNumber(entry.getEpoch());
        isInRecoveryEntry = recoveryNumber > lastRecoveryNumber && entry.getPosition() > 0;
        lastRecoveryNumber = recoveryNumber;
        entry.forEachInput(frame, this::onInput);
        checkChangedFeeds(entry.getTimestampNs());
        List<JournalScan> prefixes = pendingPrefixes.remove(scan.getLastEntry());
        if (prefixes != null) {
            prefixes.forEach(prefix -> streamsByJournal.put(prefix, buildStreams()));
        }
    }

    private void onInput(long timestampNs, Frame input) {
        ReferenceBook auctionBook = exchange.findAuctionBook();
        exchange.onInput(timestampNs, input);
        if (auctionBook != null) {
            // A mass cancel can end an auction without a report in its symbol.
            addChangedFeed(auctionBook.getSymbol());
        }
        if (input.getType() == HaltInputDecoder.TEMPLATE_ID
                || input.getType() == MarketHoursInputDecoder.TEMPLATE_ID
                || input.getType() == DelistInputDecoder.TEMPLATE_ID
                || input.getType() == PreOpenInputDecoder.TEMPLATE_ID
                || input.getType() == AuctionStepInputDecoder.TEMPLATE_ID
                || input.getType() == AuctionRulesInputDecoder.TEMPLATE_ID
                || input.getType() == PartitionRulesInputDecoder.TEMPLATE_ID
                || input.getType() == VolatilityRulesInputDecoder.TEMPLATE_ID
                || input.getType() == ShortSaleRestrictionInputDecoder.TEMPLATE_ID
                || input.getType() == TimerInputDecoder.TEMPLATE_ID
                || input.getType() == RecoveryInputDecoder.TEMPLATE_ID) {
            // A change of the status, the bands, a restriction or an imbalance is an event without a report.
            changedFeeds.addAll(feeds.values());
        } else if (input.getType() == SymbolRulesInputDecoder.TEMPLATE_ID) {
            addChangedFeed(input.decode(new SymbolRulesInputDecoder()).symbol());
        } else if (input.getType() == ReferencePriceInputDecoder.TEMPLATE_ID) {
            addChangedFeed(input.decode(new ReferencePriceInputDecoder()).symbol());
        }
        if (!isInRecoveryEntry) {
            checkChangedFeeds(timestampNs);
        }
        if (input.getType() == LoginInputDecoder.TEMPLATE_ID) {
            // A history that this replay was not given most likely starts at a login.
            getSession(input.decode(new LoginInputDecoder()).session()).hasher.addCheckpoint();
        } else if (input.getType() == SymbolRulesInputDecoder.TEMPLATE_ID) {
            addFeedVerifier(input.decode(new SymbolRulesInputDecoder()).symbol());
        }
    }

    private void checkChangedFeeds(long timestampNs) {
        for (FeedVerifier feed : changedFeeds) {
            feed.onInputEnd(timestampNs);
        }
        changedFeeds.clear();
    }

    private void addChangedFeed(long symbol) {
        Optional.ofNullable(feeds.get(symbol)).ifPresent(changedFeeds::add);
    }

    private void addFeedVerifier(long symbol) {
        RecordedFeed recordedFeed = feedsBySymbol.get(symbol);
        if (recordedFeed != null && !feeds.containsKey(symbol)) {
            feeds.put(
                    symbol,
                    new FeedVerifier(
                            Objects.requireNonNull(exchange.findBook(symbol)), recordedFeed, outages, findings));
        }
    }

    private void onReport(ReportDecoder report) {
        if (!presumedDeferredAnswers.isEmpty()
                && presumedDeferredAnswers.contains(ReportId.of(report))
                && exchange.findDeferredCancel() == null) {
            findings.addViolation(
                    Promise.REQUEST_INTEGRITY,
                    "request " + report.requestId() + " of session " + report.session() + " was answered with "
                            + report.reportType() + " but never sent, and no auction had deferred it");
        }
        Session session = getSession(report.session());
        StreamHasher fixHasher = StreamHasher.isEvent(report) ? session.fixHasher : null;
        if (fixHasher != null) {
            fixHasher.skipReportsBefore(report);
        }
        if (StreamHasher.needsRequest(report)) {
            OrderInputDecoder deferredCancel = exchange.findDeferredCancel();
            OrderInputDecoder orderInput = deferredCancel != null ? deferredCancel : frame.decode(orderDecoder);
            attributes.wrap(orderInput);
            boolean reordered =
                    deferredCancel == null && session.recordAnswer(orderInput.loginNumber(), report.requestId());
            session.hasher.addRequest(Hashes.hashRequest(orderInput.request(), attributes), reordered);
            if (fixHasher != null) {
                fixHasher.addRequest(Hashes.hashRequestTerms(orderInput.request(), attributes), reordered);
            }
        }
        session.hasher.addReport(report);
        if (fixHasher != null) {
            fixHasher.addReport(report);
        }
        FeedVerifier feed = feeds.get(report.symbol());
        if (feed != null) {
            changedFeeds.add(feed);
        }
    }

    private Session getSession(int session) {
        return sessions.computeIfAbsent(session, this::createSession);
    }

    private Session createSession(int session) {
        StreamId id = new StreamId(session, scan.getJournal().partition());
        StreamId fixId = new StreamId(session, id.partition(), true);
        // A journal does not say which sessions use FIX.
        boolean isOnlyNative = requestedCheckpoints.containsKey(id) && !requestedCheckpoints.containsKey(fixId);
        return new Session(createHasher(id), isOnlyNative ? null : createHasher(fixId));
    }

    private StreamHasher createHasher(StreamId id) {
        return new StreamHasher(id, id.session(), 0, requestedCheckpoints.getOrDefault(id, List.of()));
    }

    /** A session's reports, with the login number and ID of its last answered request. */
    private static final class Session {
        final StreamHasher hasher;
        final @Nullable StreamHasher fixHasher;
        int loginNumber;
        long requestId;

        Session(StreamHasher hasher, @Nullable StreamHasher fixHasher) {
            this.hasher = hasher;
            this.fixHasher = fixHasher;
        }

        /** Returns whether the request was sequenced after a later one of its login. */
        boolean recordAnswer(int answeredLoginNumber, long answeredRequestId) {
            // A negative ID is a FIX gateway's digest of a ClOrdID. The history shows the order of those requests.
            boolean reordered =
                    answeredRequestId > 0 && answeredLoginNumber == loginNumber && answeredRequestId <= requestId;
            loginNumber = answeredLoginNumber;
            requestId = answeredRequestId;
            return reordered;
        }
    }
}
