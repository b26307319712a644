package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator works on the orders of a member whose program is connected. */
class CancelOrderIT extends SystemTestBase {
    @AutoClose
    private final EventLoop loop = new EventLoop(new SystemPlatform());

    private final List<Long> acceptedExchangeOrderIds = new ArrayList<>();
    private final List<Long> canceledExchangeOrderIds = new ArrayList<>();

    @Test
    void shouldCancelOrdersOfAMemberThatStaysConnected() {
        createCluster("--partitions 2 --sessions 2");
        Listing first = findListing(0);
        Listing second = findListing(1);
        try (TradingSession session = logIn(0)) {
            List.of(first, first, second, first).forEach(listing -> enterOrder(session, listing));
            long exchangeOrderId = acceptedExchangeOrderIds.get(1);

            runBesideSession("admin cancel-order --dir D " + exchangeOrderId).expectSuccess();
            runLoopUntil(() -> canceledExchangeOrderIds.size() == 1);
            runBesideSession("admin cancel-order --dir D " + exchangeOrderId).expectFailure("no open order");
            runBesideSession("admin cancel-order --dir D --member member-1 --symbol " + second.symbol())
                    .expectSuccess();
            runLoopUntil(() -> canceledExchangeOrderIds.size() == 2);
            runBesideSession("admin cancel-order --dir D --member member-1").expectSuccess();
            runLoopUntil(() -> canceledExchangeOrderIds.size() == 4);

            assertThat(canceledExchangeOrderIds)
                    .isEqualTo(List.of(1, 2, 0, 3).stream()
                            .map(acceptedExchangeOrderIds::get)
                            .toList());
            enterOrder(session, first);
        }
        assertThat(runWex("admin audit --dir D"))
                .contains("cancel-order " + acceptedExchangeOrderIds.get(1), "--member member-1");
    }

    @Test
    void shouldLeaveAConnectedProgramAndItsCancelOnDisconnectAlone() {
        createCluster("--sessions 2");
        Listing listing = findListing(0);
        String cancel = "order cancel --dir D --session 1 999 " + listing.symbol();
        try (TradingSession session = logIn(20_000)) {
            enterOrder(session, listing);

            runBesideSession(cancel).expectFailure("in use", "wex admin cancel-order", "--take-over");

            enterOrder(session, listing);
            String enter = "order enter --dir D buy 1 " + listing.symbol() + " 0.01";
            assertThat(startWex(enter + " --take-over").expectSuccess().readErrors())
                    .contains("canceled 20000 ms after");
            assertThat(startWex(enter + " --cancel-on-disconnect-ms 0")
                            .expectSuccess()
                            .readErrors())
                    .doesNotContain("cancel on disconnect");
        }
    }

    private Listing findListing(int partition) {
        return loadClusterConfig().listings().stream()
                .filter(listing -> listing.partition() == partition)
                .findFirst()
                .orElseThrow();
    }

    /** The session throws from the loop if another login ends it. */
    private TradingSession logIn(int gracePeriodMs) {
        ClusterConfig config = loadClusterConfig();
        SessionOptions options = new SessionOptions(
                List.of(config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER)),
                config.accounts().get(0).credentials(),
                config.tradingDay());
        TradingSession session =
                new TradingSession(loop, options.withCancelOnDisconnectMs(gracePeriodMs), this::onReport);
        runLoopUntil(session::isCaughtUp);
        return session;
    }

    private void onReport(ReportDecoder report) {
        if (report.reportType() == ReportType.ACCEPTED) {
            acceptedExchangeOrderIds.add(report.exchangeOrderId());
        } else if (report.reportType() == ReportType.CANCELED) {
            assertThat(report.reason()).isEqualTo(Reason.OPERATOR_CANCEL);
            canceledExchangeOrderIds.add(report.exchangeOrderId());
        }
    }

    /** Repeats an order that gets BUSY. */
    private void enterOrder(TradingSession session, Listing listing) {
        int expectedCount = acceptedExchangeOrderIds.size() + 1;
        while (acceptedExchangeOrderIds.size() < expectedCount) {
            long symbol = Symbols.encode(listing.symbol());
            session.enter(session.getHighestOrderId() + 1, symbol, Side.BUY, 1, 100, TimeInForce.DAY);
            runLoopUntil(() -> session.getUnansweredCount() == 0);
        }
    }

    private WexProcess runBesideSession(String commandLine) {
        WexProcess process = startWex(commandLine);
        runLoopUntil(() -> !process.getHandle().isAlive());
        return process;
    }

    private void runLoopUntil(BooleanSupplier condition) {
        loop.runUntil(condition, 0);
    }
}
