package com.wakefield.wex.server.cpu;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import java.util.List;

/**
 * How the nodes of one host use its CPUs. Polling saves the wake-up latency, but on a crowded host it takes the core
 * from the process whose message the loop is waiting for. See journal/order-path-latency.md.
 *
 * @param spinNs how long an idle replica or gateway polls before it blocks
 * @param dedicatedCpuCount the CPUs that each run one thread and nothing else; 0 leaves placement to the kernel
 * @param hasMatcherThreads whether each replica has a second dedicated CPU, for matching
 * @param journalCpuCount further CPUs that only the host's journal writers and the disk's interrupt use: 0, 1 for both,
 *     or 2 for one each; see journal/sync-latency.md
 */
public record CpuPlan(long spinNs, int dedicatedCpuCount, boolean hasMatcherThreads, int journalCpuCount) {
    /** Neither spins nor pins. */
    public static final CpuPlan SHARED = new CpuPlan(0, 0, false, 0);

    /** The system property that overrides the spin time, in microseconds. 0 also turns pinning off. */
    private static final String SPIN_PROPERTY = "wex.spin.us";

    /** The system property that turns pinning off if it is {@code false}. */
    private static final String PIN_PROPERTY = "wex.pin";

    private static final long SPIN_US = 500;

    /** For disk threads, the compiler, the kernel's networking and the host's other processes. */
    private static final int MIN_SHARED_CPU_COUNT = 2;

    /** More partitions divide the same work among more publishers. The surge's take under three CPUs. */
    private static final int MAX_PUBLISHER_CPU_COUNT = 4;

    /** Plans for the nodes of {@code host}. A cluster on loopback also has a client thread for each gateway. */
    public static CpuPlan forHost(List<NodeConfig> nodes, String host, int cpuCount) {
        // Every cluster has one FIX shard, which may be idle and must not cost the other nodes their CPUs.
        boolean isSizedForFix = nodes.stream()
                        .filter(node -> node.kind() == NodeKind.FIX_GATEWAY)
                        .count()
                > NodeCounts.REPLICAS_PER_PARTITION;
        List<NodeConfig> hostNodes = nodes.stream()
                .filter(node -> node.host().equals(host))
                .filter(node -> node.kind() != NodeKind.FIX_GATEWAY || isSizedForFix)
                .toList();
        long loopCount =
                hostNodes.stream().filter(node -> node.kind().isOnOrderPath()).count();
        long clientCount = hostNodes.stream()
                .filter(node -> node.kind() == NodeKind.GATEWAY && node.isOnLoopback())
                .count();
        long publisherCount = hostNodes.stream()
                .filter(node -> node.kind() == NodeKind.PUBLISHER)
                .count();
        long sharedCpuCount = Math.max(
                MIN_SHARED_CPU_COUNT,
                hostNodes.size() - loopCount - Math.max(0, publisherCount - MAX_PUBLISHER_CPU_COUNT));
        boolean canDedicate = loopCount + clientCount + sharedCpuCount <= cpuCount;
        long spinUs = Long.getLong(SPIN_PROPERTY, canDedicate || 2 * loopCount <= cpuCount ? SPIN_US : 0);
        boolean pins = canDedicate && spinUs > 0 && Boolean.parseBoolean(System.getProperty(PIN_PROPERTY, "true"));
        long replicaCount = hostNodes.stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .count();
        boolean hasMatcherThreads = pins && loopCount + clientCount + replicaCount + 2 * sharedCpuCount <= cpuCount;
        long dedicatedCpuCount = loopCount + clientCount + (hasMatcherThreads ? replicaCount : 0);
        // The writers of several replica sets saturate a CPU that also handles the interrupts.
        long journalCpuCount = Math.min(
                replicaCount > NodeCounts.REPLICAS_PER_PARTITION ? 2 : Math.min(replicaCount, 1),
                cpuCount - dedicatedCpuCount - sharedCpuCount);
        return new CpuPlan(
                MICROSECONDS.toNanos(spinUs),
                pins ? (int) dedicatedCpuCount : 0,
                hasMatcherThreads,
                pins ? (int) journalCpuCount : 0);
    }

    /**
     * Returns whether the nodes of {@code host} outnumber its CPUs and do not warm up. Their optimizing compilers would
     * then take a third of the CPU time in the first surge. See journal/new-user-check.md.
     */
    public static boolean isOversubscribed(List<NodeConfig> nodes, String host, int cpuCount) {
        return nodes.stream().filter(node -> node.host().equals(host)).count() > cpuCount
                && forHost(nodes, host, cpuCount).spinNs() == 0;
    }
}
