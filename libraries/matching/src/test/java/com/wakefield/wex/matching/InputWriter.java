package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes journal inputs and passes each to a handler. */
public final class InputWriter {
    static final int TRADING_DAY = 20_270_108;
    static final int PARTITION = 7;

    private final InputHandler handler;
    private long inputCount;
    private long clockOffsetNs;

    public InputWriter(InputHandler handler) {
        this.handler = handler;
    }

    public void startDay(int rulesVersion, int maxOpenOrdersPerSession) {
        send(
                new StartDayInputEncoder(),
                input -> input.tradingDay(TRADING_DAY)
                        .partition(PARTITION)
                        .rulesVersion(rulesVersion)
                        .maxOpenOrdersPerSession(maxOpenOrdersPerSession));
    }

    public void listSymbol(long symbol) {
        send(ControlInputs.encodeSymbolRules(symbol, Prices.parse("10"), 0));
    }

    /** Makes {@code session} a member of its own without limits, with login number 1. */
    public void addSession(int session) {
        addSessionOfMember(session, session);
    }

    /** Adds {@code session} to the member that {@link #addSession} gives {@code firstSession}. */
    void addSessionOfMember(int session, int firstSession) {
        send(ControlInputs.encodeSessionRules(session, SessionRules.createUnlimited(100 + firstSession)));
        logIn(session, 1);
    }

    void logIn(int session, int loginNumber) {
        send(
                new LoginInputEncoder(),
                input -> input.session(session).loginNumber(loginNumber).loginToken(inputCount));
    }

    void continueMassCancel() {
        send(new ContinueInputEncoder(), input -> {});
    }

    /** Sends a request with login number 1, after {@code fields} has set the rest. */
    public void sendRequest(int session, Action action, long symbol, Consumer<RequestEncoder> fields) {
        send(
                new OrderInputEncoder(),
                input -> fields.accept(input.session(session)
                        .loginNumber(1)
                        .request()
                        .requestId(inputCount)
                        .action(action)
                        .symbol(symbol)));
    }

    /** Adds {@code durationNs}, which may be negative, to the timestamps of later inputs. */
    public void advanceClock(long durationNs) {
        clockOffsetNs += durationNs;
    }

    <T extends MessageEncoderFlyweight> void send(T encoder, Consumer<T> fields) {
        UnsafeBuffer buffer = Frame.allocate(encoder);
        fields.accept(encoder);
        send(buffer);
    }

    public void send(DirectBuffer frame) {
        handler.onInput(++inputCount + clockOffsetNs, new Frame().wrap(frame, 0));
    }
}
