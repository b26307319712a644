package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.transport.metrics.EventRecorder;
import com.wakefield.wex.transport.metrics.EventRecorder.Kind;
import com.wakefield.wex.transport.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations that every kind of node answers. Each only starts its work; the caller then polls {@link #STATE}. */
public final class MaintenanceOperations {
    public static final Operation<Empty, NodeState> STATE = createOperation("node-state");
    public static final Operation<Empty, NodeState> HANDOVER = createOperation("handover");

    /**
     * Shows the node as leaving for a while. A command announces its nodes before it reads the states of their peers,
     * so of two concurrent commands at least one sees the other.
     */
    public static final Operation<Announcement, Decision> ANNOUNCE = createAnnouncedOperation("announce-leave");

    public static final Operation<Announcement, Decision> WITHDRAW = createAnnouncedOperation("withdraw-leave");
    public static final Operation<Announcement, Decision> DRAIN = createAnnouncedOperation("drain");
    public static final Operation<Announcement, Decision> RESTART = createAnnouncedOperation("restart");

    /** The exit status that asks a supervisor to start the node again: EX_TEMPFAIL of sysexits.h. */
    public static final int RESTART_EXIT_STATUS = 75;

    /** Set in the environment of a node that has no supervisor, because the command that started it has ended. */
    public static final String DETACHED_VARIABLE = "WEX_DETACHED";

    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceOperations.class);
    private static final long INSTANCE_ID = ThreadLocalRandom.current().nextLong();
    private static final boolean DETACHED = System.getenv(DETACHED_VARIABLE) != null;

    /** Lets the reply to {@link #RESTART} leave first. */
    private static final long EXIT_DELAY_MS = 100;

    /** How long a killed or suspended command delays others. */
    private static final long ANNOUNCEMENT_TIMEOUT_NS = SECONDS.toNanos(15);

    // These last until the process ends, through new trading days and rebuilds.
    private static final AtomicBoolean DRAIN_REQUESTED = new AtomicBoolean();
    private static final AtomicBoolean RESTART_REQUESTED = new AtomicBoolean();

    /** Identifies one attempt of a command to take a node out of service. */
    public record Announcement(long attemptId) {}

    /** A drain or restart is not {@code accepted} if its announcement has expired. */
    public record Decision(boolean accepted) {}

    /**
     * The reply to each operation.
     *
     * @param instanceId identifies the process. A pid would not: in a container it is the same after a restart
     */
    public record NodeState(
            long instanceId,
            boolean detached,
            Node.Role role,
            boolean ready,
            List<Integer> missingPartitions,
            boolean leaving,
            boolean drainRequested,
            boolean drained) {}

    private final OperationRegistry registry;
    private final ManagedNode node;
    private final int partitionCount;
    private final Map<Announcement, Long> expiryTimesNs = new HashMap<>();

    private MaintenanceOperations(OperationRegistry registry, ManagedNode node, int partitionCount) {
        this.registry = registry;
        this.node = node;
        this.partitionCount = partitionCount;
    }

    static void registerAll(
            OperationRegistry registry, ManagedNode node, int partitionCount, EventRecorder eventRecorder) {
        MaintenanceOperations operations = new MaintenanceOperations(registry, node, partitionCount);
        registry.register(STATE, (operator, request) -> operations.getState());
        operations.registerAction(HANDOVER, node::startHandover);
        registry.register(ANNOUNCE, (operator, announcement) -> {
            operations.expiryTimesNs.put(announcement, System.nanoTime() + ANNOUNCEMENT_TIMEOUT_NS);
            return new Decision(true);
        });
        registry.register(
                WITHDRAW, (operator, announcement) -> new Decision(operations.takeAnnouncement(announcement)));
        Runnable drain = () -> {
            eventRecorder.recordEvent(Kind.DRAIN, "is draining");
            node.startDrain();
            DRAIN_REQUESTED.set(true);
        };
        if (DRAIN_REQUESTED.get()) {
            drain.run();
        }
        operations.registerAnnouncedAction(DRAIN, drain);
        operations.registerAnnouncedAction(RESTART, MaintenanceOperations::scheduleExit);
    }

    private static Operation<Announcement, Decision> createAnnouncedOperation(String name) {
        return new Operation<>(name, Announcement.class, Decision.class);
    }

    private static Operation<Empty, NodeState> createOperation(String name) {
        return new Operation<>(name, Empty.class, NodeState.class);
    }

    /** The shutdown hook of {@link NodeServer} drains the node first. */
    private static void scheduleExit() {
        RESTART_REQUESTED.set(true);
        CompletableFuture.delayedExecutor(EXIT_DELAY_MS, MILLISECONDS).execute(() -> System.exit(RESTART_EXIT_STATUS));
    }

    private void registerAction(Operation<Empty, NodeState> operation, Runnable action) {
        registry.register(operation, (operator, request) -> {
            LOG.info("operator {} has requested a {}", operator, operation.name());
            action.run();
            return getState();
        });
    }

    private void registerAnnouncedAction(Operation<Announcement, Decision> operation, Runnable action) {
        registry.register(operation, (operator, announcement) -> {
            boolean accepted = takeAnnouncement(announcement);
            if (accepted) {
                LOG.info("operator {} has requested a {}", operator, operation.name());
                action.run();
            }
            return new Decision(accepted);
        });
    }

    private boolean takeAnnouncement(Announcement announcement) {
        removeExpiredAnnouncements();
        return expiryTimesNs.remove(announcement) != null;
    }

    private void removeExpiredAnnouncements() {
        expiryTimesNs.values().removeIf(expiryNs -> System.nanoTime() - expiryNs > 0);
    }

    private NodeState getState() {
        removeExpiredAnnouncements();
        return new NodeState(
                INSTANCE_ID,
                DETACHED,
                node.getRole(),
                node.canReplacePeer(),
                IntStream.range(0, partitionCount)
                        .filter(node::lacksPartition)
                        .boxed()
                        .toList(),
                RESTART_REQUESTED.get() || !expiryTimesNs.isEmpty(),
                DRAIN_REQUESTED.get(),
                node.isDrained());
    }
}
