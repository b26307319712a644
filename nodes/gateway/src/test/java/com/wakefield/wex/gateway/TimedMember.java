package com.wakefield.wex.gateway;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** A session of the client library that times its orders on its own clock. All simulated wall clocks agree. */
public final class TimedMember implements SessionListener {
    /** The delays count from the time at which the order was sent. */
    public record Answer(long orderId, ReportType type, int queuedUs, long sequencingDelayNs, long answerDelayNs) {
        public boolean isAccepted() {
            return type == ReportType.ACCEPTED;
        }
    }

    private final TestExchange exchange;
    private final Clock clock;
    private final TradingSession session;
    private final LongArrayList sendTimesNs = new LongArrayList();
    private final List<Answer> answers = new ArrayList<>();

    public TimedMember(TestExchange exchange, int sessionNumber) {
        this(
                exchange,
                exchange.getSimulation().startProcess("member").getLoop(),
                exchange.createOptions(sessionNumber));
    }

    public TimedMember(TestExchange exchange, EventLoop loop, SessionOptions options) {
        this.exchange = exchange;
        this.clock = loop.getClock();
        this.session = new TradingSession(loop, options, this);
        exchange.waitUntil(session::isCaughtUp);
    }

    public TradingSession getSession() {
        return session;
    }

    public void sendOrder() {
        sendTimesNs.addLong(clock.getWallClockNs());
        session.enter(sendTimesNs.size(), TestExchange.ACME, Side.BUY, 1, TestExchange.TEN_DOLLARS, TimeInForce.DAY);
    }

    /** Sends one order after each millisecond. */
    public void sendOrdersForMs(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            sendOrder();
            exchange.runForMs(1);
        }
    }

    /** Waits for all answers, and returns those since the previous call. */
    public List<Answer> takeAnswers() {
        exchange.waitUntil(() -> session.getUnansweredCount() == 0);
        List<Answer> result = List.copyOf(answers);
        answers.clear();
        return result;
    }

    @Override
    public void onReport(ReportDecoder report) {
        long sendNs = sendTimesNs.getLong((int) report.orderId() - 1);
        answers.add(new Answer(
                report.orderId(),
                report.reportType(),
                report.queuedUs(),
                report.timestampNs() - sendNs,
                clock.getWallClockNs() - sendNs));
    }
}
