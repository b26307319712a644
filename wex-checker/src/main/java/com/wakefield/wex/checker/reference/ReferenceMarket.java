package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.SessionRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.codec.ContinueInputDecoder;
import com.wakefield.wex.protocol.codec.DisconnectInputDecoder;
import com.wakefield.wex.protocol.codec.HaltInputDecoder;
import com.wakefield.wex.protocol.codec.KillSwitchInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.MarketHoursInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RecoveryInputDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SessionRulesInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/** A partition's books, rules and trading status, with the inputs other than order messages that change them. */
final class ReferenceMarket {
    final Long2ObjectHashMap<ReferenceBook> booksBySymbol = new Long2ObjectHashMap<>();
    final List<ReferenceBook> books = new ArrayList<>();
    final Queue<MassCancel> unfinishedMassCancels = new ArrayDeque<>();
    final Set<Long> blockedMemberIds = new HashSet<>();
    int maxOpenOrdersPerSession;

    private final Reporter reporter;
    private boolean dayStarted;
    private boolean closed;
    private boolean halted;
    private int lastRecoveryNumber;

    ReferenceMarket(Reporter reporter) {
        this.reporter = reporter;
    }

    void onControlInput(Frame input) {
        switch (input.getType()) {
            case LoginInputDecoder.TEMPLATE_ID -> onLogin(input.decode(new LoginInputDecoder()));
            case ListSymbolInputDecoder.TEMPLATE_ID -> onListSymbol(input.decode(new ListSymbolInputDecoder()));
            case StartDayInputDecoder.TEMPLATE_ID -> onStartDay(input.decode(new StartDayInputDecoder()));
            case SymbolRulesInputDecoder.TEMPLATE_ID -> onSymbolRules(input.decode(new SymbolRulesInputDecoder()));
            case SessionRulesInputDecoder.TEMPLATE_ID -> onSessionRules(input.decode(new SessionRulesInputDecoder()));
            case MarketHoursInputDecoder.TEMPLATE_ID -> onMarketHours(input.decode(new MarketHoursInputDecoder()));
            case HaltInputDecoder.TEMPLATE_ID -> onHalt(input.decode(new HaltInputDecoder()));
            case KillSwitchInputDecoder.TEMPLATE_ID -> onKillSwitch(input.decode(new KillSwitchInputDecoder()));
            case DisconnectInputDecoder.TEMPLATE_ID -> onDisconnect(input.decode(new DisconnectInputDecoder()));
            case RecoveryInputDecoder.TEMPLATE_ID ->
                onRecovery(input.decode(new RecoveryInputDecoder()).recoveryNumber());
            case ContinueInputDecoder.TEMPLATE_ID -> onContinue();
            case LinkProgressInputDecoder.TEMPLATE_ID, AuditInputDecoder.TEMPLATE_ID -> {}
            default -> throw input.createUnexpectedTypeException();
        }
    }

    void startMassCancel(MassCancel massCancel) {
        if (!massCancel.runStep()) {
            unfinishedMassCancels.add(massCancel);
        }
    }

    private void onStartDay(StartDayInputDecoder input) {
        if (dayStarted) {
            return;
        }
        if (input.rulesVersion() != MarketRules.VERSION) {
            throw new ProtocolException(
                    "the journal has rulesVersion " + input.rulesVersion() + ", expected " + MarketRules.VERSION);
        }
        dayStarted = true;
        reporter.setPartition(input.partition());
        maxOpenOrdersPerSession = input.maxOpenOrdersPerSession();
    }

    private void onListSymbol(ListSymbolInputDecoder input) {
        findOrAddBook(input.symbol(), input.referencePrice());
    }

    private void onSymbolRules(SymbolRulesInputDecoder input) {
        findOrAddBook(input.symbol(), input.referencePrice()).collarBasisPoints = input.collarBasisPoints();
    }

    private void onSessionRules(SessionRulesInputDecoder input) {
        reporter.getSession(input.session()).rules = SessionRules.decode(input);
    }

    private void onLogin(LoginInputDecoder input) {
        ReferenceSession session = reporter.getSession(input.session());
        session.loginNumber = Math.max(session.loginNumber, input.loginNumber());
    }

    private void onMarketHours(MarketHoursInputDecoder input) {
        boolean wasOpen = !closed;
        closed = !Booleans.decode(input.open());
        updateStatuses();
        if (wasOpen && closed) {
            cancelOpenOrders(session -> true, Reason.MARKET_CLOSED);
        }
    }

    private void onHalt(HaltInputDecoder input) {
        ReferenceBook book = booksBySymbol.get(input.symbol());
        if (input.symbol() == Symbols.ALL) {
            halted = Booleans.decode(input.halted());
        } else if (book != null) {
            book.halted = Booleans.decode(input.halted());
        }
        updateStatuses();
    }

    private void onKillSwitch(KillSwitchInputDecoder input) {
        if (!Booleans.decode(input.blocked())) {
            blockedMemberIds.remove(input.memberId());
        } else if (blockedMemberIds.add(input.memberId())) {
            cancelOpenOrders(session -> session.belongsTo(input.memberId()), Reason.KILL_SWITCH);
        }
    }

    private void onDisconnect(DisconnectInputDecoder input) {
        ReferenceSession session = reporter.getSession(input.session());
        if (session.loginNumber == input.loginNumber() && session.openOrderCount > 0) {
            startMassCancel(new MassCancel(input.session(), Reason.DISCONNECTED, books, reporter));
        }
    }

    private void onRecovery(int recoveryNumber) {
        if (recoveryNumber <= lastRecoveryNumber) {
            return;
        }
        lastRecoveryNumber = recoveryNumber;
        reporter.moveIdCounters(recoveryNumber);
        books.forEach(book -> book.recordRecovery(recoveryNumber));
        for (int id : reporter.findSessions(candidate -> candidate.rules != null)) {
            ReferenceSession session = reporter.getSession(id);
            long survivingSequence = session.lastReportSequence;
            session.lastReportSequence = Recoveries.moveCounter(survivingSequence, recoveryNumber);
            reporter.beginReport(ReportType.NOTICE, id, Symbols.ALL)
                    .reason(Reason.PARTITION_RECOVERED)
                    .previousOrderId(survivingSequence);
            reporter.sendReport();
        }
        cancelOpenOrders(session -> true, Reason.PARTITION_RECOVERED);
        while (!unfinishedMassCancels.isEmpty()) {
            onContinue();
        }
    }

    private void onContinue() {
        MassCancel oldest = unfinishedMassCancels.peek();
        if (oldest != null && oldest.runStep()) {
            unfinishedMassCancels.remove();
        }
    }

    private ReferenceBook findOrAddBook(long symbol, int referencePrice) {
        return booksBySymbol.computeIfAbsent(symbol, unused -> {
            ReferenceBook book = new ReferenceBook(symbol, referencePrice, getStatus(false), reporter);
            books.add(book);
            return book;
        });
    }

    private void updateStatuses() {
        books.forEach(book -> book.setStatus(getStatus(book.halted)));
    }

    private MarketStatus getStatus(boolean symbolHalted) {
        if (closed) {
            return MarketStatus.CLOSED;
        }
        return halted || symbolHalted ? MarketStatus.HALTED : MarketStatus.OPEN;
    }

    private void cancelOpenOrders(Predicate<ReferenceSession> filter, Reason reason) {
        List<MassCancel> massCancels = reporter.findSessions(filter.and(session -> session.openOrderCount > 0)).stream()
                .map(session -> new MassCancel(session, reason, books, reporter))
                .toList();
        if (!massCancels.isEmpty()) {
            startMassCancel(massCancels.get(0));
            unfinishedMassCancels.addAll(massCancels.subList(1, massCancels.size()));
        }
    }
}
