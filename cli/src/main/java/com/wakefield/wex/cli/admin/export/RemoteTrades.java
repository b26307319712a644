package com.wakefield.wex.cli.admin.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.trades.TradeService;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** Streams the reports of a partition's trade log from its replicas. */
public final class RemoteTrades {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(10);

    private final PartitionStatus status;
    private final Credentials operator;
    private final Duration idleTimeout;
    private final ReportListener listener;
    private int blockIndex;
    private long reportCount;

    public RemoteTrades(PartitionStatus status, Credentials operator, Duration idleTimeout, ReportListener listener) {
        this.status = status;
        this.operator = operator;
        this.idleTimeout = idleTimeout;
        this.listener = listener;
    }

    /**
     * Passes on the reports that the status has counted, or throws an IllegalStateException. If one of {@code sources}
     * fails, the next continues from there.
     */
    public void readReports(List<NodeConfig> sources) {
        StringJoiner failures = new StringJoiner("; ");
        for (NodeConfig source : sources) {
            try (EventLoop loop = new EventLoop(new SystemPlatform());
                    AdminConnection connection =
                            new AdminConnection(loop, source.getEndpoint(Service.ADMIN), operator)) {
                if (tryReadBlocks(loop, connection)) {
                    return;
                }
                failures.add(source.name() + ": timeout");
            } catch (CompletionException e) {
                failures.add(source.name() + ": " + (e.getCause() == null ? e : e.getCause()).getMessage());
            }
        }
        throw new IllegalStateException(
                "cannot read the trades of partition " + sources.get(0).partition() + " past report " + reportCount
                        + " (" + failures + "); check that their archives are mounted, and repeat the command");
    }

    private boolean tryReadBlocks(EventLoop loop, AdminConnection connection) {
        long lastProgressNs = System.nanoTime();
        while (reportCount < status.tradeReportCount()) {
            long deadlineNs = lastProgressNs + idleTimeout.toNanos();
            CompletableFuture<TradeService.Blocks> reply = connection.sendRequest(
                    TradeService.READ,
                    new TradeService.Request(
                            status.tradingDay(), status.recoveryNumber(), status.position(), blockIndex));
            loop.runUntil(() -> reply.isDone() || System.nanoTime() > deadlineNs, 0);
            if (reply.isDone() && !reply.join().base64Blocks().isEmpty()) {
                decodeBlocks(reply.join());
                lastProgressNs = System.nanoTime();
            } else if (System.nanoTime() > deadlineNs) {
                return false;
            } else {
                LockSupport.parkNanos(RETRY_DELAY_NS);
            }
        }
        return true;
    }

    /** A market that has reopened since the status can have later trades. */
    private void decodeBlocks(TradeService.Blocks blocks) {
        blockIndex += blocks.base64Blocks().size();
        blocks.decodeReports(report -> {
            if (reportCount++ < status.tradeReportCount()) {
                listener.onReport(report);
            }
        });
    }
}
