package com.wakefield.wex.examples;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.util.List;

/** Enters and cancels an order. Arguments: HOST:PORT USERNAME PASSWORD YYYYMMDD. */
public final class FirstOrder {
    private FirstOrder() {}

    public static void main(String[] args) {
        var options = new SessionOptions(
                List.of(Endpoint.parse(args[0])), new Credentials(args[1], args[2]), Integer.parseInt(args[3]));
        try (var loop = new EventLoop(new SystemPlatform());
                var session = new TradingSession(loop, options, report -> System.out.println(report.reportType()))) {
            loop.runUntil(session::isLoggedIn, 0);
            long orderId = session.getHighestOrderId() + 1;
            long symbol = Symbols.encode("ACME");
            session.enter(orderId, symbol, Side.BUY, 100, Prices.parse("10.25"), TimeInForce.DAY);
            session.cancel(orderId, symbol);
            loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
        }
    }
}
