package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.transport.Worker;
import java.util.function.Supplier;

/**
 * Allocates a {@link FixState}'s memory ahead of its use, on a worker. The first access to a page can take milliseconds
 * in a virtual machine, and only large allocations get huge pages.
 */
public final class MemoryReserver {
    private final Worker worker;
    private final Supplier<FixState> state;
    private boolean allocating;

    /** {@code state} returns the current state, which a restored snapshot replaces. */
    public MemoryReserver(Worker worker, Supplier<FixState> state) {
        this.worker = worker;
        this.state = state;
    }

    public void poll() {
        if (!allocating && state.get().getArena().needsSlab()) {
            allocating = true;
            worker.submit(Arena::allocateSlab, slab -> {
                allocating = false;
                state.get().getArena().addSlab(slab);
            });
        }
    }
}
