package com.wakefield.wex.load.chaos;

import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.SettingsTable;
import com.wakefield.wex.load.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The fault sequences of {@code wex chaos}. */
enum Scenario {
    RANDOM {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random) throws InterruptedException {
            RandomFaults.injectFaults(injector, load, random);
        }

        @Override
        ClusterSettings chooseSettings(SplittableRandom random) {
            return RandomFaults.chooseSettings(random);
        }

        @Override
        boolean needsProxy() {
            return true;
        }
    },

    /** A surprise hot symbol; each primary dies while one of its backups is far behind. */
    HOT_SYMBOL_FAILOVER {
        @Override
        long getHotSymbolRate(long peakRate) {
            return Math.min(HOT_SYMBOL_RATE, peakRate / 2);
        }

        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            List<NodeConfig> primaries = injector.findPrimaries();
            List<NodeConfig> laggingBackups = new ArrayList<>();
            for (NodeConfig primary : primaries) {
                List<NodeConfig> backups = new ArrayList<>(injector.getConfig().getReplicas(primary.partition()));
                backups.remove(primary);
                laggingBackups.add(RandomFaults.chooseElement(backups, random));
            }
            injector.pauseNodes(laggingBackups);
            Thread.sleep(BACKUP_LAG_MS);
            injector.killNodes(primaries);
            injector.resumeNodes(laggingBackups);
            injector.restartNodes(primaries);
        }
    },

    /** Many slow subscribers; all relays and then all publishers stop reading. Orders must still be acknowledged. */
    LAGGING_SUBSCRIBERS {
        @Override
        int getSubscriberMultiplier() {
            return 20;
        }

        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            load.waitUntilPeak();
            long pauseMs = load.getTimeUntilPeakEnd().toMillis() / 3;
            for (NodeKind kind : List.of(NodeKind.RELAY, NodeKind.PUBLISHER)) {
                injector.pauseNodes(injector.getConfig().getNodes(kind));
                Thread.sleep(pauseMs);
                injector.resumeNodes(injector.getConfig().getNodes(kind));
            }
        }

        @Override
        double getMaxAckGapMs() {
            return 1_000;
        }
    },

    /** Requests pile up unanswered at frozen primaries, which then die with all gateways but one, so members retry. */
    RETRY_STORM {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            List<NodeConfig> targetNodes = new ArrayList<>(injector.getConfig().getNodes(NodeKind.GATEWAY));
            targetNodes.remove(random.nextInt(targetNodes.size()));
            // Gateways freeze first, so that some requests are journaled but their answers never reach a member.
            targetNodes.addAll(injector.findPrimaries());
            injector.pauseNodes(targetNodes);
            Thread.sleep(RETRY_BACKLOG_MS);
            injector.killNodes(targetNodes);
            injector.restartNodes(targetNodes);
        }
    },

    /** The primaries and a gateway become slow, so their work moves. Then the gateway that may have got it freezes. */
    SLOW_MACHINES {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            List<NodeConfig> gateways = injector.getConfig().getNodes(NodeKind.GATEWAY);
            List<NodeConfig> slowNodes = injector.findPrimaries();
            slowNodes.add(gateways.get(0));
            injector.slowDownNodes(slowNodes, SLOWDOWN_MS);
            List<NodeConfig> lastGateway = List.of(gateways.get(gateways.size() - 1));
            injector.pauseNodes(lastGateway);
            Thread.sleep(RETRY_BACKLOG_MS);
            injector.resumeNodes(lastGateway);
        }
    },

    /** The output of the primaries, and then of a gateway, is delayed, so work moves. Then a gateway is cut off. */
    SLOW_LINKS {
        @Override
        boolean needsProxy() {
            return true;
        }

        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            long stepMs = load.getTimeUntilPeakEnd().toMillis() / 4;
            List<NodeConfig> gateways = injector.getConfig().getNodes(NodeKind.GATEWAY);
            for (List<NodeConfig> slowNodes : List.of(injector.findPrimaries(), gateways.subList(0, 1))) {
                injector.delayLinks(slowNodes);
                Thread.sleep(stepMs);
                for (NodeConfig node : slowNodes) {
                    injector.restoreLinks(node);
                }
            }
            NodeConfig lastGateway = gateways.get(gateways.size() - 1);
            injector.cutLinks(Fault.Type.CUT_LINKS, lastGateway);
            Thread.sleep(stepMs);
            injector.restoreLinks(lastGateway);
        }
    },

    /** The gateways reach only one backup of each partition, so the primary hands over to it. */
    UNREACHABLE_PRIMARIES {
        @Override
        boolean needsProxy() {
            return true;
        }

        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            List<NodeConfig> cutReplicas = new ArrayList<>();
            for (NodeConfig primary : injector.findPrimaries()) {
                List<NodeConfig> backups = new ArrayList<>(injector.getConfig().getReplicas(primary.partition()));
                backups.remove(primary);
                cutReplicas.addAll(List.of(primary, RandomFaults.chooseElement(backups, random)));
            }
            injector.cutGatewayLinks(cutReplicas, SLOWDOWN_MS);
        }
    },

    /** An emptied backup is killed as it fetches a snapshot, and then the older logs. So is an emptied publisher. */
    INTERRUPTED_FETCHES {
        @Override
        ClusterSettings chooseSettings(SplittableRandom random) {
            return SettingsTable.replaceValue(ClusterSettings.DEFAULTS, "snapshot_interval_bytes", "1048576");
        }

        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            load.waitUntilPeak();
            // A replica downloads a snapshot only once the journal has outgrown the primary's cache.
            Thread.sleep(load.getTimeUntilPeakEnd().toMillis() / 3);
            List<NodeConfig> backups = new ArrayList<>(injector.getConfig().getReplicas(0));
            backups.removeAll(injector.findPrimaries());
            interruptFetches(
                    injector,
                    RandomFaults.chooseElement(backups, random),
                    "downloading the snapshot",
                    "copying it from a peer");
            for (NodeConfig publisher : injector.getConfig().getNodes(NodeKind.PUBLISHER).stream()
                    .limit(1)
                    .toList()) {
                interruptFetches(injector, publisher, "loaded a replica's snapshot");
            }
        }
    },

    /** SIGTERM to every primary, repeated as soon as the replicas are ready again. */
    REPEATED_HANDOVER {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            do {
                List<NodeConfig> primaries = injector.findPrimaries();
                injector.stopNodes(primaries);
                injector.restartNodes(primaries);
                injector.waitUntilReady(primaries);
            } while (load.getTimeUntilPeakEnd().compareTo(RandomFaults.RECOVERY_TIME) > 0);
        }
    },

    /** Each FIX shard's primary loses its disk; the next one freezes; the third dies with the partitions' primaries. */
    FIX_FAILOVER {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            List<NodeConfig> primaries = injector.findFixPrimaries();
            if (primaries.isEmpty()) {
                throw new IllegalArgumentException("--fix-shards is 0; this scenario needs at least 1");
            }
            injector.pauseNodes(primaries);
            Thread.sleep(RETRY_BACKLOG_MS);
            for (NodeConfig primary : primaries) {
                injector.restartWithEmptyDisk(primary);
            }
            injector.waitUntilReady(primaries);

            primaries = injector.findFixPrimaries();
            injector.pauseNodes(primaries);
            Thread.sleep(FIX_FREEZE_MS);
            injector.resumeNodes(primaries);

            primaries = injector.findFixPrimaries();
            primaries.addAll(injector.findPrimaries());
            injector.killNodes(primaries);
            injector.restartNodes(primaries);
        }
    },

    /** kill -9 of all three replicas of a partition at once. */
    REPLICA_SET_KILL {
        @Override
        void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
                throws IOException, InterruptedException {
            waitForRandomTimeAtPeak(load, random);
            int partition = random.nextInt(injector.getConfig().getPartitionCount());
            injector.killNodes(injector.getConfig().getReplicas(partition));
            injector.restartNodes(injector.getConfig().getReplicas(partition));
        }
    };

    private static final long HOT_SYMBOL_RATE = 40_000;
    private static final long BACKUP_LAG_MS = 2_000;
    private static final long RETRY_BACKLOG_MS = 300;
    private static final long SLOWDOWN_MS = 2_000;
    private static final int MAX_START_DELAY_MS = 2_000;
    private static final Duration FETCH_START_TIMEOUT = Duration.ofSeconds(30);

    /** Longer than the initiators' timeout, so the old primary resumes with sessions that have moved on. */
    private static final long FIX_FREEZE_MS = 3_000;

    /** Injects faults while {@code load} runs, and returns with every node running and every link restored. */
    abstract void injectFaults(FaultInjector injector, LoadRun load, SplittableRandom random)
            throws IOException, InterruptedException;

    ClusterSettings chooseSettings(SplittableRandom random) {
        return ClusterSettings.DEFAULTS;
    }

    boolean needsProxy() {
        return false;
    }

    long getHotSymbolRate(long peakRate) {
        return 0;
    }

    int getSubscriberMultiplier() {
        return 1;
    }

    /** Returns the longest time for which a partition may acknowledge nothing. */
    double getMaxAckGapMs() {
        return Double.POSITIVE_INFINITY;
    }

    /** Empties {@code node}, and kills it again at each of {@code logTexts}. */
    private static void interruptFetches(FaultInjector injector, NodeConfig node, String... logTexts)
            throws IOException, InterruptedException {
        injector.killAndDeleteData(Fault.Type.WIPE_DISK, node);
        for (String logText : logTexts) {
            injector.restartUntilLogged(node, logText, FETCH_START_TIMEOUT);
            injector.killNodes(List.of(node));
        }
        injector.restartNodes(List.of(node));
    }

    private static void waitForRandomTimeAtPeak(LoadRun load, SplittableRandom random) throws InterruptedException {
        load.waitUntilPeak();
        Thread.sleep(random.nextInt(MAX_START_DELAY_MS));
    }
}
