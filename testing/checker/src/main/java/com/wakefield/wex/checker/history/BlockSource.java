package com.wakefield.wex.checker.history;

import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of one history, in order. */
@FunctionalInterface
interface BlockSource {
    /** Returns the next block, valid until the next call, or null if no whole block remains. */
    @Nullable
    UnsafeBuffer readBlock();

    default void close() {}
}
