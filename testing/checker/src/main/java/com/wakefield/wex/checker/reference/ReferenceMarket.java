package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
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
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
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
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * A partition's books, rules and trading status, with the inputs other than order messages that change them. Each
 * condition is a set of IDs, from which a book's status is derived.
 */
final class ReferenceMarket {
    final Long2ObjectHashMap<ReferenceBook> booksBySymbol = new Long2ObjectHashMap<>();
    final List<ReferenceBook> books = new ArrayList<>();
    final Set<Long> blockedMemberIds = new HashSet<>();
    final MassCancelSchedule massCancels;
    final ReferenceAuctionSchedule auctions;
    final Map<Long, ReferenceDebt> debtsByMember = new HashMap<>();
    ReferenceDebt debt = ReferenceDebt.NONE;

    /** Each of these two may contain {@link Symbols#ALL}. A symbol that is closed on its own is delisted. */
    private final Set<Long> closedSymbols = new HashSet<>();

    private final Map<Long, HaltReason> haltReasons = new HashMap<>();
    private final Int2ObjectHashMap<Consumer<Frame>> handlersByType = new Int2ObjectHashMap<>();
    private final Reporter reporter;
    private int lastRecoveryNumber;
    private int tradingDay;
    private int breakCount;
    private VolatilityRules volatilityRules = VolatilityRules.INITIAL;

    ReferenceMarket(Reporter reporter) {
        this.reporter = reporter;
        this.auctions = new ReferenceAuctionSchedule(this, reporter);
        this.massCancels = new MassCancelSchedule(reporter, books, auctions);
        addHandler(new StartDayInputDecoder(), this::startDay);
        addHandler(new PartitionRulesInputDecoder(), rules -> changeRules(PartitionRules.decode(rules)));
        addHandler(new SymbolRulesInputDecoder(), this::setSymbolRules);
        addHandler(
                new ReferencePriceInputDecoder(),
                change -> Optional.ofNullable(booksBySymbol.get(change.symbol()))
                        .ifPresent(book -> {
                            book.trades.setReferencePrice(change.referencePrice());
                            book.volatility.restartBands();
                            if (reporter.rules.version() < 5) {
                                book.shortSales.onReferencePrice();
                            }
                            auctions.recordImbalanceEvent(book);
                        }));
        addHandler(new SessionRulesInputDecoder(), this::setSessionRules);
        addHandler(new MemberNameInputDecoder(), name -> addSession(name.session()).memberName = name.member());
        addHandler(new LoginInputDecoder(), this::logIn);
        addHandler(new OperatorCancelInputDecoder(), this::cancelForOperator);
        handlersByType.put(TradeBreakInputDecoder.TEMPLATE_ID, frame -> breakTrade(TradeBreak.decode(frame)));
        addHandler(new MarkInputDecoder(), this::recordRefusals);
        addHandler(new DisconnectInputDecoder(), this::cancelDisconnected);
        addHandler(
                new KillSwitchInputDecoder(),
                command -> blockMember(command.memberId(), Booleans.decode(command.blocked())));
        addHandler(new MarketHoursInputDecoder(), this::setMarketHours);
        addHandler(new PreOpenInputDecoder(), unused -> openMarket(true));
        addHandler(new HaltInputDecoder(), this::applyHalt);
        addHandler(new AuctionRulesInputDecoder(), rules -> changeAuctionRules(AuctionRules.decode(rules)));
        addHandler(new TimerInputDecoder(), timer -> advanceTime(timer.timeNs()));
        addHandler(new VolatilityRulesInputDecoder(), rules -> {
            volatilityRules = VolatilityRules.decode(rules);
            books.forEach(book -> book.shortSales.setEnabled(volatilityRules.testsShortSales()));
        });
        addHandler(
                new ShortSaleRestrictionInputDecoder(),
                restriction -> Optional.ofNullable(booksBySymbol.get(restriction.symbol()))
                        .map(book -> book.shortSales)
                        .ifPresent(
                                Booleans.decode(restriction.lifted())
                                        ? ReferenceShortSales::liftRestriction
                                        : ReferenceShortSales::continueFromPreviousDay));
        addHandler(new AuctionStepInputDecoder(), unused -> {
            auctions.runStep();
            cancelOrdersThroughBands();
        });
        addHandler(new DelistInputDecoder(), this::delistSymbol);
        addHandler(new HistoryInputDecoder(), unused -> reporter.startIdRange(tradingDay));
        addHandler(new SkipIdsInputDecoder(), skip -> reporter.skipIds(tradingDay, skip.count()));
        addHandler(new LoginRenewalInputDecoder(), unused -> {});
        addHandler(
                new RecoveryInputDecoder(),
                recovery -> recoverPartition(recovery.recoveryNumber(), Booleans.decode(recovery.keepsOpenOrders())));
        addHandler(new ContinueInputDecoder(), unused -> massCancels.runNextStep());
        addHandler(new LinkProgressInputDecoder(), unused -> {});
        addHandler(new AuditInputDecoder(), unused -> {});
    }

    void onControlInput(Frame input) {
        Optional.ofNullable(handlersByType.get(input.getType()))
                .orElseThrow(input::createUnexpectedTypeException)
                .accept(input);
    }

    boolean isDelisted(ReferenceBook book) {
        return closedSymbols.contains(book.getSymbol());
    }

    private <T extends MessageDecoderFlyweight> void addHandler(T decoder, Consumer<T> handler) {
        handlersByType.put(decoder.sbeTemplateId(), frame -> handler.accept(frame.decode(decoder)));
    }

    private void startDay(StartDayInputDecoder day) {
        reporter.setPartition(day.partition());
        tradingDay = day.tradingDay();
        reporter.rules = PartitionRules.decode(day);
        addHandler(new StartDayInputDecoder(), unused -> {});
    }

    private void changeRules(PartitionRules rules) {
        boolean leavesVersion1 = reporter.rules.version() == 1 && rules.version() != 1;
        reporter.findSessions(session -> true)
                .forEach(id -> reporter.getSession(id).onRulesChange(leavesVersion1));
        boolean leavesVersion2 = reporter.rules.version() < 3 && rules.version() >= 3;
        boolean leavesVersion4 = reporter.rules.version() < 5 && rules.version() >= 5;
        reporter.rules = rules;
        debt = ReferenceDebt.NONE;
        debtsByMember.clear();
        if (leavesVersion2) {
            massCancels.startUnrequested(this::isBlocked, Reason.KILL_SWITCH);
        }
        if (leavesVersion4) {
            books.forEach(auctions::recordImbalanceEvent);
        }
    }

    private void changeAuctionRules(AuctionRules rules) {
        if (rules.collarBasisPoints() != auctions.rules.collarBasisPoints()) {
            books.forEach(auctions::recordImbalanceEvent);
        }
        auctions.rules = rules;
    }

    private ReferenceSession addSession(int id) {
        ReferenceSession session = reporter.getSession(id);
        if (!session.isJournaled && lastRecoveryNumber > 0 && reporter.rules.version() >= 3) {
            sendRecoveryNotice(id, false);
        }
        session.isJournaled = true;
        return session;
    }

    private void setSessionRules(SessionRulesInputDecoder input) {
        ReferenceSession named = addSession(input.session());
        boolean changesMember = !named.belongsTo(input.memberId());
        named.rules = SessionRules.decode(input);
        if (changesMember && isBlocked(named) && reporter.rules.version() >= 3) {
            massCancels.startUnrequested(session -> session == named, Reason.KILL_SWITCH);
        }
    }

    private boolean isBlocked(ReferenceSession session) {
        return blockedMemberIds.stream().anyMatch(session::belongsTo);
    }

    private void advanceTime(long timeNs) {
        auctions.advanceTime(timeNs);
        for (ReferenceBook book : books) {
            if (book.volatility.advanceTime(auctions.getTimeNs(), volatilityRules, reporter.rules.version())) {
                auctions.scheduleReopening(book, HaltReason.VOLATILITY, volatilityRules.pauseMs(), true);
                auctions.updateStatus(book);
            }
        }
        cancelOrdersThroughBands();
    }

    private void cancelOrdersThroughBands() {
        int count = 0;
        int stepSize = Math.min(AuctionRules.MAX_STEP_SIZE, reporter.rules.maxSweepOrders());
        for (ReferenceBook book : books) {
            for (; count < stepSize && book.volatility.findOrderThroughBand().isPresent(); count++) {
                ReferenceOrder order = book.volatility.findOrderThroughBand().orElseThrow();
                book.cancelOrder(order.session, order.firstOrderId, 0, Reason.PRICE_BAND);
            }
        }
    }

    private void setSymbolRules(SymbolRulesInputDecoder rules) {
        ReferenceBook book = listSymbol(rules.symbol(), rules.referencePrice(), rules.haltReason(), rules.luldTier());
        book.collarBasisPoints = rules.collarBasisPoints();
        book.volatility.setTier(rules.luldTier());
    }

    private ReferenceBook listSymbol(long symbol, int referencePrice, int haltReasonCode, int luldTier) {
        return booksBySymbol.computeIfAbsent(symbol, unused -> {
            if (haltReasonCode != 0) {
                haltReasons.put(symbol, HaltReason.fromCode(haltReasonCode));
            }
            ReferenceBook book = new ReferenceBook(symbol, referencePrice, getStatus(symbol), reporter);
            auctions.updateStatus(book);
            book.volatility.setTier(luldTier);
            book.shortSales.setEnabled(volatilityRules.testsShortSales());
            book.resetSequence();
            book.moveSequence(reporter.rules.version() >= 3 ? lastRecoveryNumber : 0);
            books.add(book);
            return book;
        });
    }

    private void delistSymbol(DelistInputDecoder command) {
        if (booksBySymbol.containsKey(command.symbol())) {
            setMembership(closedSymbols, command.symbol(), Booleans.decode(command.delisted()));
            books.forEach(auctions::updateStatus);
        }
    }

    private void setMarketHours(MarketHoursInputDecoder command) {
        if (Booleans.decode(command.open())) {
            openMarket(false);
        } else if (!closedSymbols.contains(Symbols.ALL)) {
            auctions.scheduleClose();
            closedSymbols.add(Symbols.ALL);
            books.forEach(auctions::updateStatus);
            auctions.expireOrdersIfDue();
        }
    }

    private void openMarket(boolean isPreOpen) {
        if (!auctions.isClosing) {
            closedSymbols.remove(Symbols.ALL);
            auctions.isPreOpen = isPreOpen;
            books.forEach(auctions::updateStatus);
        }
    }

    private void applyHalt(HaltInputDecoder command) {
        long symbol = command.symbol();
        if (Booleans.decode(command.precautionary()) && (auctions.isClosing || haltReasons.containsKey(Symbols.ALL))) {
            return;
        }
        if (!Booleans.decode(command.halted())) {
            HaltReason endedReason = haltReasons.remove(symbol);
            if (endedReason != null) {
                auctions.clearWaits(symbol);
            }
            if (endedReason != null && command.auctionDelayMs() > 0) {
                books.stream()
                        .filter(book -> symbol == Symbols.ALL || symbol == book.getSymbol())
                        .filter(book -> getStatus(book.getSymbol()) != MarketStatus.CLOSED)
                        .filter(book -> !haltReasons.containsKey(book.getSymbol()))
                        .forEach(book -> auctions.scheduleReopening(
                                book, endedReason, command.auctionDelayMs(), symbol != Symbols.ALL));
            }
        } else if (symbol == Symbols.ALL || booksBySymbol.containsKey(symbol)) {
            haltReasons.put(symbol, HaltReason.fromCode(command.reason()));
        }
        books.forEach(auctions::updateStatus);
    }

    private void blockMember(long memberId, boolean blocked) {
        if (setMembership(blockedMemberIds, memberId, blocked)) {
            massCancels.startUnrequested(session -> session.belongsTo(memberId), Reason.KILL_SWITCH);
        }
    }

    private void logIn(LoginInputDecoder login) {
        ReferenceSession session = addSession(login.session());
        if (login.loginNumber() > session.loginNumber) {
            session.highestRefusedOrderId = Math.max(session.highestRefusedOrderId, login.highestSentOrderId());
        }
        session.logIn(login.loginNumber(), reporter.rules.version());
    }

    private void recordRefusals(MarkInputDecoder mark) {
        ReferenceSession session = reporter.getSession(mark.session());
        if (session.loginNumber != 0 && session.loginNumber == mark.loginNumber()) {
            session.highestRefusedOrderId = Math.max(session.highestRefusedOrderId, mark.highestOrderId());
        }
    }

    private void cancelForOperator(OperatorCancelInputDecoder cancel) {
        ReferenceBook book = booksBySymbol.get(cancel.symbol());
        if (cancel.session() == 0 && (book != null || cancel.symbol() == Symbols.ALL)) {
            massCancels.startUnrequested(session -> session.belongsTo(cancel.memberId()), book, Reason.OPERATOR_CANCEL);
        } else if (book != null) {
            int session = cancel.session();
            long firstOrderId = cancel.firstOrderId();
            Runnable action = () -> {
                if (book.isOpen(session, firstOrderId)) {
                    book.cancelOrder(session, firstOrderId, 0, Reason.OPERATOR_CANCEL);
                }
            };
            if (book.isInAuction()) {
                auctions.deferAnswer(action);
            } else {
                action.run();
            }
        }
    }

    /** The book finds the previous trade itself, which checks the one that the input names. */
    private void breakTrade(TradeBreak tradeBreak) {
        List<ReportDecoder> fills = tradeBreak.decodeFills();
        ReferenceBook book = booksBySymbol.get(fills.get(0).symbol());
        if (book != null && !book.isInAuction() && tradeBreak.breakCount() == breakCount) {
            breakCount++;
            book.breakTrade(fills);
        }
    }

    private void cancelDisconnected(DisconnectInputDecoder disconnect) {
        ReferenceSession named = reporter.getSession(disconnect.session());
        massCancels.startUnrequested(
                session -> session == named && session.loginNumber == disconnect.loginNumber(),
                null,
                Reason.DISCONNECTED,
                Booleans.decode(disconnect.defersRemoval()));
    }

    private void recoverPartition(int number, boolean keepsOpenOrders) {
        if (number > lastRecoveryNumber) {
            lastRecoveryNumber = number;
            if (reporter.rules.version() >= 4) {
                reporter.startIdRange(tradingDay);
            } else {
                reporter.moveIdCounters(number);
            }
            books.forEach(book -> book.recordRecovery(number));
            reporter.findSessions(
                            session -> reporter.rules.version() >= 3 ? session.isJournaled : session.rules != null)
                    .forEach(id -> sendRecoveryNotice(id, keepsOpenOrders));
            auctions.continueAuction(Integer.MAX_VALUE);
            if (keepsOpenOrders) {
                return;
            }
            massCancels.startUnrequested(session -> true, Reason.PARTITION_RECOVERED);
            while (!massCancels.isEmpty()) {
                massCancels.runNextStep();
            }
        }
    }

    private void sendRecoveryNotice(int id, boolean keepsOpenOrders) {
        long lastSurviving = reporter.getSession(id).lastReportSequence;
        reporter.getSession(id).lastReportSequence = Recoveries.moveCounter(lastSurviving, lastRecoveryNumber);
        reporter.beginReport(ReportType.NOTICE, id, Symbols.ALL)
                .reason(Reason.PARTITION_RECOVERED)
                .leavesQuantity(keepsOpenOrders ? reporter.getSession(id).openOrderCount : 0)
                .previousOrderId(lastSurviving);
        reporter.sendReport();
    }

    boolean isHalted(long symbol) {
        return haltReasons.containsKey(Symbols.ALL) || haltReasons.containsKey(symbol);
    }

    HaltReason getHaltReason(long symbol) {
        return haltReasons.getOrDefault(symbol, haltReasons.getOrDefault(Symbols.ALL, HaltReason.NONE));
    }

    /** Returns the status of a symbol that awaits no auction. */
    MarketStatus getStatus(long symbol) {
        if (closedSymbols.contains(Symbols.ALL) || closedSymbols.contains(symbol)) {
            return MarketStatus.CLOSED;
        }
        return isHalted(symbol) ? MarketStatus.HALTED : MarketStatus.OPEN;
    }

    /** Returns whether {@code id} was added. */
    private static boolean setMembership(Set<Long> ids, long id, boolean isMember) {
        if (!isMember) {
            ids.remove(id);
        }
        return isMember && ids.add(id);
    }
}
