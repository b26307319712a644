package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which mass cancel runs a step, and when. */
final class MassCancelSchedule {
    private final Reporter reporter;
    private final List<ReferenceBook> books;
    private final ReferenceAuctionSchedule auctions;
    private final Set<ReferenceSession> waitingSessions = new HashSet<>();
    private long lastRank;

    MassCancelSchedule(Reporter reporter, List<ReferenceBook> books, ReferenceAuctionSchedule auctions) {
        this.auctions = auctions;
        this.reporter = reporter;
        this.books = books;
    }

    boolean isEmpty() {
        return waitingSessions.isEmpty();
    }

    void startRequested(MassCancel massCancel) {
        if (mustWait(massCancel) || !massCancel.runStep()) {
            ReferenceSession session = addWaiting(massCancel);
            if (reporter.rules.version() > 1 && session.unfinishedMassCancels.getFirst() != massCancel) {
                runOldest(session, getRank(session));
            }
        }
    }

    /** Starts one for each selected session that has open orders. */
    void startUnrequested(Predicate<ReferenceSession> filter, Reason reason) {
        startUnrequested(filter, null, reason);
    }

    /** Starts one for each selected session that has open orders, in {@code book} or, if that is null, in all. */
    void startUnrequested(Predicate<ReferenceSession> filter, @Nullable ReferenceBook book, Reason reason) {
        startUnrequested(filter, book, reason, false);
    }

    void startUnrequested(
            Predicate<ReferenceSession> filter, @Nullable ReferenceBook book, Reason reason, boolean defersRemoval) {
        List<Integer> ids = reporter.findSessions(filter.and(session -> session.openOrderCount > 0));
        for (int id : ids) {
            MassCancel massCancel = new MassCancel(
                    id, reporter.getSession(id).highestOrderId, reason, book == null ? books : List.of(book), reporter);
            massCancel.symbol = book == null ? Symbols.ALL : book.getSymbol();
            if (defersRemoval || id != ids.get(0) || mustWait(massCancel) || !massCancel.runStep()) {
                addWaiting(massCancel);
            }
        }
    }

    /** After that, each selected session that has several unfinished ones runs a step of its oldest. */
    void startForMember(Predicate<ReferenceSession> filter, @Nullable ReferenceBook book) {
        startUnrequested(filter, book, Reason.MEMBER_CANCEL);
        for (int id : reporter.findSessions(filter.and(session -> session.unfinishedMassCancels.size() > 1))) {
            runOldest(reporter.getSession(id), getRank(reporter.getSession(id)));
        }
    }

    void runNextStep() {
        if (!isEmpty()) {
            runOldest(
                    Collections.min(waitingSessions, Comparator.comparingLong(MassCancelSchedule::getRank)),
                    ++lastRank);
        }
    }

    private boolean mustWait(MassCancel massCancel) {
        return reporter.rules.version() >= 3 && waitingSessions.contains(reporter.getSession(massCancel.session));
    }

    private ReferenceSession addWaiting(MassCancel massCancel) {
        ReferenceSession session = reporter.getSession(massCancel.session);
        massCancel.rank = ++lastRank;
        session.unfinishedMassCancels.add(massCancel);
        waitingSessions.add(session);
        return session;
    }

    /** In version 1 of the rules, a rank never changes. */
    private void runOldest(ReferenceSession session, long nextRank) {
        Deque<MassCancel> massCancels = session.unfinishedMassCancels;
        if (massCancels.getFirst().runStep()) {
            massCancels.removeFirst();
        } else if (massCancels.getFirst().isHeldUpByAuction()) {
            auctions.continueForRequest(MarketRules.MASS_CANCEL_STEP_SIZE);
        }
        if (massCancels.isEmpty()) {
            waitingSessions.remove(session);
        } else if (reporter.rules.version() > 1) {
            massCancels.getFirst().rank = nextRank;
        }
    }

    private static long getRank(ReferenceSession session) {
        return session.unfinishedMassCancels.getFirst().rank;
    }
}
