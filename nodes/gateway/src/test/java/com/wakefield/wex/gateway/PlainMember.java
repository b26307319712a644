package com.wakefield.wex.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.PartitionLists;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginAcceptedDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A member without the client library: it stays at one gateway and resends nothing. */
public final class PlainMember {
    private final TestExchange exchange;
    private final RawConnection connection;
    private long lastRequestId;

    public PlainMember(TestExchange exchange, int session) {
        this(exchange, session, 1, CancelOnDisconnect.OFF);
    }

    public PlainMember(TestExchange exchange, int session, int loginNumber, int cancelOnDisconnectMs) {
        this(exchange, session, loginNumber, cancelOnDisconnectMs, 0);
    }

    public PlainMember(
            TestExchange exchange, int session, int loginNumber, int cancelOnDisconnectMs, int gatewayIndex) {
        this(
                exchange,
                session,
                gatewayIndex,
                login -> login.loginNumber(loginNumber).cancelOnDisconnectMs(cancelOnDisconnectMs));
    }

    public PlainMember(TestExchange exchange, int session, int gatewayIndex, Consumer<LoginEncoder> loginFields) {
        this(exchange, session, gatewayIndex, ProtocolVersion.CURRENT, loginFields);
    }

    /** Sends only the fields that a Login has in {@code version}. */
    public PlainMember(
            TestExchange exchange, int session, int gatewayIndex, int version, Consumer<LoginEncoder> loginFields) {
        this.exchange = exchange;
        this.connection = exchange.authenticate(session, gatewayIndex);
        connection.send(Frame.encodeForVersion(
                        new LoginEncoder(),
                        version,
                        login -> loginFields.accept(login.tradingDay(TestExchange.TRADING_DAY)))
                .byteArray());
        exchange.waitUntil(
                () -> !connection.getMessages(LoginAcceptedDecoder::new).isEmpty());
    }

    public RawConnection getConnection() {
        return connection;
    }

    /** Returns the partitions that LoginAccepted has listed. */
    public int[] getUnconfirmedPartitions() {
        return PartitionLists.decode(
                connection.getFrames(LoginAcceptedDecoder.TEMPLATE_ID).get(0), new LoginAcceptedDecoder());
    }

    /** Returns the grace period that each confirmation so far has stated. */
    public Map<Integer, Integer> getGracePeriodsByPartition() {
        return connection.getMessages(StreamOpenedDecoder::new).stream()
                .collect(Collectors.toMap(StreamOpenedDecoder::partition, StreamOpenedDecoder::cancelOnDisconnectMs));
    }

    /** Sends a bid and returns its request ID, which is its order ID too. */
    public long sendOrder(long symbol) {
        return sendOrder(symbol, 0);
    }

    public long sendOrder(long symbol, int queuedUs) {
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
    public long enterOrder(long symbol) {
        long orderId = sendOrder(symbol);
        assertThat(waitForAnswer(orderId).reportType()).isEqualTo(ReportType.ACCEPTED);
        return orderId;
    }

    public void sendMassCancel(long symbol) {
        connection.send(Frames.encodeRequest(Action.MASS_CANCEL, ++lastRequestId, 0, symbol));
    }

    /** Returns the request ID. */
    public long sendCancel(long firstOrderId, long symbol) {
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

    public List<ReportDecoder> getReports() {
        return connection.getMessages(ReportDecoder::new);
    }

    public List<ReportDecoder> getAnswers(long requestId) {
        return getReports().stream()
                .filter(report -> report.requestId() == requestId)
                .toList();
    }

    public ReportDecoder waitForAnswer(long requestId) {
        return waitForAnswer(requestId, 10_000);
    }

    public ReportDecoder waitForAnswer(long requestId, int timeoutMs) {
        for (int elapsedMs = 0; elapsedMs < timeoutMs && getAnswers(requestId).isEmpty(); elapsedMs++) {
            exchange.runForMs(1);
        }
        assertThat(getAnswers(requestId))
                .as("answers to request %d within %d ms", requestId, timeoutMs)
                .hasSize(1);
        return getAnswers(requestId).get(0);
    }
}
