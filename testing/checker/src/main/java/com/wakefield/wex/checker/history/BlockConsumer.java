package com.wakefield.wex.checker.history;

import org.agrona.concurrent.UnsafeBuffer;

/** One stage of writing a history. After a failure it takes no more blocks, or the history would look complete. */
interface BlockConsumer extends AutoCloseable {
    /** {@code block} is valid only during the call. */
    void consumeBlock(UnsafeBuffer block);

    /** Returns once every block is stored. */
    @Override
    void close();
}
