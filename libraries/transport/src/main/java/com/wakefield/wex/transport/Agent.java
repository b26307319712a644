package com.wakefield.wex.transport;

/**
 * A task that an {@link EventLoop} runs in every iteration, after it has read its sockets and before it writes them.
 */
@FunctionalInterface
public interface Agent {
    /** Does a bounded amount of work. A positive result makes the loop run again without waiting. */
    int doWork(long nowNs);
}
