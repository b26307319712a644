package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.FeedDigest;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import com.wakefield.wex.checker.feed.FeedVerifier;
import com.wakefield.wex.checker.feed.PartitionOutages;
import com.wakefield.wex.checker.feed.RecordedFeed;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the matching of one symbol without a journal. The first event of each input says what the input was, so the
 * reference book can execute the inputs in the order of their symbol sequences, up to the first one that is missing.
 *
 * <p>Histories hold neither the members of sessions nor the limits, so a symbol is checked only up to the first input
 * whose matching self-trade prevention, a collar or the sweep limit has changed, or the first trade break.
 */
final class SymbolReplay {
    private static final Set<Reason> PROTECTION_REASONS =
            Set.of(Reason.SELF_TRADE, Reason.PRICE_COLLAR, Reason.PRICE_BAND, Reason.SWEEP_LIMIT);

    private final ReferenceBook book;
    private final RecordedFeed recordedFeed;
    private final FeedVerifier feeds;
    private final Findings findings = new Findings();

    /** Events that were received before the reference book reached them, by key. */
    private Long2ObjectHashMap<ReceivedEvent> receivedEvents = new Long2ObjectHashMap<>();

    /** Events of the reference book that have not been received yet, by key. */
    private final Long2ObjectHashMap<SymbolEvent> expectedEvents = new Long2ObjectHashMap<>();

    private long discardedEventCount;

    /** Set at the first wrong event, because the later ones would only repeat that violation. */
    private boolean diverged;

    private long divergedSequence = Long.MAX_VALUE;

    /** The first cancel that replaced a trade. Another session may receive a later, differing event before it. */
    private long firstProtectionSequence = Long.MAX_VALUE;

    /** The feed violations up to the first input that had any. Later ones may be due to a protection. */
    private List<Violations> firstFeedViolations;

    private long firstFeedViolationSequence;

    SymbolReplay(long symbol, List<FeedDigest> feedDigests) {
        this.book = new ReferenceBook(symbol, this::onExpectedReport);
        this.recordedFeed = new RecordedFeed(symbol, feedDigests);
        this.feeds = new FeedVerifier(book, recordedFeed, new PartitionOutages(), findings);
        this.firstFeedViolations = findings.getViolations();
    }

    /** Adds a received event. {@code terms} are those of the request that it answers. */
    void addEvent(ReportDecoder report, RequestTerms terms) {
        SymbolEvent event = SymbolEvent.fromReport(report);
        if (PROTECTION_REASONS.contains(event.reason()) || event.type() == ReportType.BROKEN) {
            firstProtectionSequence = Math.min(firstProtectionSequence, event.symbolSequence());
        }
        if (diverged) {
            discardedEventCount++;
        } else if (event.symbolSequence() <= book.getSymbolSequence()) {
            compareEvents(event, expectedEvents.remove(event.getKey()));
        } else if (receivedEvents.put(
                        event.getKey(),
                        new ReceivedEvent(event, terms, copyEnterAttributes(report), report.timestampNs()))
                != null) {
            compareEvents(event, null);
        } else if (event.symbolSequence() == book.getSymbolSequence() + 1) {
            executeReceivedInputs();
        }
    }

    boolean needsJournal() {
        return firstProtectionSequence != Long.MAX_VALUE && firstProtectionSequence <= divergedSequence;
    }

    List<Violations> findViolations() {
        Findings result = new Findings();
        if (!needsJournal()) {
            result.addViolations(findings.getViolations());
        } else if (firstFeedViolationSequence < firstProtectionSequence) {
            result.addViolations(firstFeedViolations);
        }
        result.addViolations(recordedFeed.checkBooks(needsJournal() ? firstProtectionSequence - 1 : Long.MAX_VALUE));
        return result.getViolations();
    }

    int getBufferedEventCount() {
        return receivedEvents.size();
    }

    void discardBufferedEvents() {
        discardedEventCount += receivedEvents.size();
        receivedEvents = new Long2ObjectHashMap<>();
    }

    long getUncheckedEventCount() {
        return discardedEventCount + receivedEvents.size();
    }

    int getUnreceivedEventCount() {
        return expectedEvents.size();
    }

    boolean hasUncheckedBooks() {
        return feeds.hasUncheckedBooks();
    }

    private void executeReceivedInputs() {
        while (!diverged) {
            ReceivedEvent next = receivedEvents.get(SymbolEvent.toKey(book.getSymbolSequence() + 1));
            if (next == null) {
                return;
            }
            executeInput(next.event(), next.terms(), next.attributes());
            feeds.onInputEnd(next.timestampNs());
            if (!diverged && firstFeedViolations.isEmpty() && findings.hasViolations()) {
                firstFeedViolations = findings.getViolations();
                firstFeedViolationSequence = book.getSymbolSequence();
            }
        }
    }

    private void executeInput(SymbolEvent event, RequestTerms terms, Attributes attributes) {
        SymbolEvent.Order order = event.order();
        boolean open = book.isOpen(order.session(), order.firstOrderId());
        if (event.type() == ReportType.ACCEPTED && !open) {
            book.enterOrder(
                    order.session(),
                    order.orderId(),
                    order.side(),
                    event.quantity(),
                    event.price(),
                    terms.timeInForce(),
                    attributes);
        } else if (event.type() == ReportType.REPLACED && open) {
            book.replaceOrder(order.session(), order.firstOrderId(), order.orderId(), event.quantity(), event.price());
        } else if (event.type() == ReportType.CANCELED && open && event.reason() != Reason.UNFILLED_REMAINDER) {
            book.cancelOrder(order.session(), order.firstOrderId(), terms.cancelQuantity(), event.reason());
        } else {
            compareEvents(event, null);
        }
    }

    private static Attributes copyEnterAttributes(ReportDecoder report) {
        return report.reportType() == ReportType.ACCEPTED ? Attributes.copyFrom(report) : Attributes.NONE;
    }

    private void onExpectedReport(ReportDecoder report) {
        SymbolEvent expected = SymbolEvent.fromReport(report);
        ReceivedEvent received = receivedEvents.remove(expected.getKey());
        if (received == null) {
            expectedEvents.put(expected.getKey(), expected);
        } else {
            compareEvents(received.event(), expected);
        }
    }

    private void compareEvents(SymbolEvent received, @Nullable SymbolEvent expected) {
        if (!diverged && !received.equals(expected)) {
            diverged = true;
            divergedSequence = received.symbolSequence();
            findings.addViolation(
                    Promise.EVENT_SEQUENCE,
                    Symbols.decode(book.getSymbol()) + ": received " + received
                            + (expected == null
                                    ? ", which reuses a sequence or follows from no input"
                                    : ", expected " + expected));
        }
    }

    /** The fields of a request that its answer does not repeat. */
    record RequestTerms(TimeInForce timeInForce, int cancelQuantity) {
        static final RequestTerms DEFAULT = new RequestTerms(TimeInForce.DAY, 0);

        /** For the second answer to a resent partial cancel, which removes no shares. */
        static final RequestTerms REPEATED_CANCEL = new RequestTerms(TimeInForce.DAY, MarketRules.MAX_QUANTITY);
    }

    private record ReceivedEvent(SymbolEvent event, RequestTerms terms, Attributes attributes, long timestampNs) {}
}
