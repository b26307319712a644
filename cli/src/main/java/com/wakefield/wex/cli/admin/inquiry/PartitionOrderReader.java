package com.wakefield.wex.cli.admin.inquiry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenOrderDecoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ScanOpenOrdersEncoder;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads one partition's open orders from the link port of its primary. */
final class PartitionOrderReader implements ConnectionHandler {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(50);

    private final int tradingDay;
    private final UnsafeBuffer sessionBitmap;
    private final long symbol;
    private final ProgressDeadline deadline;
    private final Int2ObjectHashMap<List<OpenOrderScan.Row>> rowsBySession = new Int2ObjectHashMap<>();
    private boolean hasStarted;
    private boolean isComplete;
    private String failure = "no reply";

    private PartitionOrderReader(int tradingDay, List<Integer> sessions, long symbol, ProgressDeadline deadline) {
        BitSet bits = new BitSet();
        sessions.forEach(bits::set);
        this.tradingDay = tradingDay;
        this.sessionBitmap = new UnsafeBuffer(bits.toByteArray());
        this.symbol = symbol;
        this.deadline = deadline;
    }

    /**
     * Returns the orders by session, or throws an {@link OperationException}. After a failover it starts again, since
     * the next primary has its orders at other indexes.
     *
     * @param timeout for each page
     * @param sessions empty for all
     */
    static Map<Integer, List<OpenOrderScan.Row>> readOrders(
            ClusterConfig config, int partition, List<Integer> sessions, long symbol, Duration timeout) {
        Map<NodeConfig, String> failures = new LinkedHashMap<>();
        ProgressDeadline deadline = new ProgressDeadline(timeout, System::nanoTime);
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            for (; !deadline.hasPassed(); LockSupport.parkNanos(RETRY_DELAY_NS)) {
                for (NodeConfig replica : config.getReplicas(partition)) {
                    PartitionOrderReader reader =
                            new PartitionOrderReader(config.tradingDay(), sessions, symbol, deadline);
                    Connection connection = loop.connect(
                            replica.getEndpoint(Service.LINK),
                            ConnectionOptions.INTERNAL,
                            new Credentials("wex-admin", config.clusterSecret()),
                            reader);
                    loop.runUntil(() -> reader.isComplete || connection.isClosed() || deadline.hasPassed(), 0);
                    if (reader.isComplete) {
                        return reader.rowsBySession;
                    }
                    failures.put(replica, reader.failure);
                }
            }
        }
        throw new OperationException("no primary of partition " + partition + " has answered: "
                + new NodeReplies<>(Map.of(), failures).describeFailures());
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() == OpenOrdersPageDecoder.TEMPLATE_ID) {
            int nextIndex = frame.decode(new OpenOrdersPageDecoder()).cursorIndex();
            isComplete = nextIndex < 0;
            deadline.recordProgress(nextIndex);
            if (!isComplete) {
                requestPage(connection, nextIndex);
                connection.flush();
            }
            OpenOrderRecords.decodePage(frame, this::addOrder);
        } else if (frame.getType() != ReplicaStatusDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        } else if (hasStarted) {
            connection.disconnect(DisconnectReason.CLOSED, "its role has changed");
        } else if (frame.decode(new ReplicaStatusDecoder()).tradingDay() != tradingDay) {
            connection.disconnect(DisconnectReason.CLOSED, "it is on another trading day");
        } else {
            hasStarted = true;
            requestPage(connection, 0);
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        failure = message;
    }

    private void requestPage(Connection connection, int startIndex) {
        connection
                .append(new ScanOpenOrdersEncoder(), sessionBitmap, 0, sessionBitmap.capacity())
                .symbol(symbol)
                .startIndex(startIndex);
    }

    private void addOrder(OpenOrderDecoder order) {
        rowsBySession
                .computeIfAbsent(order.session(), unused -> new ArrayList<>())
                .add(new OpenOrderScan.Row(
                        order.session(),
                        order.symbol(),
                        order.side(),
                        order.price(),
                        order.leavesQuantity(),
                        order.exchangeOrderId(),
                        order.orderId(),
                        order.firstOrderId(),
                        ""));
    }
}
