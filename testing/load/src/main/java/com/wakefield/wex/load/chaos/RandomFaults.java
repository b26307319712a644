package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.load.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/**
 * A seeded sequence of faults on one group of nodes that stand in for each other, such as a partition's replicas. Each
 * group has its own thread, so faults in different groups overlap.
 */
final class RandomFaults implements Callable<Void> {
    /** No fault starts this close to the end of the peak, so that feeds can be held to their deadline there. */
    static final Duration RECOVERY_TIME = Duration.ofSeconds(7);

    private static final int MAX_INTERVAL_MS = 2_000;
    private static final double MIN_DURATION_MS = 10;
    private static final double MAX_DURATION_MS = 3_000;
    private static final double DOUBLE_FAULT_PROBABILITY = 0.3;
    private static final List<Fault.Type> ALL_TYPES = List.of(Fault.Type.values());
    private static final List<Fault.Type> TYPES_WITHOUT_DATA_LOSS = ALL_TYPES.stream()
            .filter(type -> type != Fault.Type.WIPE_DISK && type != Fault.Type.ROLL_BACK_DISK)
            .toList();

    private final FaultInjector injector;
    private final LoadRun load;
    private final List<NodeConfig> group;
    private final SplittableRandom random;

    private RandomFaults(FaultInjector injector, LoadRun load, List<NodeConfig> group, SplittableRandom random) {
        this.injector = injector;
        this.load = load;
        this.group = group;
        this.random = random;
    }

    static <T> T chooseElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a random mode of the cluster, with snapshots frequent enough to matter in a short run. */
    static ClusterSettings chooseSettings(SplittableRandom random) {
        ClusterSettings settings = SettingsTable.replaceValue(
                ClusterSettings.DEFAULTS, "sync_before_ack", Boolean.toString(random.nextBoolean()));
        return SettingsTable.replaceValue(
                settings, "snapshot_interval_bytes", Long.toString(1L << random.nextInt(20, 27)));
    }

    static void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
            throws InterruptedException {
        ClusterConfig config = injector.getConfig();
        Collection<List<NodeConfig>> groups = config.nodes().stream()
                .collect(Collectors.groupingBy(
                        node -> List.of(
                                node.kind(),
                                node.kind() == NodeKind.FIX_GATEWAY ? config.getFixShard(node) : node.partition()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            CompletionService<Void> completions = new ExecutorCompletionService<>(executor);
            int taskCount = groups.stream()
                    .map(group -> completions.submit(new RandomFaults(injector, load, group, random.split())))
                    .toList()
                    .size();
            for (int count = 0; count < taskCount; count++) {
                completions.take().get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException(Objects.requireNonNull(e.getCause()).getMessage(), e);
        } finally {
            executor.shutdownNow();
        }
    }

    /** The group is ready before each fault that loses data, so at most one replica ever lacks what it has saved. */
    @Override
    public Void call() throws IOException, InterruptedException {
        NodeKind kind = group.get(0).kind();
        Thread.sleep(random.nextInt(MAX_INTERVAL_MS));
        do {
            injectFault(kind.hasPartition() || kind.isReplicated() ? ALL_TYPES : TYPES_WITHOUT_DATA_LOSS);
            if (random.nextDouble() < DOUBLE_FAULT_PROBABILITY) {
                injectFault(TYPES_WITHOUT_DATA_LOSS);
            }
            injector.waitUntilReady(group);
            Thread.sleep(random.nextInt(MAX_INTERVAL_MS));
        } while (load.getTimeUntilPeakEnd().compareTo(RECOVERY_TIME) > 0);
        return null;
    }

    /** Injects a fault and ends it, but does not wait for the node to recover. */
    private void injectFault(List<Fault.Type> types) throws IOException, InterruptedException {
        Fault.Type type = chooseElement(types, random);
        NodeConfig node = chooseElement(group, random);
        // Log-uniform durations fall on both sides of every timeout.
        long durationMs =
                Math.round(MIN_DURATION_MS * Math.pow(MAX_DURATION_MS / MIN_DURATION_MS, random.nextDouble()));
        switch (type) {
            case KILL -> {
                injector.killNodes(List.of(node));
                Thread.sleep(durationMs);
                injector.restartNodes(List.of(node));
            }
            case STOP -> {
                injector.stopNodes(List.of(node));
                Thread.sleep(durationMs);
                injector.restartNodes(List.of(node));
            }
            case PAUSE -> {
                injector.pauseNodes(List.of(node));
                Thread.sleep(durationMs);
                injector.resumeNodes(List.of(node));
            }
            case CUT_LINKS, CUT_INBOUND, CUT_OUTBOUND -> {
                injector.cutLinks(type, node);
                Thread.sleep(durationMs);
                injector.restoreLinks(node);
            }
            case DELAY_LINKS -> {
                injector.delayLinks(List.of(node));
                Thread.sleep(durationMs);
                injector.restoreLinks(node);
            }
            case RESET_LINKS -> injector.resetLinks(node);
            case WIPE_DISK -> injector.restartWithEmptyDisk(node);
            case ROLL_BACK_DISK -> {
                injector.saveDiskImage(node);
                Thread.sleep(durationMs);
                injector.restartFromDiskImage(node);
            }
        }
    }
}
