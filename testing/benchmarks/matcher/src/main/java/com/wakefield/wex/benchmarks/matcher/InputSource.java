package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import org.agrona.DirectBuffer;

/** Encodes journal inputs for a handler. Symbols and sessions are numbered from 1. Requests allocate nothing. */
final class InputSource {
    private final OrderInputEncoder orderInput = new OrderInputEncoder();
    private final Frame orderFrame = new Frame().wrap(Frame.allocate(orderInput), 0);
    private final Frame continueFrame = new Frame().wrap(Frame.allocate(new ContinueInputEncoder()), 0);
    private final Frame controlFrame = new Frame();
    private final InputHandler handler;

    InputSource(InputHandler handler) {
        this.handler = handler;
    }

    static void openMarket(MatchingEngine engine, int symbolCount, int sessionCount) {
        StartDayInputEncoder startDay = new StartDayInputEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(startDay), 0);
        startDay.tradingDay(20_270_108).rulesVersion(MarketRules.VERSION).maxOpenOrdersPerSession(Integer.MAX_VALUE);
        engine.onInput(0, frame);

        SymbolRulesInputEncoder listSymbol = new SymbolRulesInputEncoder();
        frame.wrap(Frame.allocate(listSymbol), 0);
        for (int symbol = 1; symbol <= symbolCount; symbol++) {
            listSymbol.symbol(symbol);
            engine.onInput(0, frame);
        }

        LoginInputEncoder login = new LoginInputEncoder();
        frame.wrap(Frame.allocate(login), 0);
        for (int session = 1; session <= sessionCount; session++) {
            engine.onInput(
                    0,
                    new Frame()
                            .wrap(ControlInputs.encodeSessionRules(session, SessionRules.createUnlimited(session)), 0));
            engine.onInput(0, new Frame().wrap(ControlInputs.encodeMemberName(session, "member-" + session), 0));
            login.session(session).loginNumber(1);
            engine.onInput(0, frame);
        }
    }

    /** Returns a cleared request, which {@link #sendRequest()} sends once the caller has set its other fields. */
    RequestEncoder beginRequest(int session, Action action, long symbol) {
        return orderInput
                .session(session)
                .loginNumber(1)
                .request()
                .action(action)
                .symbol(symbol)
                .requestId(0)
                .orderId(0)
                .firstOrderId(0)
                .side(Side.NONE)
                .price(0)
                .quantity(0)
                .timeInForce(TimeInForce.DAY);
    }

    void sendRequest() {
        handler.onInput(0, orderFrame);
    }

    void sendInput(DirectBuffer input) {
        handler.onInput(0, controlFrame.wrap(input, 0));
    }

    void sendContinue() {
        handler.onInput(0, continueFrame);
    }
}
