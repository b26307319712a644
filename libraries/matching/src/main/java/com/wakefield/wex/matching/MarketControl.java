package com.wakefield.wex.matching;

import com.wakefield.wex.matching.auction.AuctionRunner;
import com.wakefield.wex.matching.trade.TradeBreaker;
import com.wakefield.wex.matching.volatility.BandControl;
import com.wakefield.wex.matching.volatility.ShortSaleControl;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.auction.AuctionRules;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.auction.VolatilityRules;
import com.wakefield.wex.protocol.codec.AuctionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.AuctionStepInputDecoder;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.DelistInputDecoder;
import com.wakefield.wex.protocol.codec.DisconnectInputDecoder;
import com.wakefield.wex.protocol.codec.HaltInputDecoder;
import com.wakefield.wex.protocol.codec.HistoryInputDecoder;
import com.wakefield.wex.protocol.codec.KillSwitchInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputDecoder;
import com.wakefield.wex.protocol.codec.MemberNameInputDecoder;
import com.wakefield.wex.protocol.codec.OperatorCancelInputDecoder;
import com.wakefield.wex.protocol.codec.PartitionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.PreOpenInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RecoveryInputDecoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputDecoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.ShortSaleRestrictionInputDecoder;
import com.wakefield.wex.protocol.codec.SkipIdsInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputDecoder;
import com.wakefield.wex.protocol.codec.TimerInputDecoder;
import com.wakefield.wex.protocol.codec.TradeBreakInputDecoder;
import com.wakefield.wex.protocol.codec.VolatilityRulesInputDecoder;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.SessionRules;
import com.wakefield.wex.protocol.trade.TradeBreak;
import java.util.List;

/** Applies the inputs that are not order messages: logins, reference data and operators' commands. */
final class MarketControl {
    private final MarketState state;
    private final MassCanceler massCanceler;
    private final OperatorCanceler operatorCanceler;
    private final ReportWriter reports;
    private final StatusControl statuses;
    private final TradeBreaker tradeBreaker;
    private final BandControl bands;
    private final ShortSaleControl shortSales;
    private final AuctionRunner auctions;
    private final TimerInputDecoder timerDecoder = new TimerInputDecoder();
    private final MarkInputDecoder markDecoder = new MarkInputDecoder();

    MarketControl(
            MarketState state,
            Matcher matcher,
            MassCanceler massCanceler,
            StatusControl statuses,
            AuctionRunner auctions,
            ReportWriter reports,
            BookEventPublisher bookEvents) {
        this.state = state;
        this.massCanceler = massCanceler;
        this.statuses = statuses;
        this.auctions = auctions;
        this.reports = reports;
        operatorCanceler = new OperatorCanceler(state, matcher, massCanceler);
        bands = new BandControl(state, matcher, statuses, reports, bookEvents);
        shortSales = new ShortSaleControl(state, reports, bookEvents);
        tradeBreaker = new TradeBreaker(state, bands, shortSales, reports, bookEvents);
    }

    void applyInput(Frame input) {
        switch (input.getType()) {
            case ContinueInputDecoder.TEMPLATE_ID -> massCanceler.continueNextMassCancel();
            case LoginInputDecoder.TEMPLATE_ID -> onLogin(input.decode(new LoginInputDecoder()));
            case MarkInputDecoder.TEMPLATE_ID -> onMark(input.decode(markDecoder));
            case StartDayInputDecoder.TEMPLATE_ID -> onStartDay(input.decode(new StartDayInputDecoder()));
            case PartitionRulesInputDecoder.TEMPLATE_ID ->
                onPartitionRules(input.decode(new PartitionRulesInputDecoder()));
            case ReferencePriceInputDecoder.TEMPLATE_ID ->
                onReferencePrice(input.decode(new ReferencePriceInputDecoder()));
            case DelistInputDecoder.TEMPLATE_ID -> onDelist(input.decode(new DelistInputDecoder()));
            case SymbolRulesInputDecoder.TEMPLATE_ID -> onSymbolRules(input.decode(new SymbolRulesInputDecoder()));
            case SessionRulesInputDecoder.TEMPLATE_ID -> onSessionRules(input.decode(new SessionRulesInputDecoder()));
            case MemberNameInputDecoder.TEMPLATE_ID -> {
                MemberNameInputDecoder name = input.decode(new MemberNameInputDecoder());
                findOrAddSession(name.session()).setMemberName(name.member());
            }
            case MarketHoursInputDecoder.TEMPLATE_ID -> onMarketHours(input.decode(new MarketHoursInputDecoder()));
            case HaltInputDecoder.TEMPLATE_ID -> statuses.applyHalt(input.decode(new HaltInputDecoder()));
            case PreOpenInputDecoder.TEMPLATE_ID -> statuses.openMarket(true);
            case AuctionStepInputDecoder.TEMPLATE_ID -> {
                auctions.runStep();
                expireOrdersIfDue();
                bands.runStep();
            }
            case TimerInputDecoder.TEMPLATE_ID -> {
                auctions.advanceTime(input.decode(timerDecoder).timeNs());
                bands.advanceTime();
            }
            case VolatilityRulesInputDecoder.TEMPLATE_ID ->
                onVolatilityRules(VolatilityRules.decode(input.decode(new VolatilityRulesInputDecoder())));
            case ShortSaleRestrictionInputDecoder.TEMPLATE_ID ->
                shortSales.applyRestriction(input.decode(new ShortSaleRestrictionInputDecoder()));
            case AuctionRulesInputDecoder.TEMPLATE_ID ->
                onAuctionRules(AuctionRules.decode(input.decode(new AuctionRulesInputDecoder())));
            case KillSwitchInputDecoder.TEMPLATE_ID -> onKillSwitch(input.decode(new KillSwitchInputDecoder()));
            case OperatorCancelInputDecoder.TEMPLATE_ID ->
                operatorCanceler.applyCancel(input.decode(new OperatorCancelInputDecoder()));
            case TradeBreakInputDecoder.TEMPLATE_ID -> tradeBreaker.applyBreak(TradeBreak.decode(input));
            case DisconnectInputDecoder.TEMPLATE_ID -> onDisconnect(input.decode(new DisconnectInputDecoder()));
            case AuditInputDecoder.TEMPLATE_ID -> onAudit(input.decode(new AuditInputDecoder()));
            case HistoryInputDecoder.TEMPLATE_ID -> state.startIdRange(reports.getTimestampNs());
            case SkipIdsInputDecoder.TEMPLATE_ID ->
                state.skipIds(input.decode(new SkipIdsInputDecoder()).count(), reports.getTimestampNs());
            case LoginRenewalInputDecoder.TEMPLATE_ID -> {}
            case RecoveryInputDecoder.TEMPLATE_ID -> onRecovery(input.decode(new RecoveryInputDecoder()));
            default -> throw input.createUnexpectedTypeException();
        }
    }

    private void onLogin(LoginInputDecoder input) {
        Session session = findOrAddSession(input.session());
        if (input.loginNumber() > session.loginNumber) {
            if (session.loginNumber == 0 || !LoginFlags.keepsCancelOnDisconnect(input.loginFlags())) {
                state.setGracePeriodMs(session, input.cancelOnDisconnectMs());
            }
            session.loginNumber = input.loginNumber();
            session.loginToken = input.loginToken();
            session.refuseOrdersUpTo(input.highestSentOrderId());
            recordLogin(session);
        }
    }

    private void recordLogin(Session session) {
        LoginHistory history = session.loginHistory;
        history.addLogin(session.loginNumber, session.highestOrderId);
        if (!state.rules.hasFullLoginHistory()) {
            history.mergeOldestEntries();
        } else if (history.needsCompaction(session.openOrderCount)) {
            history.removeRedundantEntries(state.listFirstOrderIds(session));
        }
    }

    private Session findOrAddSession(int id) {
        boolean isNew = state.findSession(id) == null;
        Session session = state.findOrAddSession(id);
        if (isNew && state.recoveryNumber > 0 && state.rules.recoversLaterNumbers()) {
            // The session may have traded in lost entries.
            reportRecovery(session, 0);
        }
        return session;
    }

    private void onStartDay(StartDayInputDecoder input) {
        PartitionRules rules = PartitionRules.decode(input);
        if (state.tradingDay == 0) {
            state.tradingDay = input.tradingDay();
            state.partition = input.partition();
            state.rules = rules;
            reports.setPartition(state.partition);
        }
    }

    private void onPartitionRules(PartitionRulesInputDecoder input) {
        PartitionRules previousRules = state.rules;
        state.rules = PartitionRules.decode(input);
        state.sweepLimiter.clear();
        state.memberSweepDebts.clear();
        state.getSessions().forEach(session -> session.sweepLimiter.clear());
        if (previousRules.version() == MarketRules.MIN_VERSION && state.rules.version() > previousRules.version()) {
            upgradeState();
        }
        if (!previousRules.requiresSessionRules()) {
            cancelBlockedOrders(state.getSessions());
        }
        if (previousRules.concealsHiddenShares() != state.rules.concealsHiddenShares()) {
            state.books.forEach(statuses::recordImbalanceEvent);
        }
    }

    /** A snapshot of format 2 has no login history, so every replica starts that anew here. */
    private void upgradeState() {
        for (Session session : state.getSessions()) {
            session.loginHistory.clear();
            session.loginHistory.addLogin(session.loginNumber, 0);
        }
        List<Session> distinctSessions =
                state.cancelingSessions.stream().distinct().toList();
        state.cancelingSessions.clear();
        state.cancelingSessions.addAll(distinctSessions);
    }

    private void onReferencePrice(ReferencePriceInputDecoder input) {
        OrderBook book = state.findBook(input.symbol());
        if (book != null) {
            book.setReferencePrice(input.referencePrice());
            bands.onReferencePriceChanged(book);
            shortSales.onReferencePriceChanged(book);
            statuses.recordImbalanceEvent(book);
        }
    }

    private void onAuctionRules(AuctionRules rules) {
        boolean changesCollar = rules.collarBasisPoints() != state.auctions.rules.collarBasisPoints();
        state.auctions.rules = rules;
        if (changesCollar) {
            state.books.forEach(statuses::recordImbalanceEvent);
        }
    }

    private void onVolatilityRules(VolatilityRules rules) {
        boolean changesTest = rules.testsShortSales() != state.bandedBooks.rules.testsShortSales();
        state.bandedBooks.rules = rules;
        if (changesTest) {
            state.books.forEach(shortSales::restartTest);
        }
    }

    private void onDelist(DelistInputDecoder input) {
        OrderBook book = state.findBook(input.symbol());
        if (book != null) {
            book.isDelisted = Booleans.decode(input.delisted());
            statuses.updateStatus(book);
        }
    }

    private void onSymbolRules(SymbolRulesInputDecoder input) {
        boolean isNewListing = state.findBook(input.symbol()) == null;
        OrderBook book = state.findOrAddBook(input.symbol(), input.referencePrice());
        if (isNewListing) {
            shortSales.restartTest(book);
        }
        if (isNewListing && input.haltReason() != 0) {
            statuses.haltNewListing(book, HaltReason.fromCode(input.haltReason()));
        }
        book.collarBasisPoints = input.collarBasisPoints();
        state.updateRestrictions(book);
        bands.setTier(book, Math.min(input.luldTier(), VolatilityRules.MAX_TIER), isNewListing);
    }

    private void onSessionRules(SessionRulesInputDecoder input) {
        Session session = findOrAddSession(input.session());
        long previousMemberId = session.memberId;
        session.rules = SessionRules.decode(input);
        state.updateRestrictions(session);
        if (Booleans.decode(input.cancelsBySide())) {
            state.splitListsBySide(session);
        }
        if (session.memberId != previousMemberId) {
            cancelBlockedOrders(List.of(session));
        }
    }

    /** Applies the kill switch to sessions that were not known as their member's when it was blocked. */
    private void cancelBlockedOrders(List<Session> sessions) {
        if (state.rules.requiresSessionRules()) {
            massCanceler.cancelOpenOrders(
                    sessions.stream()
                            .filter(session -> state.blockedMemberIds.contains(session.memberId))
                            .toList(),
                    Reason.KILL_SWITCH);
        }
    }

    private void onMarketHours(MarketHoursInputDecoder input) {
        if (Booleans.decode(input.open())) {
            statuses.openMarket(false);
        } else if (!state.isMarketClosed) {
            statuses.closeMarket();
            expireOrdersIfDue();
        }
    }

    private void expireOrdersIfDue() {
        if (state.auctions.isExpiryDue()) {
            state.auctions.isClosing = false;
            massCanceler.cancelOpenOrders(state.getSessions(), Reason.MARKET_CLOSED);
        }
    }

    private void onKillSwitch(KillSwitchInputDecoder input) {
        List<Session> sessions = state.getSessions().stream()
                .filter(session -> session.memberId == input.memberId())
                .toList();
        if (!Booleans.decode(input.blocked())) {
            state.blockedMemberIds.remove(input.memberId());
        } else if (state.blockedMemberIds.add(input.memberId())) {
            massCanceler.cancelOpenOrders(sessions, Reason.KILL_SWITCH);
        }
        sessions.forEach(state::updateRestrictions);
    }

    private void onMark(MarkInputDecoder input) {
        Session session = state.findSession(input.session());
        if (session != null && session.isCurrentLogin(input.loginNumber())) {
            session.refuseOrdersUpTo(input.highestOrderId());
        }
    }

    private void onDisconnect(DisconnectInputDecoder input) {
        Session session = state.findSession(input.session());
        if (session != null && session.isCurrentLogin(input.loginNumber())) {
            massCanceler.cancelOpenOrders(
                    List.of(session), null, Reason.DISCONNECTED, Booleans.decode(input.defersRemoval()));
        }
    }

    private void onAudit(AuditInputDecoder input) {
        state.commandIds.add(input.commandId());
    }

    private void onRecovery(RecoveryInputDecoder input) {
        int recoveryNumber = input.recoveryNumber();
        boolean keepsOpenOrders = Booleans.decode(input.keepsOpenOrders());
        if (recoveryNumber <= state.recoveryNumber) {
            return;
        }
        state.recoveryNumber = recoveryNumber;
        if (state.rules.hasClockIdRanges()) {
            state.startIdRange(reports.getTimestampNs());
        } else {
            state.exchangeOrderCount = Recoveries.moveCounter(state.exchangeOrderCount, recoveryNumber);
            state.matchCount = Recoveries.moveCounter(state.matchCount, recoveryNumber);
        }
        for (OrderBook book : state.books) {
            statuses.recordStatusEvent(book, Recoveries.moveCounter(book.getSymbolSequence(), recoveryNumber) + 1);
        }
        for (Session session : state.getSessions()) {
            if (session.rules != null || state.rules.recoversLaterNumbers()) {
                reportRecovery(session, keepsOpenOrders ? session.openOrderCount : 0);
            }
        }
        auctions.continueAuction(Integer.MAX_VALUE);
        if (keepsOpenOrders) {
            return;
        }
        // A lost entry may have canceled or filled any open order, so none may remain for the next input to trade with.
        massCanceler.cancelOpenOrders(state.getSessions(), Reason.PARTITION_RECOVERED);
        while (!state.cancelingSessions.isEmpty()) {
            massCanceler.continueNextMassCancel();
        }
    }

    private void reportRecovery(Session session, int keptOrderCount) {
        long survivingSequence = session.lastReportSequence;
        session.lastReportSequence = Recoveries.moveCounter(survivingSequence, state.recoveryNumber);
        reports.reportRecovery(session, survivingSequence, keptOrderCount);
        session.survivingSequencesByNotice.put(session.lastReportSequence, survivingSequence);
    }
}
