package com.wakefield.wex.examples;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.ArrayList;
import java.util.List;

/** Enters and cancels an order. Arguments: HOST:PORT USERNAME PASSWORD YYYYMMDD. */
public final class FirstOrder {
    private FirstOrder() {}

    public static void main(String[] args) {
        var options = new SessionOptions(
                List.of(Endpoint.parse(args[0])), new Credentials(args[1], args[2]), Integer.parseInt(args[3]));
        var reportTypes = new ArrayList<ReportType>();
        SessionListener listener = report -> {
            System.out.println(report.reportType());
            reportTypes.add(report.reportType());
        };
        try (var loop = new EventLoop(new SystemPlatform());
                var session = new TradingSession(loop, options, listener)) {
            loop.runUntil(session::isCaughtUp, 0);
            long symbol = Symbols.encode("ACME");
            long orderId;
            do {
                reportTypes.clear();
                orderId = session.getHighestOrderId() + 1;
                session.enter(orderId, symbol, Side.BUY, 100, Prices.parse("10.25"), TimeInForce.DAY);
                loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
                // After BUSY, the order has had no effect and its ID is used up.
            } while (reportTypes.contains(ReportType.BUSY));
            session.cancel(orderId, symbol);
            loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
        }
    }
}
