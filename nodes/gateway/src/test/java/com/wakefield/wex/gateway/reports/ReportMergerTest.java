package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportMergerTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final EventLoop loop =
            exchange.getSimulation().startProcess("merger").getLoop();
    private final Connection link = connectLink(exchange, loop);
    private final List<Long> releasedSequences = new ArrayList<>();
    private final ReportMerger merger = new ReportMerger(loop, new RecordingSink(), new MergeBudget(), 1);

    /** A visit of every input for each report would take 400 million lookups. */
    @Test
    void shouldReleaseALiveReportWithoutVisitingEverySession() {
        List<ReportMerger.Input> inputs = addCurrentInputs(20_000);
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        for (int index = 0; index < inputs.size(); index++) {
            addFirstReport(inputs.get(index), index + 1);
        }
        exchange.waitUntil(() -> releasedSequences.size() == inputs.size());

        assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs)
                .as("CPU time in ns")
                .isLessThan(SECONDS.toNanos(5));
        assertThat(releasedSequences).isSorted();
    }

    /** A limit per iteration would make a drop copy fall behind whenever iterations are long. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReleaseAllLiveReportsOfAnIterationInIt(boolean followsGap) {
        List<ReportMerger.Input> inputs = addCurrentInputs(1_000);
        if (followsGap) {
            inputs.get(0).onReportsSkipped(link);
        }
        for (int index = 0; index < inputs.size(); index++) {
            addFirstReport(inputs.get(index), index + 1);
        }
        inputs.get(0).onLinkProgress(link, 1, true);

        exchange.waitUntil(() -> !releasedSequences.isEmpty());

        assertThat(releasedSequences).hasSize(inputs.size()).isSorted();
    }

    @Test
    void shouldHoldALiveReportWhileAnotherSessionHasAGap() {
        List<ReportMerger.Input> inputs = addCurrentInputs(3);

        inputs.get(0).onReportsSkipped(link);
        addFirstReport(inputs.get(1), 2);
        exchange.runForMs(200);
        inputs.get(0).onLinkProgress(link, 1, true);
        exchange.runForMs(200);
        assertThat(releasedSequences).isEmpty();

        addFirstReport(inputs.get(0), 1);
        exchange.runForMs(200);
        assertThat(releasedSequences).containsExactly(1L, 2L);
    }

    /** Returns a connection that stands for a link to a replica. */
    static Connection connectLink(TestExchange exchange, EventLoop loop) {
        return loop.connect(
                exchange.getGatewayEndpoints().get(0),
                ConnectionOptions.INTERNAL,
                exchange.getCredentials(1),
                new IdleHandler());
    }

    private List<ReportMerger.Input> addCurrentInputs(int inputCount) {
        List<ReportMerger.Input> inputs = Stream.generate(() -> merger.addInput(() -> {}))
                .limit(inputCount)
                .toList();
        for (ReportMerger.Input input : inputs) {
            input.open(1);
            input.onLinkProgress(link, 0, true);
        }
        return inputs;
    }

    private void addFirstReport(ReportMerger.Input input, long symbolSequence) {
        ReportEncoder encoder = new ReportEncoder();
        Frame frame = new Frame().wrap(Frame.allocate(encoder), 0);
        encoder.reportType(ReportType.ACCEPTED)
                .reportSequence(1)
                .symbol(TestExchange.ACME)
                .symbolSequence(symbolSequence);
        input.addReport(frame, null);
        input.onLinkProgress(link, 1, false);
    }

    private final class RecordingSink implements ReportSink {

        @Override
        public void send(Frame report) {
            releasedSequences.add(report.decode(new ReportDecoder()).symbolSequence());
        }
    }

    private static final class IdleHandler implements ConnectionHandler {
        @Override
        public void onFrame(Connection connection, Frame frame) {}

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {}
    }
}
