package com.wakefield.wex.gateway;

import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;

/** A trading session in its own process that keeps all that it receives. */
public final class TestMember implements SessionListener {
    /** The fields of a report that the tests compare. */
    public record Received(
            ReportType type,
            Reason reason,
            long orderId,
            int quantity,
            int leavesQuantity,
            long reportSequence,
            long previousOrderId,
            long matchId,
            long symbolSequence,
            long firstOrderId) {}

    private final SimulatedProcess process;
    private final TradingSession session;
    private final List<Received> reports = new ArrayList<>();
    private String terminationCause = "";
    private int disconnectCount;
    private Runnable reportListener = () -> {};

    TestMember(SimulatedProcess process, SessionOptions options) {
        this.process = process;
        this.session = new TradingSession(process.getLoop(), options, this);
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    public TradingSession getSession() {
        return session;
    }

    public List<Received> getReports() {
        return reports;
    }

    public List<ReportType> getReportTypes() {
        return reports.stream().map(Received::type).toList();
    }

    public String getTerminationCause() {
        return terminationCause;
    }

    public void setReportListener(Runnable listener) {
        reportListener = listener;
    }

    public int getDisconnectCount() {
        return disconnectCount;
    }

    public boolean isTerminated() {
        return !terminationCause.isEmpty();
    }

    public void enter(long orderId, long symbol, Side side, int quantity) {
        session.enter(orderId, symbol, side, quantity, TestExchange.TEN_DOLLARS, TimeInForce.DAY);
    }

    @Override
    public void onReport(ReportDecoder report) {
        reports.add(new Received(
                report.reportType(),
                report.reason(),
                report.orderId(),
                report.quantity(),
                report.leavesQuantity(),
                report.reportSequence(),
                report.previousOrderId(),
                report.matchId(),
                report.symbolSequence(),
                report.firstOrderId()));
        reportListener.run();
    }

    @Override
    public void onDisconnect(String cause) {
        disconnectCount++;
    }

    @Override
    public void onTerminate(String cause) {
        terminationCause = cause;
    }
}
