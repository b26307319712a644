package com.wakefield.wex.transport.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a failure of background work into a log message and a metric. All three replicas do the same work on the same
 * data at about the same time, so a failure that stopped one would stop them all.
 */
public final class BackgroundFailures {
    /** How long a failed job waits before it starts again. */
    public static final long RETRY_DELAY_NS = SECONDS.toNanos(5);

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundFailures.class);
    private static final long LOG_INTERVAL_NS = SECONDS.toNanos(60);

    /** The work that a node can run without. */
    public enum Job {
        PREALLOCATION,
        SNAPSHOT,
        COMPRESSION,
        ARCHIVE,
        READ,
        CHECKPOINT,
        REPAIR,
        RECORD;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final EventLoop loop;
    private final Map<Job, Long> failureCounts = new EnumMap<>(Job.class);
    private final Map<Job, Long> nextLogTimesNs = new EnumMap<>(Job.class);

    public BackgroundFailures(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code task} on {@code worker}, and then {@code onComplete} or {@code onFailure} on the event loop. */
    public <T> void submit(Job job, Worker worker, Supplier<T> task, Consumer<T> onComplete, Runnable onFailure) {
        worker.<Runnable>submit(
                () -> {
                    try {
                        T result = task.get();
                        return () -> onComplete.accept(result);
                    } catch (RuntimeException | LinkageError | OutOfMemoryError e) {
                        return () -> {
                            recordFailure(job, e);
                            onFailure.run();
                        };
                    }
                },
                Runnable::run);
    }

    /** Like {@link #submit}, for a task without a result. */
    public void execute(Job job, Worker worker, Runnable task, Runnable onComplete, Runnable onFailure) {
        submit(
                job,
                worker,
                () -> {
                    task.run();
                    return onComplete;
                },
                Runnable::run,
                onFailure);
    }

    public void collectMetrics(MetricSink sink) {
        Arrays.stream(Job.values())
                .forEach(job -> sink.addCounter(
                        "background_failures",
                        "Failed attempts at background work on the node's files. The log has the cause.",
                        failureCounts.getOrDefault(job, 0L),
                        "task",
                        job.toString()));
    }

    /** Call this on the event loop. */
    public void recordFailure(Job job, Throwable failure) {
        failureCounts.merge(job, 1L, Long::sum);
        if (loop.getNowNs() >= nextLogTimesNs.getOrDefault(job, 0L)) {
            nextLogTimesNs.put(job, loop.getNowNs() + LOG_INTERVAL_NS);
            LOG.error("the background {} failed and will be retried: {}", job, failure.toString());
        }
    }
}
