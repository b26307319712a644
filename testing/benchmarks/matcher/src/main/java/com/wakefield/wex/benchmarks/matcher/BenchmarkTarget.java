package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.protocol.InputHandler;

/** An order book implementation under test. It stores a batch of commands in its own format, and then executes them. */
interface BenchmarkTarget extends InputHandler, AutoCloseable {
    /** Small enough for a stored batch to stay in the cache, as inputs just read from a socket do. */
    int BATCH_SIZE = 1 << 16;

    /** Executes and discards the stored commands. Returns a digest of all trades so far. */
    long executeBatch();

    @Override
    default void close() {}

    static long addTrade(long digest, long restingSession, long price, long quantity) {
        return ((digest * 31 + restingSession) * 31 + price) * 31 + quantity;
    }
}
