package com.wakefield.wex.simulator;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.StreamPosition;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A member that keeps every report until a notice voids it, and resumes from its stored positions after a restart. */
public final class LedgerMember extends SupervisedProcess {
    /** Identifies the reports of one session in one partition. */
    public record StreamKey(int session, int partition) {}

    private final int tradingDay;
    private final Supplier<List<Endpoint>> gatewaySupplier;
    private final Account account;
    private final RequestGenerator generator;
    private final Consumer<ReportDecoder> reportListener;
    private final Map<StreamKey, NavigableMap<Long, String>> reportsByStream = new HashMap<>();
    private final Map<StreamKey, String> firstVoidReportsByStream = new HashMap<>();
    private @Nullable TradingSession session;

    public LedgerMember(
            Simulation simulation,
            ClusterConfig config,
            Account account,
            Supplier<List<Endpoint>> gatewaySupplier,
            Consumer<ReportDecoder> reportListener) {
        super(simulation.getHost(account.credentials().username()));
        this.tradingDay = config.tradingDay();
        this.gatewaySupplier = gatewaySupplier;
        this.account = account;
        this.generator = new RequestGenerator(simulation.getRandom().split(), config.listings());
        this.reportListener = reportListener;
    }

    public Map<StreamKey, NavigableMap<Long, String>> getReportsByStream() {
        return reportsByStream;
    }

    public boolean isCaughtUp() {
        return isRunning() && session != null && session.isCaughtUp() && session.getUnansweredCount() == 0;
    }

    public void sendRandomRequest() {
        TradingSession current = session;
        if (isRunning()
                && current != null
                && current.isLoggedIn()
                && account.protocol().isTrading()) {
            RequestDecoder request = generator.drawRequest();
            getProcess().execute(() -> current.send(request));
        }
    }

    /** A restore can bring back a report that was rightly void. */
    void onRestore() {
        firstVoidReportsByStream.clear();
    }

    @Override
    public void onStart(SimulatedProcess process) {
        List<StreamPosition> positions = session == null ? List.of() : session.getStreamPositions();
        SessionOptions options = new SessionOptions(
                gatewaySupplier.get(), account.credentials(), tradingDay, ReplayStart.START_OF_DAY, positions);
        session = new TradingSession(process.getLoop(), options, this::onReport);
        process.addExitHook(session::close);
        process.setFailureHandler(failure -> {
            // A restored partition can have a later login of an earlier process.
            if (!String.valueOf(failure.getMessage()).contains("another login took over")) {
                throw new AssertionError(this + " failed: " + failure, failure);
            }
            start();
        });
    }

    private void onReport(ReportDecoder report) {
        RunLog.trace(getName(), report);
        reportListener.accept(report);
        StreamKey stream = new StreamKey(report.session(), report.partition());
        if (report.reportSequence() == 0 && report.reportType() != ReportType.NOTICE) {
            return;
        }
        NavigableMap<Long, String> reports = reportsByStream.computeIfAbsent(stream, unused -> new TreeMap<>());
        if (report.toString().equals(firstVoidReportsByStream.remove(stream))) {
            throw new AssertionError(this + " was told that a surviving report is void: " + report);
        }
        if (report.reportType() == ReportType.NOTICE) {
            NavigableMap<Long, String> voidReports = reports.tailMap(report.previousOrderId(), false);
            voidReports.values().stream().findFirst().ifPresent(first -> {
                RunLog.count(report.reportSequence() == 0 ? "void after a restore" : "void after a recovery");
                firstVoidReportsByStream.put(stream, first);
            });
            voidReports.clear();
        }
        if (report.reportSequence() != 0 && reports.put(report.reportSequence(), report.toString()) != null) {
            throw new AssertionError(this + " got a report number twice, without a notice: " + report);
        }
    }
}
