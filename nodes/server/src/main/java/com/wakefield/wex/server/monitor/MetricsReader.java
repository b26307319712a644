package com.wakefield.wex.server.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a node's metrics and latencies from its event loop to the HTTP thread. The loop only copies numbers and swaps
 * two references, and concurrent readers share one such task.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks have no result.
final class MetricsReader {
    private static final long LOOP_TIMEOUT_MS = 1_000;
    private static final long POLL_INTERVAL_MS = 5;

    /** Bounds the loop's work, however often a client asks. */
    private static final long MIN_READ_INTERVAL_MS = 50;

    private final EventLoop loop;
    private final ScheduledExecutorService httpExecutor;
    private final Consumer<MetricSink> processMetrics;
    private final List<StageLatencies> latencyAccumulators = new ArrayList<>();
    private final List<Consumer<Metrics>> callbacks = new ArrayList<>();
    private @Nullable Future<?> timeout;
    private @Nullable Node node;
    private boolean collecting;

    // While this is set, the loop owns the two fields below it.
    private volatile boolean loopTaskPending;
    private final StageLatencies newLatencies = new StageLatencies();
    private Metrics newMetrics = new Metrics();

    MetricsReader(EventLoop loop, ScheduledExecutorService httpExecutor, Consumer<MetricSink> processMetrics) {
        this.loop = loop;
        this.httpExecutor = httpExecutor;
        this.processMetrics = processMetrics;
    }

    /**
     * Call this on the loop's thread before it runs. It reads the metrics once, so that no later read loads classes.
     */
    void attachNode(Node attachedNode) {
        node = attachedNode;
        attachedNode.collectMetrics(new Metrics());
    }

    /** Returns histograms to which each read adds the loop's new values. Their owner may reset them. */
    StageLatencies createLatencyAccumulator() {
        StageLatencies accumulator = new StageLatencies();
        latencyAccumulators.add(accumulator);
        return accumulator;
    }

    /** Calls back on the HTTP thread. If the loop is stalled or starting, the result has only the process metrics. */
    void readMetrics(Consumer<Metrics> callback) {
        if (callbacks.isEmpty()) {
            timeout = httpExecutor.schedule(() -> runCallbacks(new Metrics()), LOOP_TIMEOUT_MS, MILLISECONDS);
        }
        callbacks.add(callback);
        startCollecting();
    }

    /** Reads on the calling thread, which must be that of the ended loop, and waits for {@code callback}. */
    void readFinalMetrics(Consumer<Metrics> callback) {
        Metrics metrics = new Metrics();
        requireNonNull(node).collectMetrics(metrics);
        CompletableFuture.runAsync(
                        () -> {
                            processMetrics.accept(metrics);
                            callback.accept(metrics);
                        },
                        httpExecutor)
                .join();
    }

    private void startCollecting() {
        if (!collecting && !callbacks.isEmpty()) {
            collecting = true;
            newMetrics = new Metrics();
            loopTaskPending = true;
            loop.execute(this::collectOnLoop);
            pollLoopTask();
        }
    }

    private void collectOnLoop() {
        requireNonNull(node).collectMetrics(newMetrics);
        loop.getStageLatencies().swapWith(newLatencies);
        loopTaskPending = false;
    }

    /** Polling spares the loop a system call to wake this thread, which would double its cost. */
    private void pollLoopTask() {
        if (loopTaskPending) {
            httpExecutor.schedule(this::pollLoopTask, POLL_INTERVAL_MS, MILLISECONDS);
            return;
        }
        latencyAccumulators.forEach(accumulator -> accumulator.addAll(newLatencies));
        newLatencies.reset();
        httpExecutor.schedule(this::allowCollecting, MIN_READ_INTERVAL_MS, MILLISECONDS);
        runCallbacks(newMetrics);
    }

    private void allowCollecting() {
        collecting = false;
        startCollecting();
    }

    private void runCallbacks(Metrics metrics) {
        requireNonNull(timeout).cancel(false);
        List<Consumer<Metrics>> dueCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        processMetrics.accept(metrics);
        dueCallbacks.forEach(callback -> callback.accept(metrics));
    }
}
