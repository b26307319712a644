package com.wakefield.wex.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Reuses the buffers from which an event loop serves a peer's reads. Rebuilding that peer would otherwise allocate the
 * length of the logs here, and each garbage collection stops trading.
 */
public final class BufferPool<B> {
    private final Supplier<B> factory;
    private final Deque<B> freeBuffers = new ArrayDeque<>();

    public BufferPool(Supplier<B> factory) {
        this.factory = factory;
    }

    public B acquireBuffer() {
        return freeBuffers.isEmpty() ? factory.get() : freeBuffers.pop();
    }

    public void releaseBuffer(B buffer) {
        freeBuffers.push(buffer);
    }
}
