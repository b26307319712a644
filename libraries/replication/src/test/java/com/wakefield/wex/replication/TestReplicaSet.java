package com.wakefield.wex.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Three replicas of a {@link TestStateMachine} on simulated hosts. A segment holds about 15 inputs. */
public final class TestReplicaSet implements AutoCloseable {
    public static final LogSizes LOG_SIZES = new LogSizes(8192, 64 * 1024);
    public static final int INPUT_LENGTH = 500;
    public static final long NO_SNAPSHOTS = 1L << 40;
    public static final long SNAPSHOT_INTERVAL_BYTES = 20_000;

    public static final String SET_NAME = "test";
    public static final ClusterDay FIRST_DAY = new ClusterDay(7, 1, 2027_01_08);

    private final Simulation simulation;
    private final List<TestReplica> replicas = new ArrayList<>();
    private final List<Long> savedInputIds = new ArrayList<>();
    private ClusterDay day = FIRST_DAY;
    private long lastInputId;

    public TestReplicaSet(long snapshotIntervalBytes) {
        this(1, false, snapshotIntervalBytes);
    }

    public TestReplicaSet(long seed, boolean syncBeforeAck, long snapshotIntervalBytes) {
        this(seed, syncBeforeAck, snapshotIntervalBytes, LOG_SIZES);
    }

    public TestReplicaSet(long seed, boolean syncBeforeAck, long snapshotIntervalBytes, LogSizes logSizes) {
        simulation = new Simulation(seed);
        List<Endpoint> endpoints =
                Stream.of("a", "b", "c").map(host -> new Endpoint(host, 9000)).toList();
        for (Endpoint endpoint : endpoints) {
            replicas.add(new TestReplica(
                    simulation.getHost(endpoint.host()),
                    () -> new ReplicaOptions(
                            day,
                            SET_NAME,
                            endpoints,
                            endpoints.indexOf(endpoint),
                            replicas.stream().map(TestReplica::getGeneration).toList(),
                            "secret",
                            syncBeforeAck,
                            snapshotIntervalBytes,
                            logSizes,
                            0)));
        }
        replicas.forEach(TestReplica::start);
        waitUntil(() -> replicas.stream().allMatch(TestReplica::isServing));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public List<TestReplica> getReplicas() {
        return replicas;
    }

    /** Returns the options of a backup or standby of this set. */
    public FollowerOptions createFollowerOptions() {
        List<NodeConfig> nodes = Stream.of("a", "b", "c")
                .map(host -> new NodeConfig(host, NodeKind.REPLICA, host, Map.of(Service.REPLICATION, 9000), 0, 0, 1))
                .toList();
        return new FollowerOptions(
                "follower",
                day.tradingDay(),
                nodes,
                Service.REPLICATION,
                new Credentials(FollowerOptions.USERNAME, "secret"),
                0,
                true);
    }

    public TestReplica waitForPrimary() {
        waitUntil(() -> replicas.stream().anyMatch(TestReplica::isPrimary));
        return replicas.stream().filter(TestReplica::isPrimary).findFirst().orElseThrow();
    }

    public List<TestReplica> getBackups() {
        TestReplica primary = waitForPrimary();
        return replicas.stream().filter(replica -> replica != primary).toList();
    }

    /** Journals one input on {@code primary} without waiting for it, and returns its ID. */
    public long appendInput(Replica<?> primary) {
        byte[] bytes = new byte[INPUT_LENGTH / 4];
        simulation.getRandom().nextBytes(bytes);
        UnsafeBuffer input = new UnsafeBuffer(Arrays.copyOf(bytes, INPUT_LENGTH));
        input.putLong(0, ++lastInputId);
        primary.appendInput(input, 0, INPUT_LENGTH);
        primary.sealEntry();
        return lastInputId;
    }

    /** Returns at the instant when the primary has applied the last input. */
    public void saveInputs(int inputCount) {
        for (int count = 0; count < inputCount; count++) {
            Replica<?> primary = waitForPrimary().getReplica();
            savedInputIds.add(appendInput(primary));
            waitUntil(() -> primary.getAppliedPosition() == primary.getEndPosition());
        }
    }

    /** Journals {@code inputsPerMs} inputs in each millisecond, and waits only for the last. */
    public void saveInputsAtRate(int inputsPerMs, int durationMs) {
        Replica<?> primary = waitForPrimary().getReplica();
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            for (int count = 0; count < inputsPerMs; count++) {
                savedInputIds.add(appendInput(primary));
            }
            simulation.runFor(Duration.ofMillis(1));
        }
        waitUntil(() -> primary.getAppliedPosition() == primary.getEndPosition());
    }

    /** Crashes the primary after it has synced inputs that no backup gets, and returns the image of its disk. */
    public SimulatedDisk.Image failOverWithUnsavedInputs(int inputCount) {
        TestReplica primary = waitForPrimary();
        getBackups().forEach(backup -> simulation.getNetwork().partition(getHostName(primary), getHostName(backup)));
        for (int count = 0; count < inputCount; count++) {
            appendInput(primary.getReplica());
        }
        simulation.runFor(Duration.ofMillis(30));
        primary.losePower();
        waitForPrimary();
        simulation.getNetwork().heal();
        return primary.getDisk().createImage();
    }

    private static String getHostName(TestReplica replica) {
        return replica.getProcess().getHost().getName();
    }

    /** Runs long enough for pending syncs, snapshots, repairs and compression to finish. */
    public void finishBackgroundWork() {
        simulation.runFor(Duration.ofSeconds(6));
    }

    public void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, Duration.ofSeconds(60));
    }

    public RuntimeException waitForFailure(TestReplica replica) {
        waitUntil(() -> replica.getFailure() != null);
        return replica.getFailure();
    }

    /** Asserts that all three replicas serve the same state, and store exactly the saved inputs in both logs. */
    public void assertConvergence() {
        finishBackgroundWork();
        for (TestReplica replica : replicas) {
            assertThat(replica.getFailure()).doesNotThrowAnyException();
            assertThat(replica.isServing()).isTrue();
            assertThat(replica.getReplica().hasVerifiedHistory()).isTrue();
            assertThat(replica.getStateMachine().getInputCount()).isEqualTo(savedInputIds.size());
            assertThat(replica.getStateMachine().getStateHash())
                    .isEqualTo(replicas.get(0).getStateMachine().getStateHash());
            assertThat(replica.readInputIds(LogKind.JOURNAL)).isEqualTo(savedInputIds);
            assertThat(replica.readInputIds(LogKind.OUTPUT)).isEqualTo(savedInputIds);
        }
    }

    public ClusterDay getDay() {
        return day;
    }

    /** Changes the day that replicas read when they start or {@linkplain TestReplica#enterCurrentDay enter it}. */
    public void setDay(ClusterDay newDay) {
        day = newDay;
        clearSavedInputs();
    }

    /**
     * Runs {@code action} on a copy of the set's data, and returns the copy's last replica. The set ends up stopped.
     */
    public SimulatedDisk.Image runOnCopy(List<SimulatedDisk.Image> copiedImages, Runnable action) {
        replicas.forEach(TestReplica::crash);
        List<SimulatedDisk.Image> originalImages = createImages();
        List<Long> originalInputIds = List.copyOf(savedInputIds);
        ClusterDay originalDay = day;
        List<SimulatedDisk.Image> recordImages = replicas.stream()
                .map(replica -> replica.getRecordDisk().createImage())
                .toList();
        restoreImages(copiedImages);
        action.run();
        replicas.forEach(TestReplica::crash);
        SimulatedDisk.Image result = createImages().get(2);
        restoreImages(originalImages);
        replicas.forEach(replica -> replica.getRecordDisk().restoreImage(recordImages.get(replicas.indexOf(replica))));
        setDay(originalDay);
        savedInputIds.addAll(originalInputIds);
        return result;
    }

    public List<SimulatedDisk.Image> createImages() {
        return replicas.stream().map(replica -> replica.getDisk().createImage()).toList();
    }

    /** Restarts all replicas, which starts another epoch. */
    public void restartAll() {
        replicas.forEach(TestReplica::crash);
        replicas.forEach(TestReplica::start);
        waitUntil(() -> replicas.stream().allMatch(TestReplica::isServing));
    }

    private void restoreImages(List<SimulatedDisk.Image> images) {
        replicas.forEach(replica -> replica.restoreMachine(images.get(replicas.indexOf(replica))));
    }

    /** Declares that every journal has lost the inputs saved so far. */
    public void clearSavedInputs() {
        savedInputIds.clear();
    }

    @Override
    public void close() {
        simulation.close();
    }
}
