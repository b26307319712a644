package com.wakefield.wex.checker.history;

import org.agrona.concurrent.UnsafeBuffer;

/** Stores the blocks of one history. It lends its own buffers, so that a block is never copied. */
interface BlockSink {
    /** Returns the buffer to fill next. */
    UnsafeBuffer claimBlock();

    /** Stores the buffer that {@link #claimBlock()} returned last. */
    void commitBlock(UnsafeBuffer block);

    /** Returns once every committed block is stored. */
    void close();
}
