package com.wakefield.wex.cli.admin.export;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.AdminConnection;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.partition.trades.TradeService;
import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RepairRequestEncoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Streams the reports of a partition's trade log from its replicas. */
public final class RemoteTrades {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(100);
    private static final int WINDOW_BLOCK_COUNT = 16;

    private final PartitionStatus status;
    private final Credentials operator;
    private final String clusterSecret;
    private final Duration idleTimeout;
    private final ReportListener listener;
    private final DeltaCodec codec = ReportBlock.createCodec();
    private int blockIndex;
    private long reportCount;
    private long lastProgressNs;

    public RemoteTrades(
            PartitionStatus status,
            Credentials operator,
            String clusterSecret,
            Duration idleTimeout,
            ReportListener listener) {
        this.status = status;
        this.operator = operator;
        this.clusterSecret = clusterSecret;
        this.idleTimeout = idleTimeout;
        this.listener = listener;
    }

    /**
     * Passes on the reports that the status has counted, or throws an IllegalStateException. If one of {@code sources}
     * fails, the next continues from there. They are tried again, since a block may not have been written yet.
     */
    public void readReports(List<NodeConfig> sources) {
        Map<String, String> failuresByName = new LinkedHashMap<>();
        lastProgressNs = System.nanoTime();
        for (int attempt = 0; reportCount < status.tradeReportCount(); attempt++) {
            if (attempt > 0 && attempt % sources.size() == 0) {
                if (System.nanoTime() - lastProgressNs > idleTimeout.toNanos()) {
                    throw new IllegalStateException("cannot read the trades of partition "
                            + sources.get(0).partition() + " past report " + reportCount + " " + failuresByName
                            + "; check that their archives are mounted, and repeat the command");
                }
                LockSupport.parkNanos(RETRY_DELAY_NS);
            }
            NodeConfig source = sources.get(attempt % sources.size());
            try (EventLoop loop = new EventLoop(new SystemPlatform())) {
                failuresByName.put(source.name(), new SourceReader(loop, source).readBlocks());
            } catch (CompletionException e) {
                failuresByName.put(
                        source.name(), requireNonNullElse(e.getCause(), e).getMessage());
            }
        }
    }

    /** A market that has reopened since the status can have later trades. */
    private void decodeBlock(DirectBuffer buffer, int offset, int length) {
        blockIndex++;
        new ReportBlock(buffer, offset, length).decode(codec, report -> {
            if (reportCount++ < status.tradeReportCount()) {
                listener.onReport(report);
            }
        });
        lastProgressNs = System.nanoTime();
    }

    private final class SourceReader implements ConnectionHandler {
        private final EventLoop loop;
        private final AdminConnection admin;
        private final Connection link;
        private final long startNs = System.nanoTime();
        private final RecordBuffer records = new RecordBuffer(LogRecord.MAX_LENGTH);
        private final Queue<Long> unrequestedPositions = new ArrayDeque<>();
        private final Queue<Long> requestedPositions = new ArrayDeque<>();
        private String failure = "";

        SourceReader(EventLoop loop, NodeConfig source) {
            this.loop = loop;
            admin = new AdminConnection(loop, source.getEndpoint(Service.ADMIN), operator);
            link = loop.connect(
                    source.getEndpoint(Service.LINK),
                    ConnectionOptions.INTERNAL,
                    new Credentials("wex-admin", clusterSecret),
                    this);
        }

        /** Returns the cause of a failure, or an empty string at the end. */
        String readBlocks() {
            while (reportCount < status.tradeReportCount() && failure.isEmpty()) {
                CompletableFuture<TradeService.IndexPage> reply = admin.sendRequest(
                        TradeService.READ_INDEX,
                        new TradeService.Request(
                                status.tradingDay(), status.recoveryNumber(), status.position(), blockIndex));
                if (waitUntil(() -> reply.isDone() && link.isOpen())) {
                    readPage(reply.join());
                }
            }
            return failure;
        }

        @Override
        public void onOpen(Connection connection) {}

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() != RepairResponseDecoder.TEMPLATE_ID || !failure.isEmpty()) {
                return;
            }
            long position = requestedPositions.remove();
            RepairResponseDecoder response = frame.decode(new RepairResponseDecoder());
            int length = Math.min(frame.getPayloadLength(response), LogRecord.MAX_LENGTH);
            records.getBuffer().putBytes(0, frame.getBuffer(), frame.getPayloadOffset(response), length);
            if (records.getValidLength(0, length, position) == 0) {
                failure = "no intact record at position " + position + " of its output log";
                return;
            }
            LogRecord record = records.getRecord(0);
            decodeBlock(record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength());
            requestBlocks();
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            failure = failure.isEmpty() ? reason + ": " + message : failure;
        }

        private void readPage(TradeService.IndexPage page) {
            if (page.positions().isEmpty()) {
                byte[] block = Base64.getDecoder().decode(page.base64OpenBlock());
                decodeBlock(new UnsafeBuffer(block), 0, block.length);
                return;
            }
            unrequestedPositions.addAll(page.positions());
            requestBlocks();
            waitUntil(requestedPositions::isEmpty);
        }

        private void requestBlocks() {
            while (requestedPositions.size() < WINDOW_BLOCK_COUNT && !unrequestedPositions.isEmpty()) {
                long position = unrequestedPositions.remove();
                requestedPositions.add(position);
                link.append(new RepairRequestEncoder())
                        .position(position)
                        .limitPosition(position + LogRecord.MAX_LENGTH)
                        .log(LogKind.OUTPUT);
            }
        }

        private boolean waitUntil(BooleanSupplier condition) {
            loop.runUntil(
                    () -> condition.getAsBoolean()
                            || !failure.isEmpty()
                            || System.nanoTime() - Math.max(startNs, lastProgressNs) > idleTimeout.toNanos(),
                    0);
            if (failure.isEmpty() && !condition.getAsBoolean()) {
                failure = "timeout";
            }
            return failure.isEmpty();
        }
    }
}
