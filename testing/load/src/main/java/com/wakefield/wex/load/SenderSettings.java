package com.wakefield.wex.load;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.server.cpu.CpuPlan;
import java.util.List;

/** How the sending threads of this process run. {@link LoadOptions} describes each value. */
public record SenderSettings(
        int threadCount,
        boolean spin,
        int writeIntervalUs,
        int timeoutSeconds,
        int maxTransitMs,
        boolean timesFixOrders,
        CpuPlan cpuPlan) {

    /** Limits the packet rate of FIX sessions on a virtual network. The client library limits that of native ones. */
    static final int REMOTE_FIX_WRITE_INTERVAL_US = 250;

    /** A FIX order states no deadline, which so starts only when the sender's kernel has delivered it. */
    static final int DEFAULT_MAX_TRANSIT_MS = 5;

    private static final double TARGET_THREAD_UTILIZATION = 0.5;

    /** Chooses the values that {@code options} leave open, for this machine and its {@code sessions}. */
    public static SenderSettings choose(ClusterConfig config, LoadOptions options, List<SessionPlan> sessions) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean isLocal = config.nodes().stream().allMatch(NodeConfig::isOnLoopback);
        int gatewayCount = config.getNodes(NodeKind.GATEWAY).size();
        // A sender makes the same system calls as the gateway at the other end, so on one machine they get equal cores.
        // Elsewhere, each thread paces its writes alone, and needs three more cores for its packets.
        int maxThreadCount = isLocal ? Math.min(gatewayCount, coreCount * 3 / 8) : coreCount / 4;
        int neededThreadCount = (int) Math.ceil(SessionPlan.estimateTotalCores(sessions) / TARGET_THREAD_UTILIZATION);
        int defaultThreadCount = options.ordered ? 1 : Math.max(1, Math.min(neededThreadCount, maxThreadCount));
        int threadCount = Math.min(requireNonNullElse(options.threads, defaultThreadCount), sessions.size());
        CpuPlan cpuPlan =
                isLocal ? CpuPlan.forHost(config.nodes(), config.nodes().get(0).host(), coreCount) : CpuPlan.SHARED;
        boolean spin = requireNonNullElse(options.spin, cpuPlan.dedicatedCpuCount() > 0);

        boolean hasFixSession = sessions.stream()
                .anyMatch(session -> session.account().protocol().isFix());
        return new SenderSettings(
                threadCount,
                spin,
                requireNonNullElse(
                        options.writeIntervalUs, isLocal || !hasFixSession ? 0 : REMOTE_FIX_WRITE_INTERVAL_US),
                options.timeoutSeconds,
                requireNonNullElse(options.maxTransitMs, DEFAULT_MAX_TRANSIT_MS)
                        + config.settings().transitAllowanceMs(),
                isLocal || options.maxTransitMs != null,
                options.ownsProcess ? cpuPlan : CpuPlan.SHARED);
    }
}
