package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.partition.ReplicaNode;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A running cluster with its traders, drop copies and subscribers. Seeded runs and scripted tests both drive one. */
public final class SimulatedExchange implements AutoCloseable {
    /** Longer than the idle timeout of a connection followed by the longest reconnection delays. */
    static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(10);

    /** A subscriber may be in a connection attempt to a host that was down, or in the backoff after one. */
    private static final Duration FEED_FAILOVER_TIMEOUT = Duration.ofSeconds(6);

    private static final Duration FEED_CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

    /** The limit of {@code CANCEL_WAIT}, whose own rule needs several sessions in one history. */
    private static final Duration MAX_CANCEL_WAIT = Duration.ofSeconds(5);

    private static final long STALE_MARK_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(50);
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final List<Member> traders;
    private final List<Member> members;
    private final List<Subscriber> subscribers;
    private final List<ItchReader> itchReaders;
    private final List<SupervisedProcess> processes;
    private long nextPollNs;
    private long nextStaleMarkCheckNs;

    SimulatedExchange(Simulation simulation, RunParameters parameters) {
        this(simulation, parameters, parameters.sessionCount());
    }

    /** Runs traders for the first {@code traderCount} sessions only. */
    public SimulatedExchange(Simulation simulation, RunParameters parameters, int traderCount) {
        this(new SimulatedCluster(simulation, parameters), traderCount);
    }

    /** Starts new clients for the current day of {@code cluster}, and the nodes that are not running. */
    SimulatedExchange(SimulatedCluster cluster, int traderCount) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        simulation.getNetwork().setSocketBufferBytes(cluster.getParameters().socketBufferBytes());
        traders = createMembers(AccessProtocol.NATIVE).limit(traderCount).toList();
        members = Stream.concat(
                        traders.stream(),
                        createMembers(AccessProtocol.DROP_COPY).limit(1))
                .toList();
        subscribers = IntStream.range(0, cluster.getNodes(NodeKind.RELAY).isEmpty() ? 0 : 2)
                .mapToObj(index -> new Subscriber(cluster, index))
                .toList();
        itchReaders = IntStream.range(
                        0, subscribers.isEmpty() ? 0 : cluster.getMonitors().size())
                .mapToObj(partition -> new ItchReader(cluster, partition))
                .toList();
        processes = Stream.of(cluster.getNodes(), members, subscribers, itchReaders)
                .<SupervisedProcess>flatMap(List::stream)
                .toList();
        processes.forEach(SupervisedProcess::start);
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    List<Member> getTraders() {
        return traders;
    }

    /** Returns the traders and the drop copies. */
    public List<Member> getMembers() {
        return members;
    }

    public List<Subscriber> getSubscribers() {
        return subscribers;
    }

    /** Returns all nodes and clients. */
    List<SupervisedProcess> getProcesses() {
        return processes;
    }

    /** Starts whatever is not running, and waits until every node is ready and every client is current. */
    public void waitUntilRecovered() {
        processes.forEach(SupervisedProcess::start);
        waitForAll(cluster.getNodes(), ClusterNode::isReady, RECOVERY_TIMEOUT, "ready");
        waitForAnswers(members);
        waitForAll(subscribers, Subscriber::isConnected, RECOVERY_TIMEOUT, "connected");
    }

    /** Checks progress, now that faults and load have ended, and then every history against the journals. */
    public void verify() {
        waitUntilRecovered();
        for (ClusterNode replica : cluster.getNodes(NodeKind.REPLICA)) {
            replica.runOnNode(node -> ((ReplicaNode) node).validateInvariants());
        }
        verifyOrdersAreAccepted();
        waitForAll(subscribers, Subscriber::isCaughtUp, FEED_CATCH_UP_TIMEOUT, "showing the true books");
        waitUntilRecovered();
        if (cluster.getMonitors().stream()
                .anyMatch(monitor -> monitor.getExpectedResults().hasUnfinishedMassCancel())) {
            throw new AssertionError("a mass cancel was never finished");
        }
        waitForAll(itchReaders, ItchReader::isCaughtUp, RECOVERY_TIMEOUT, "showing every trade");
        waitForAll(cluster.getNodes(NodeKind.REPLICA), this::hasWholeJournal, RECOVERY_TIMEOUT, "storing every entry");
        HistoryCheck.checkHistories(this);
    }

    /** Checks that trading, drop copies and feeds continue, although a node may have failed for good. */
    void verifyAvailability() {
        for (Member trader : traders) {
            cluster.getListings()
                    .forEach(listing ->
                            trader.send(trader.getGenerator().createCancel(Symbols.encode(listing.symbol()), 1, 0)));
        }
        waitForAnswers(traders);
        verifyOrdersAreAccepted();
        waitForAll(members, Member::isCaughtUp, RECOVERY_TIMEOUT, "answered and caught up");
        waitForAll(subscribers, Subscriber::isCaughtUp, FEED_FAILOVER_TIMEOUT, "showing the true books");
    }

    /** Frees the native memory of the nodes. */
    @Override
    public void close() {
        simulation.close();
    }

    private Stream<Member> createMembers(AccessProtocol protocol) {
        return cluster.getConfig().getAccounts(protocol).stream().map(account -> new Member(cluster, account));
    }

    private boolean hasWholeJournal(ClusterNode replica) {
        long savedPosition = cluster.getMonitor(replica.getConfig().partition()).getSavedPosition();
        return HistoryCheck.readJournal(replica, cluster.getParameters().logSizes(), entry -> {}) >= savedPosition;
    }

    /** Every partition must be reachable from now on. */
    private void waitForAnswers(List<Member> waitingMembers) {
        long cancelDeadlineNs = simulation.getNowNs() + MAX_CANCEL_WAIT.toNanos();
        waitForAll(waitingMembers, Member::isCaughtUp, RECOVERY_TIMEOUT, "answered and caught up");
        for (Member member : waitingMembers) {
            if (member.getSessions().stream().anyMatch(session -> session.getLastCancelAnswerNs() > cancelDeadlineNs)) {
                throw new AssertionError(
                        "a cancel of " + member + " waited for over " + MAX_CANCEL_WAIT.toMillis() + " ms");
            }
        }
    }

    private void verifyOrdersAreAccepted() {
        for (Member trader : traders) {
            cluster.getListings().forEach(listing -> verifyOrderIsAccepted(trader, listing));
        }
    }

    /** Repeats a refused order, because a timeout that a fault started can still cause one more failover. */
    private void verifyOrderIsAccepted(Member trader, Listing listing) {
        long deadlineNs = simulation.getNowNs() + RECOVERY_TIMEOUT.toNanos();
        long symbol = Symbols.encode(listing.symbol());
        while (simulation.getNowNs() < deadlineNs) {
            RequestDecoder order = trader.getGenerator()
                    .createLimitOrder(symbol, Side.BUY, 1, RequestGenerator.MID_PRICE, TimeInForce.IOC);
            trader.send(order);
            waitForAll(List.of(trader), Member::isCaughtUp, RECOVERY_TIMEOUT, "answered and caught up");
            if (trader.getLastAcceptedOrderId(listing.partition()) == order.orderId()) {
                return;
            }
        }
        throw new AssertionError("no progress: partition " + listing.partition() + " accepts no order of " + trader);
    }

    /** Runs until {@code condition} holds for all {@code subjects}, and fails after {@code timeout}. */
    <T> void waitForAll(List<T> subjects, Predicate<T> condition, Duration timeout, String description) {
        nextPollNs = simulation.getNowNs() + POLL_INTERVAL_NS;
        if (!simulation.tryRunUntil(() -> isPollDue() && subjects.stream().allMatch(condition), timeout)) {
            throw new AssertionError("no progress: "
                    + subjects.stream().filter(condition.negate()).toList() + " not " + description + " within "
                    + timeout.toMillis() + " ms");
        }
    }

    /** Runs for {@code duration}, and checks meanwhile that no subscriber takes an old book for current. */
    void runFor(Duration duration) {
        simulation.tryRunUntil(
                () -> {
                    checkStaleMarksIfDue();
                    return false;
                },
                duration);
    }

    private void checkStaleMarksIfDue() {
        if (simulation.getNowNs() >= nextStaleMarkCheckNs) {
            nextStaleMarkCheckNs = simulation.getNowNs() + STALE_MARK_CHECK_INTERVAL_NS;
            subscribers.forEach(subscriber -> subscriber.checkStaleMarks(simulation.getNowNs()));
        }
    }

    private boolean isPollDue() {
        checkStaleMarksIfDue();
        boolean due = simulation.getNowNs() >= nextPollNs;
        if (due) {
            nextPollNs = simulation.getNowNs() + POLL_INTERVAL_NS;
        }
        return due;
    }
}
