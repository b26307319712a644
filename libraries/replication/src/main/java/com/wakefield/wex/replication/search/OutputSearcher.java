package com.wakefield.wex.replication.search;

import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs long reads of a replica's output log on a thread of their own, so that they delay no replay of a member. */
public final class OutputSearcher {
    private final EventLoop loop;
    private final OutputLog log;
    private @Nullable Worker worker;

    public OutputSearcher(EventLoop loop, OutputLog log) {
        this.loop = loop;
        this.log = log;
    }

    /**
     * Runs {@code search} with paced files that read every record so far. Its exception fails the result, and requests
     * the repair of the record that it could not read, so that a retry succeeds.
     */
    public <T> CompletableFuture<T> submit(Function<SegmentFiles, T> search) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (worker == null) {
            worker = loop.createWorker("output-search");
        }
        SegmentFiles files = log.openFiles();
        worker.submit(
                () -> {
                    try (files) {
                        return search.apply(files);
                    }
                },
                result::complete,
                failure -> {
                    files.findUnreadPosition().ifPresent(log::reportDamage);
                    result.completeExceptionally(failure);
                });
        return result;
    }
}
