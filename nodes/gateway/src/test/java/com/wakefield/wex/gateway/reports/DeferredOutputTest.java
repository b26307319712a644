package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.gateway.GatewayNode;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.RepairRequestEncoder;
import com.wakefield.wex.protocol.codec.RepairResponseDecoder;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A surge in which the replicas' syncs become slow, so that they keep their output logs in memory. */
class DeferredOutputTest {
    private static final LogSizes SIZES = new LogSizes(32 << 20, 1 << 20, 1 << 20, 64 << 20);
    private static final int ORDERS_PER_MS = 1_000;

    @AutoClose
    private final TestExchange exchange = new TestExchange(
            2,
            TestExchange.createSettings(ClusterSettings.DEFAULTS.transitAllowanceMs()),
            GatewayNode.MAX_TOTAL_BUFFERED_BYTES,
            SIZES);

    private final TimedMember surgingMember = new TimedMember(exchange, 1);

    @Test
    void shouldReplayUnwrittenReportsAndWriteThemAfterTheSurge() {
        // Zeroing the first journal segments uses all bulk I/O bandwidth.
        exchange.runForMs(1_000);
        surgeUntilBacklogExceeds(SIZES.cacheLength());
        TimedMember member = new TimedMember(exchange, 2);
        for (int index = 0; index < 1_000; index++) {
            member.sendOrder();
        }
        surgeUntilBacklogExceeds(3 * SIZES.cacheLength());
        member.getSession().close();

        TestMember successor = exchange.connect(exchange.createOptions(2, ReplayStart.START_OF_DAY, List.of()));
        exchange.runForMs(200);

        assertThat(successor.getReports()).hasSameSizeAs(member.takeAnswers()).hasSize(1_000);
        assertThat(getMinBacklog()).isGreaterThan(3 * SIZES.cacheLength());
        exchange.waitUntil(() -> getMinBacklog() == 0);
    }

    @Test
    void shouldSendUnwrittenRecordsToAnExportWithoutWritingThem() {
        exchange.runForMs(1_000);
        surgeUntilBacklogExceeds(SIZES.cacheLength());
        NodeConfig backup = exchange.getBackups(0).get(0);
        OutputLog log = ((ReplicaNode) exchange.getNode(backup)).getReplica().getOutputLog();
        long position = log.getEndPosition();
        surgeUntilBacklogExceeds(3 * SIZES.cacheLength());
        RecordReader reader = new RecordReader(position);

        exchange.getSimulation()
                .startProcess("operator")
                .getLoop()
                .connect(
                        backup.getEndpoint(Service.LINK),
                        ConnectionOptions.INTERNAL,
                        new Credentials("wex-admin", "secret"),
                        reader);
        exchange.runForMs(50);

        assertThat(reader.validLength).isPositive();
        assertThat(log.getWrittenPosition()).isLessThan(position);
    }

    private void surgeUntilBacklogExceeds(int backlogLength) {
        exchange.getReplicas(0)
                .forEach(node ->
                        exchange.getProcess(node).getHost().getDisk("data").setSyncLatencyNs(MILLISECONDS.toNanos(4)));
        for (int elapsedMs = 0; getMinBacklog() <= backlogLength; elapsedMs++) {
            assertThat(elapsedMs).as("the time until the output is deferred").isLessThan(500);
            for (int index = 0; index < ORDERS_PER_MS; index++) {
                surgingMember.sendOrder();
            }
            exchange.runForMs(1);
        }
    }

    private long getMinBacklog() {
        return exchange.getReplicas(0).stream()
                .map(node -> ((ReplicaNode) exchange.getNode(node)).getReplica().getOutputLog())
                .mapToLong(log -> log.getEndPosition() - log.getWrittenPosition())
                .min()
                .orElseThrow();
    }

    private static final class RecordReader implements ConnectionHandler {
        private final long position;
        private int validLength;

        RecordReader(long position) {
            this.position = position;
        }

        @Override
        public void onOpen(Connection connection) {
            connection
                    .append(new RepairRequestEncoder())
                    .position(position)
                    .limitPosition(position + LogRecord.MAX_LENGTH)
                    .log(LogKind.OUTPUT);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == RepairResponseDecoder.TEMPLATE_ID) {
                RepairResponseDecoder response = frame.decode(new RepairResponseDecoder());
                int length = frame.getPayloadLength(response);
                RecordBuffer records = new RecordBuffer(LogRecord.MAX_LENGTH);
                records.getBuffer().putBytes(0, frame.getBuffer(), frame.getPayloadOffset(response), length);
                validLength = records.getValidLength(0, length, position);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }
}
