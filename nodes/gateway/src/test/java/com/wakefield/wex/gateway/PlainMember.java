package com.wakefield.wex.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import java.util.List;

/** A member without the client library: it stays at one gateway and resends nothing. */
final class PlainMember {
    private final TestExchange exchange;
    private final RawConnection connection;
    private long lastRequestId;

    PlainMember(TestExchange exchange, int session) {
        this(exchange, session, 1, CancelOnDisconnect.OFF);
    }

    PlainMember(TestExchange exchange, int session, int loginNumber, int cancelOnDisconnectMs) {
        this(exchange, session, loginNumber, cancelOnDisconnectMs, 0);
    }

    PlainMember(TestExchange exchange, int session, int loginNumber, int cancelOnDisconnectMs, int gatewayIndex) {
        this.exchange = exchange;
        this.connection = exchange.authenticate(session, gatewayIndex);
        connection.send(Frames.encode(
                new LoginEncoder(),
                login -> login.tradingDay(TestExchange.TRADING_DAY)
                        .loginNumber(loginNumber)
                        .cancelOnDisconnectMs(cancelOnDisconnectMs)));
        exchange.waitUntil(
                () -> !connection.getMessages(LoginAcceptedDecoder::new).isEmpty());
    }

    RawConnection getConnection() {
        return connection;
    }

    /** Sends a bid and returns its request ID, which is its order ID too. */
    long sendOrder(long symbol) {
        return sendOrder(symbol, 0);
    }

    long sendOrder(long symbol, int queuedUs) {
        long orderId = ++lastRequestId;
        connection.send(Frames.encode(
                new OrderRequestEncoder(),
                message -> message.queuedUs(queuedUs)
                        .request()
                        .requestId(orderId)
                        .action(Action.ENTER)
                        .orderId(orderId)
                        .symbol(symbol)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(TestExchange.TEN_DOLLARS)));
        return orderId;
    }

    /** Sends a bid, waits until it is accepted, and returns its ID. */
    long enterOrder(long symbol) {
        long orderId = sendOrder(symbol);
        assertThat(waitForAnswer(orderId).reportType()).isEqualTo(ReportType.ACCEPTED);
        return orderId;
    }

    void sendMassCancel(long symbol) {
        connection.send(Frames.encodeRequest(Action.MASS_CANCEL, ++lastRequestId, 0, symbol));
    }

    /** Returns the request ID. */
    long sendCancel(long firstOrderId, long symbol) {
        long requestId = ++lastRequestId;
        connection.send(Frames.encode(
                new OrderRequestEncoder(),
                message -> message.request()
                        .requestId(requestId)
                        .action(Action.CANCEL)
                        .firstOrderId(firstOrderId)
                        .symbol(symbol)));
        return requestId;
    }

    List<ReportDecoder> getReports() {
        return connection.getMessages(ReportDecoder::new);
    }

    List<ReportDecoder> getAnswers(long requestId) {
        return getReports().stream()
                .filter(report -> report.requestId() == requestId)
                .toList();
    }

    ReportDecoder waitForAnswer(long requestId) {
        return waitForAnswer(requestId, 10_000);
    }

    ReportDecoder waitForAnswer(long requestId, int timeoutMs) {
        for (int elapsedMs = 0; elapsedMs < timeoutMs && getAnswers(requestId).isEmpty(); elapsedMs++) {
            exchange.runForMs(1);
        }
        assertThat(getAnswers(requestId))
                .as("answers to request %d within %d ms", requestId, timeoutMs)
                .hasSize(1);
        return getAnswers(requestId).get(0);
    }
}
