package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.NodeConfig;
import java.util.List;

/**
 * Decides how long an idle event loop polls before it blocks. Polling saves the wake-up latency, but on a crowded host
 * it takes the core from the process whose message the loop is waiting for.
 */
final class SpinPolicy {
    /** The system property that overrides the decision, in microseconds. */
    private static final String OVERRIDE_PROPERTY = "wex.spin.us";

    private static final long SPIN_US = 100;

    /** One for the event loop, and one for disk threads, the kernel's networking and the host's other processes. */
    private static final int CORES_PER_SPINNING_NODE = 2;

    private SpinPolicy() {}

    static long chooseSpinNs(List<NodeConfig> nodes, NodeConfig node, int coreCount) {
        long spinningNodeCount = nodes.stream()
                .filter(other ->
                        other.host().equals(node.host()) && other.kind().isOnOrderPath())
                .count();
        boolean spins = node.kind().isOnOrderPath() && spinningNodeCount * CORES_PER_SPINNING_NODE <= coreCount;
        return MICROSECONDS.toNanos(Long.getLong(OVERRIDE_PROPERTY, spins ? SPIN_US : 0));
    }
}
