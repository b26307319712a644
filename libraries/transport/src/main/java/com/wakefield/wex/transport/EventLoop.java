package com.wakefield.wex.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import com.wakefield.wex.transport.disk.IoScheduler;
import com.wakefield.wex.transport.metrics.EventRecorder;
import com.wakefield.wex.transport.metrics.StageLatencies;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.tcp.FlushScheduler;
import com.wakefield.wex.transport.tcp.FrameCompressor;
import com.wakefield.wex.transport.tcp.FrameReader;
import com.wakefield.wex.transport.timing.RunningClock;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The single thread of a node or client. Each iteration reads the ready sockets, runs due timers and agents, and then
 * writes the connections that the {@link FlushScheduler} finds due.
 *
 * <p>Only {@link #execute} is thread-safe. An exception propagates to the caller, because a node with a broken
 * invariant must stop, unless it is a frame handler's {@code ProtocolException} or {@linkplain Network#listen concerns
 * one accepted socket}.
 */
public final class EventLoop implements AutoCloseable {
    private static final long MAX_WAIT_NS = MILLISECONDS.toNanos(100);
    private static final long MIN_ROUNDED_DELAY_NS = MILLISECONDS.toNanos(10);
    private static final long PAUSE_DETECTION_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long MAX_WAKE_UP_DELAY_NS = MICROSECONDS.toNanos(500);
    /** Linux adds a timer slack of 50 µs. A blocking poll would instead cost a wake-up for each arriving packet. */
    private static final long BATCHING_SLEEP_NS = MICROSECONDS.toNanos(50);

    /** After a pause, the heartbeats of thousands of connections stay due together. Orders must not wait for all. */
    private static final int MAX_TIMERS_PER_ITERATION = 32;

    /** Ten times a busy loop's usual iteration. Input waits for up to two iterations at each node. */
    private static final long MAX_TIMELY_ITERATION_NS = MICROSECONDS.toNanos(300);

    private static final long POLLING = Long.MAX_VALUE;

    private final Platform platform;
    private final Clock clock;
    private final Network network;
    private final RunningClock runningClock;
    private final IoScheduler ioScheduler;
    private final Signer signer = new Signer();

    private final FrameReader frameReader = new FrameReader(this::getCompressor);
    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Timer.QUEUE_ORDER);
    private final List<Agent> agents = new ArrayList<>();
    private final FlushScheduler flushScheduler = new FlushScheduler(this);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final StageLatencies stageLatencies = new StageLatencies();
    private final CredentialLease credentialLease;
    private final EndpointRedirects redirects = new EndpointRedirects();

    private @Nullable FrameCompressor compressor;
    private EventRecorder eventRecorder = (kind, text) -> {};
    private @Nullable Thread runningThread;
    private volatile boolean waiting;
    private long nowNs;
    private long workStartNs;
    private @Nullable BooleanSupplier pauseDetectionCondition;

    /** The latest deadline of any timer that is too short to be rounded to a whole millisecond. */
    private long shortTimerDeadlineNs = Long.MIN_VALUE;

    private long pollStartNs;
    private long pollTimeoutNs;

    /** Every socket that had input at this time has been reported as readable. */
    private long completePollNs;

    private long previousPollNs;
    private @Nullable NodeIdentity nodeIdentity;

    public EventLoop(Platform platform) {
        this.platform = platform;
        this.clock = platform.getClock();
        this.network = platform.getNetwork();
        this.ioScheduler = new IoScheduler(clock);
        this.nowNs = clock.getMonotonicNs();
        this.completePollNs = nowNs;
        credentialLease = new CredentialLease(getClock());
        this.runningClock = new RunningClock(nowNs);
    }

    /** Returns the monotonic time as of the last socket read or the start of the current step of the loop. */
    public long getNowNs() {
        return nowNs;
    }

    /**
     * Returns since when the input of this iteration may have waited: the time since the previous poll, less the time
     * that this poll slept. A pause of the process during that sleep is seen only if it outlasts the poll's timeout.
     */
    public long getEarliestArrivalNs() {
        return Math.min(workStartNs, previousPollNs + getSleptNs());
    }

    /**
     * While {@code mayReceiveOrders} holds, makes an idle loop wake so often that {@link #getEarliestArrivalNs} misses
     * no pause of over 1.5 ms.
     */
    public void enablePauseDetection(BooleanSupplier mayReceiveOrders) {
        pauseDetectionCondition = mayReceiveOrders;
    }

    /** Returns the latest time at which every socket that had input has since been reported as readable. */
    public long getCompletePollNs() {
        return completePollNs;
    }

    /** Returns when this iteration's poll ended. Input that has arrived since then may be unread. */
    public long getWorkStartNs() {
        return workStartNs;
    }

    /**
     * For a caller of {@code runOnce(0)} that sleeps itself: no socket was ready for {@code sleptNs} since the last
     * call.
     */
    public void addSleepTime(long sleptNs) {
        completePollNs += sleptNs;
        runningClock.addSleepTime(sleptNs);
    }

    /** Returns {@link #getNowNs} without the pauses of this thread. Queues are measured on it. */
    public RunningClock getRunningClock() {
        return runningClock;
    }

    public Clock getClock() {
        return clock;
    }

    public RandomGenerator getRandom() {
        return platform.getRandom();
    }

    /** Returns the network, for protocols that do not use {@link Connection}. */
    public Network getNetwork() {
        return network;
    }

    public IoScheduler getIoScheduler() {
        return ioScheduler;
    }

    public StageLatencies getStageLatencies() {
        return stageLatencies;
    }

    /** Returns the recorder of the day's events, which discards them until one is set. */
    public EventRecorder getEventRecorder() {
        return eventRecorder;
    }

    public void setEventRecorder(EventRecorder eventRecorder) {
        this.eventRecorder = eventRecorder;
    }

    public CredentialLease getCredentialLease() {
        return credentialLease;
    }

    public EndpointRedirects getRedirects() {
        return redirects;
    }

    /** Adds {@code agent} after the existing agents. */
    public void addAgent(Agent agent) {
        agents.add(agent);
    }

    /** Returns an unscheduled timer for {@code task}. */
    public Timer createTimer(Runnable task) {
        return new Timer(this, timers, task, true);
    }

    /**
     * Returns a timer without a task, for an agent that limits its own rate and must run again when the timer expires.
     * If the loop is blocked then, that happens up to 1 ms late, which saves the wake-ups of a second thread.
     */
    public Timer createRateLimitTimer() {
        return new Timer(this, timers, () -> {}, false);
    }

    public Worker createWorker(String name) {
        return new Worker(this, platform, platform.createExecutor(name));
    }

    /** Runs {@code task} on the loop's thread. Any thread may call this. */
    public void execute(Runnable task) {
        tasks.add(task);
        if (waiting) {
            network.wakeUp();
        }
    }

    /** Makes each later handshake state {@code identity}, and refuse a node whose identity is incompatible. */
    public void setNodeIdentity(NodeIdentity identity) {
        nodeIdentity = identity;
    }

    /** Runs {@code completion} on the loop's thread, after the calling worker's task has ended. */
    void completeTask(Runnable completion) {
        platform.completeTask(() -> execute(completion));
    }

    /** Accepts connections on {@code endpoint} and passes those that authenticate to {@code acceptor}. */
    public Network.Listener listen(Endpoint endpoint, ConnectionOptions options, Acceptor acceptor) {
        UnauthenticatedConnections<Connection> unauthenticated = new UnauthenticatedConnections<>(
                (connection, cause) -> connection.disconnect(DisconnectReason.LIMIT_EXCEEDED, cause));
        return network.listen(endpoint, socket -> {
            ServerHandshake handshake =
                    new ServerHandshake(signer, getRandom(), acceptor, credentialLease, nodeIdentity, unauthenticated);
            handshake.sendChallenge(new Connection(this, socket, options, handshake));
        });
    }

    /** Connects and authenticates. {@code handler} gets {@code onOpen} on success, and {@code onClose} in any case. */
    public Connection connect(
            Endpoint endpoint, ConnectionOptions options, Credentials credentials, ConnectionHandler handler) {
        ClientHandshake handshake = new ClientHandshake(signer, getRandom(), credentials, nodeIdentity, handler);
        Endpoint target = redirects.resolveEndpoint(endpoint);
        Connection connection = new Connection(this, network.connect(target), options, handshake);
        if (options.measuresRoundTrip()) {
            connection.enableProbes();
        }
        return connection;
    }

    /**
     * Runs until {@code stopCondition} holds.
     *
     * @param spinNs how long to keep polling after the last work before blocking; 0 unless the thread has its own core
     */
    public void runUntil(BooleanSupplier stopCondition, long spinNs) {
        long lastWorkNs = refreshTime();
        boolean idle = false;
        while (!stopCondition.getAsBoolean()) {
            boolean waits = idle && nowNs - lastWorkNs >= spinNs;
            idle = runOnce(waits ? getMaxSleepNs() : 0) == 0;
            if (!idle) {
                lastWorkNs = nowNs;
            }
        }
    }

    /** Returns whether this loop writes so often that it should sleep briefly instead of blocking in a poll. */
    public boolean isBatching() {
        return flushScheduler.hasHighLoad();
    }

    /** Returns whether this iteration has left input unread in a connection with a read quota. */
    public boolean hasReadBacklog() {
        return frameReader.getBudget().hasBacklog();
    }

    /** Returns whether this iteration has left input unread, or is so long that more probably waits. */
    public boolean isLate() {
        return hasReadBacklog() || nowNs - workStartNs > MAX_TIMELY_ITERATION_NS;
    }

    /** Runs one iteration, waiting up to {@code maxWaitNs} for work. A positive result means that more may be ready. */
    public int runOnce(long maxWaitNs) {
        runningThread = Thread.currentThread();
        try {
            return runIteration(maxWaitNs);
        } finally {
            runningThread = null;
        }
    }

    /** Throws an IllegalStateException if another thread is running this loop. Between runs, any thread may use it. */
    public void requireLoopThread() {
        Thread thread = runningThread;
        if (thread != null && thread != Thread.currentThread()) {
            throw new IllegalStateException("thread '" + Thread.currentThread().getName()
                    + "' has called an object whose event loop runs on thread '" + thread.getName()
                    + "'; pass the call to EventLoop.execute");
        }
    }

    private int runIteration(long maxWaitNs) {
        frameReader.getBudget().startIteration();
        int workCount = pollNetwork(maxWaitNs > 0 && trySleepForBatch() ? 0 : maxWaitNs);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
            refreshTime();
            workCount++;
        }
        for (int count = 0; count < MAX_TIMERS_PER_ITERATION && getNextTimerDeadlineNs() <= nowNs; count++) {
            timers.remove().onDequeued(nowNs);
        }
        for (int index = 0; index < agents.size(); index++) {
            workCount += agents.get(index).doWork(nowNs);
            refreshTime();
        }
        workCount += flushOutputs();
        if (workCount > 0) {
            stageLatencies.record(Stage.ITERATION, nowNs - workStartNs);
        }
        return workCount;
    }

    /** Returns the monotonic time by which the loop must run even if no socket is ready, or {@code Long.MAX_VALUE}. */
    public long getNextDeadlineNs() {
        return tasks.isEmpty() ? Math.min(getNextTimerDeadlineNs(), flushScheduler.getDeadlineNs()) : nowNs;
    }

    @Override
    public void close() {
        platform.close();
    }

    /**
     * Reads the clock for {@link #getNowNs}, which ends a step of the {@link RunningClock}. A protocol that does not
     * use {@link Connection} calls it for each read and write.
     */
    public long refreshTime() {
        nowNs = clock.getMonotonicNs();
        if (workStartNs == POLLING) {
            workStartNs = nowNs;
            runningClock.addSleepTime(getSleptNs());
        }
        runningClock.advanceTo(nowNs);
        return nowNs;
    }

    /** Loads what a compressed connection would otherwise load on first use, in the middle of trading. */
    public void loadNativeLibraries() {
        getCompressor();
    }

    /** The first call loads a native library, which a loop without compressed connections does not need. */
    FrameCompressor getCompressor() {
        if (compressor == null) {
            compressor = new FrameCompressor();
        }
        return compressor;
    }

    FrameReader getFrameReader() {
        return frameReader;
    }

    FlushScheduler getFlushScheduler() {
        return flushScheduler;
    }

    void onTimerScheduled(long deadlineNs) {
        if (deadlineNs - nowNs < MIN_ROUNDED_DELAY_NS) {
            shortTimerDeadlineNs = Math.max(shortTimerDeadlineNs, deadlineNs);
        }
    }

    /** Returns the longest sleep of {@link #runUntil}, and so the longest pause that it can take for sleep. */
    public long getMaxSleepNs() {
        return pauseDetectionCondition != null && pauseDetectionCondition.getAsBoolean()
                ? PAUSE_DETECTION_INTERVAL_NS
                : MAX_WAIT_NS;
    }

    /** A wait of whole milliseconds costs the network one wake-up, and any other two. */
    private long getTimeUntilDeadlineNs() {
        long deadlineNs = getNextDeadlineNs();
        long remainingNs = deadlineNs == Timer.NEVER ? MAX_WAIT_NS : Math.max(0, deadlineNs - nowNs);
        boolean isForLongTimer = deadlineNs == getNextTimerDeadlineNs() && deadlineNs > shortTimerDeadlineNs;
        return isForLongTimer ? remainingNs + Math.floorMod(-remainingNs, MILLISECONDS.toNanos(1)) : remainingNs;
    }

    private long getNextTimerDeadlineNs() {
        Timer timer = timers.peek();
        return timer == null ? Timer.NEVER : timer.getQueuedDeadlineNs();
    }

    /** Sleeps without watching the sockets. Their input counts as waiting meanwhile. */
    private boolean trySleepForBatch() {
        boolean expectsWorkSoon = flushScheduler.getDeadlineNs() != Timer.NEVER || isBatching();
        if (expectsWorkSoon && getNextDeadlineNs() > nowNs) {
            clock.sleepUntil(nowNs + BATCHING_SLEEP_NS);
        }
        return expectsWorkSoon;
    }

    private int pollNetwork(long maxWaitNs) {
        waiting = maxWaitNs > 0;
        previousPollNs = completePollNs;
        pollStartNs = refreshTime();
        pollTimeoutNs = Math.min(maxWaitNs, getTimeUntilDeadlineNs());
        workStartNs = POLLING;
        int readyCount = network.poll(pollTimeoutNs);
        waiting = false;
        refreshTime();
        if (readyCount < Network.MAX_READY_COUNT) {
            completePollNs = pollStartNs + getSleptNs();
        }
        return readyCount;
    }

    /** A poll that has outlasted its timeout by more than a wake-up may have been paused from its start. */
    private long getSleptNs() {
        long pollDurationNs = workStartNs - pollStartNs;
        return pollDurationNs <= pollTimeoutNs + MAX_WAKE_UP_DELAY_NS ? Math.min(pollDurationNs, pollTimeoutNs) : 0;
    }

    private int flushOutputs() {
        long startNs = nowNs;
        int outputCount = flushScheduler.flushDueOutputs(nowNs - workStartNs);
        if (outputCount > 0) {
            stageLatencies.record(Stage.REPLY, nowNs - startNs);
        }
        return outputCount;
    }
}
