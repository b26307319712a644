package com.wakefield.wex.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.transport.EventRecorder;
import com.wakefield.wex.transport.EventRecorder.Kind;
import com.wakefield.wex.transport.Node;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations that every kind of node answers. Each only starts its work; the caller then polls {@link #STATE}. */
public final class MaintenanceOperations {
    public static final Operation<Empty, NodeState> STATE = createOperation("node-state");
    public static final Operation<Empty, NodeState> HANDOVER = createOperation("handover");
    public static final Operation<Empty, NodeState> DRAIN = createOperation("drain");
    public static final Operation<Empty, NodeState> RESTART = createOperation("restart");

    /** The exit status that asks a supervisor to start the node again: EX_TEMPFAIL of sysexits.h. */
    public static final int RESTART_EXIT_STATUS = 75;

    /** Set in the environment of a node that has no supervisor, because the command that started it has ended. */
    public static final String DETACHED_VARIABLE = "WEX_DETACHED";

    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceOperations.class);
    private static final long INSTANCE_ID = ThreadLocalRandom.current().nextLong();
    private static final boolean DETACHED = System.getenv(DETACHED_VARIABLE) != null;

    /** Lets the reply to {@link #RESTART} leave first. */
    private static final long EXIT_DELAY_MS = 100;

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
            boolean drainRequested,
            boolean drained) {}

    private final OperationRegistry registry;
    private final Node node;
    private boolean drainRequested;

    private MaintenanceOperations(OperationRegistry registry, Node node) {
        this.registry = registry;
        this.node = node;
    }

    static void registerAll(OperationRegistry registry, Node node, EventRecorder eventRecorder) {
        MaintenanceOperations operations = new MaintenanceOperations(registry, node);
        registry.register(STATE, (operator, request) -> operations.getState());
        operations.registerAction(HANDOVER, node::startHandover);
        operations.registerAction(DRAIN, () -> {
            eventRecorder.recordEvent(Kind.DRAIN, "is draining");
            node.startDrain();
            operations.drainRequested = true;
        });
        operations.registerAction(RESTART, MaintenanceOperations::scheduleExit);
    }

    private static Operation<Empty, NodeState> createOperation(String name) {
        return new Operation<>(name, Empty.class, NodeState.class);
    }

    /** The shutdown hook of {@link NodeServer} drains the node first. */
    private static void scheduleExit() {
        CompletableFuture.delayedExecutor(EXIT_DELAY_MS, MILLISECONDS).execute(() -> System.exit(RESTART_EXIT_STATUS));
    }

    private void registerAction(Operation<Empty, NodeState> operation, Runnable action) {
        registry.register(operation, (operator, request) -> {
            LOG.info("operator {} has requested a {}", operator, operation.name());
            action.run();
            return getState();
        });
    }

    private NodeState getState() {
        return new NodeState(INSTANCE_ID, DETACHED, node.getRole(), node.isReady(), drainRequested, node.isDrained());
    }
}
