package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.PartitionMonitor;
import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The run of one seed: random load and faults, then recovery and verification. Each seed uses only a random subset of
 * the fault kinds (swarm testing), because some kinds keep the cluster out of the states in which others do harm.
 */
final class RandomScenario {
    private static final int SEEDS_PER_RESTORE_SCENARIO = 5;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedExchange exchange;
    private final FaultInjector injector;
    private final List<Fault> weightedFaults = new ArrayList<>();
    private boolean active = true;
    private int remainingTransitionFaultCount;

    private RandomScenario(Simulation simulation, SimulatedExchange exchange) {
        this.simulation = simulation;
        this.random = simulation.getRandom();
        this.exchange = exchange;
        this.injector = new FaultInjector(exchange);
        for (Fault fault : Fault.values()) {
            int maxWeight = fault.getTarget() == Fault.Target.ANY ? 8 : 2;
            weightedFaults.addAll(Collections.nCopies(random.nextBoolean() ? 1 + random.nextInt(maxWeight) : 0, fault));
        }
        weightedFaults.addAll(Collections.nCopies(Choices.pick(random, List.of(1, 5, 25)), Fault.FAILOVER));
    }

    /**
     * Runs {@code seed} and records its events in {@code log}.
     *
     * @throws AssertionError if an invariant is violated
     */
    static void runSeed(long seed, boolean hasAuctions, RunLog log) {
        Simulation simulation = new Simulation(seed);
        RunParameters drawn = RunParameters.draw(simulation.getRandom());
        // The sweep limit is also the size of an auction's steps.
        RunParameters limited = hasAuctions && seed % 2 == 0 ? drawn.withSetting("max_sweep_orders", "1") : drawn;
        RunParameters parameters = hasAuctions ? limited.withSetting("short_sale_price_test", "true") : limited;
        log.capture(simulation, () -> {
            RunLog.trace("simulator", parameters);
            try (simulation) {
                EarlierDays earlierDays = new EarlierDays(new SimulatedCluster(
                        simulation,
                        parameters,
                        listings -> hasAuctions ? AuctionDay.addBands(listings) : listings,
                        RandomScenario::assignMember));
                int dayCount = Choices.pick(simulation.getRandom(), List.of(0, 0, 0, 1, 1, 2, 3));
                new RandomScenario(simulation, earlierDays.runDays(dayCount)).runPhases(hasAuctions);
                earlierDays.verifyPastJournals();
            }
        });
        if (seed % SEEDS_PER_RESTORE_SCENARIO == 0) {
            RestoreScenario.runSeed(seed, log);
        }
    }

    /** The sessions after the second belong to the first member too, so that its drop copy merges streams. */
    private static Account assignMember(Account account) {
        return account.protocol() == AccessProtocol.NATIVE && account.session() > 2
                ? new Account(account.session(), "member-1", account.protocol(), account.credentials())
                : account;
    }

    private void runPhases(boolean hasAuctions) {
        long minDurationMs = 500;
        AuctionDay auctionDay = hasAuctions ? new AuctionDay(exchange) : null;
        if (auctionDay != null && random.nextInt(3) == 0) {
            // Without halts, the durations of limit up-limit down can elapse.
            minDurationMs = 2_500;
            repeatRandomly(MILLISECONDS.toNanos(50), auctionDay::bidAtUpperBand);
            repeatRandomly(MILLISECONDS.toNanos(1_000), auctionDay::breakRandomTrade);
        } else if (auctionDay != null) {
            repeatRandomly(
                    simulation.drawLogUniform(MILLISECONDS.toNanos(30), MILLISECONDS.toNanos(500)),
                    () -> runAuctionEvent(auctionDay));
        }
        runLoadAndFaults(minDurationMs);
        RunLog.trace("simulator", "load and faults have ended");
        exchange.waitUntilRecovered();
        injector.restartCorruptedNodes();
        if (auctionDay != null) {
            auctionDay.openMarket();
        }
        if (random.nextBoolean()) {
            waitUntilFaultFree();
            new LastingFailure(exchange).verifyAvailability();
        } else if (random.nextBoolean()) {
            waitUntilFaultFree();
            new PermanentCuts(exchange).verifyAvailability();
        }
        exchange.verify();
    }

    /** The lasting faults promise availability only if no other replica fails. */
    private void waitUntilFaultFree() {
        injector.waitForFailedSyncs();
        exchange.waitUntilRecovered();
    }

    private void runLoadAndFaults(long minDurationMs) {
        long durationNs = simulation.drawLogUniform(MILLISECONDS.toNanos(minDurationMs), MILLISECONDS.toNanos(5_000));
        repeatRandomly(durationNs / simulation.drawLogUniform(50, 1_000), this::sendRequests);
        // Small clusters are cheap to simulate, so they get the densest faults.
        long maxFaultCount = 1_200 / exchange.getCluster().getNodes().size();
        repeatRandomly(durationNs / simulation.drawLogUniform(5, maxFaultCount), this::injectFault);
        repeatRandomly(durationNs / 20, () -> injector.getDiskFaults().saveDiskImage(drawNode()));
        remainingTransitionFaultCount = Choices.pick(random, List.of(0, 10, 40));
        for (PartitionMonitor monitor : exchange.getCluster().getMonitors()) {
            monitor.setTransitionListener(() -> onReplicaTransition(monitor.getReplicas()));
        }
        exchange.runFor(Duration.ofNanos(durationNs));
        active = false;
        injector.undoAll();
    }

    /** Runs {@code action} at the times of a Poisson process. */
    private void repeatRandomly(long meanIntervalNs, Runnable action) {
        scheduleWhileActive((long) (-meanIntervalNs * StrictMath.log(1 - random.nextDouble())), () -> {
            action.run();
            repeatRandomly(meanIntervalNs, action);
        });
    }

    private void scheduleWhileActive(long delayNs, Runnable action) {
        simulation.schedule(delayNs, () -> {
            if (active) {
                action.run();
            }
        });
    }

    private void runAuctionEvent(AuctionDay auctionDay) {
        if (random.nextInt(4) > 0) {
            auctionDay.sendRandomCommand();
            disturbAuctions();
            return;
        }
        auctionDay.collectLargeAuction();
        scheduleWhileActive(AuctionDay.COLLECTION_NS, () -> {
            auctionDay.sendCommands(List.of(MarketCommand.forMarket(MarketCommand.Action.OPEN)));
            disturbAuctions();
        });
    }

    /** An auction lasts a few round trips, so faults and cancels at uniformly random times would rarely hit one. */
    private void disturbAuctions() {
        for (int count = 0; count < 4; count++) {
            scheduleWhileActive(random.nextLong(MILLISECONDS.toNanos(5)), this::sendRequests);
        }
        if (random.nextInt(3) == 0) {
            injectWithRequestsInFlight(Fault.FAILOVER, drawReplica(), MILLISECONDS.toNanos(10));
        }
    }

    private void sendRequests() {
        Choices.pick(random, exchange.getTraders()).sendRandomRequests(simulation.drawLogUniform(1, 10));
    }

    private void injectFault() {
        Fault fault = Choices.pick(random, weightedFaults);
        SupervisedProcess target = switch (fault.getTarget()) {
            case ANY -> random.nextInt(4) == 0 ? Choices.pick(random, exchange.getProcesses()) : drawNode();
            case NODE -> drawNode();
            case REPLICA -> drawReplica();
            case TRADER -> Choices.pick(random, exchange.getTraders());
        };
        injectWithRequestsInFlight(fault, target, MILLISECONDS.toNanos(1));
    }

    /** Elections and recoveries last about a millisecond, so faults at uniformly random times would rarely hit one. */
    private void onReplicaTransition(List<ClusterNode> replicas) {
        Fault fault = Choices.pick(random, weightedFaults);
        if (active
                && remainingTransitionFaultCount > 0
                && fault.getTarget() != Fault.Target.TRADER
                && random.nextInt(4) == 0) {
            remainingTransitionFaultCount--;
            injectWithRequestsInFlight(fault, Choices.pick(random, replicas), MILLISECONDS.toNanos(5));
        }
    }

    private void injectWithRequestsInFlight(Fault fault, SupervisedProcess target, long maxDelayNs) {
        sendRequests();
        long delayNs = simulation.drawLogUniform(MICROSECONDS.toNanos(20), maxDelayNs);
        scheduleWhileActive(delayNs, () -> injector.inject(fault, target));
    }

    private ClusterNode drawNode() {
        return random.nextBoolean()
                ? drawReplica()
                : Choices.pick(random, exchange.getCluster().getNodes());
    }

    private ClusterNode drawReplica() {
        List<ClusterNode> replicas = exchange.getCluster().getNodes(NodeKind.REPLICA);
        List<ClusterNode> primaries = replicas.stream()
                .filter(node -> node.hasRole(Node.Role.PRIMARY))
                .toList();
        return Choices.pick(random, primaries.isEmpty() || random.nextInt(3) > 0 ? replicas : primaries);
    }
}
