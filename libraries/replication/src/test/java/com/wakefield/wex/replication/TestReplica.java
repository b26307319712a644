package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.follower.FollowerServer;
import com.wakefield.wex.replication.log.RecordBuffer;
import com.wakefield.wex.replication.log.SegmentFiles;
import com.wakefield.wex.replication.log.ValueFile;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.DirectoryIds;
import com.wakefield.wex.transport.NodeIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One host of a {@link TestReplicaSet}, across restarts. */
final class TestReplica implements ReplicaListener {
    private final SimulatedHost host;
    private final Supplier<ReplicaOptions> options;
    private SimulatedProcess process;
    private Replica<TestStateMachine> replica;
    private RuntimeException failure;
    private boolean deliveringResults;
    private int generation = 1;
    private Optional<JournalOrigin> journalOrigin = Optional.empty();

    TestReplica(SimulatedHost host, Supplier<ReplicaOptions> options) {
        this.host = host;
        this.options = options;
    }

    void start() {
        startProcess(Optional.empty());
    }

    /** Ends the running replica and starts the current day, as a process does that survives the change. */
    void enterCurrentDay() {
        Optional<ReplicaOptions> recoveredAs = replica.findRecoveredOptions();
        crash();
        startProcess(recoveredAs);
    }

    /** Starts a process, and cuts the power just before its {@code callCount}th system call. */
    void startAndLosePowerAt(int callCount, Simulation simulation) {
        start();
        process.crashAtSystemCall(callCount);
        simulation.runUntil(() -> !process.isAlive(), Duration.ofSeconds(60));
        losePower();
    }

    /** Sets what the inputs of a journal without an identity say about it. */
    void setJournalOrigin(JournalOrigin origin) {
        journalOrigin = Optional.of(origin);
    }

    SimulatedDisk getRecordDisk() {
        return host.getDisk("records-" + generation);
    }

    /** Restores the data directory, and leaves no later position outside it, as a restore of the whole machine does. */
    void restoreMachine(SimulatedDisk.Image image) {
        getDisk().restoreImage(image);
        getRecordDisk().listFiles().stream()
                .filter(name -> name.endsWith(SavedEndRecord.FILE_NAME))
                .forEach(getRecordDisk()::delete);
    }

    /** A restored image gets new file IDs, which a remounted volume or a block-level clone does not. */
    void keepDirectoryId() {
        long[] values = ValueFile.read(getDisk(), ReplicaState.FILE_NAME, 10);
        values[5] = DirectoryIds.readId(getDisk());
        try (ValueFile epochFile = new ValueFile(getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(values);
        }
    }

    SimulatedDisk getDataRoot() {
        return host.getDisk("data-root");
    }

    private void startProcess(Optional<ReplicaOptions> recoveredAs) {
        failure = null;
        replica = null;
        process = host.startProcess();
        process.setFailureHandler(exception -> failure = exception);
        process.execute(() -> {
            process.getLoop()
                    .setNodeIdentity(
                            new NodeIdentity(host.getName(), options.get().day().toString(), TestReplicaSet.SET_NAME));
            new DataDirectory(getDisk(), getDataRoot(), "replica", TestReplicaSet.LOG_SIZES)
                    .prepareForReplica(options.get().getDataIdentity(), (disk, sizes) -> journalOrigin);
            replica = new Replica<>(
                    process.getLoop(),
                    getDisk(),
                    options.get(),
                    new StartConditions(getRecordDisk(), recoveredAs),
                    TestStateMachine::new,
                    this);
            process.getLoop().addAgent(replica);
            FollowerServer followerServer = replica.getFollowerServer();
            process.getLoop().addAgent(nowNs -> followerServer.doWork());
            process.addExitHook(replica::close);
        });
    }

    void crash() {
        process.crash();
    }

    void losePower() {
        host.losePower();
    }

    SimulatedProcess getProcess() {
        return process;
    }

    SimulatedDisk getDisk() {
        return host.getDisk("generation-" + generation);
    }

    Replica<TestStateMachine> getReplica() {
        return replica;
    }

    /** Returns the journal's last entry, as a consumer that has seen it knows it. */
    SavedEntry getLastEntry() {
        return new SavedEntry(
                replica.getEpoch(),
                replica.getEndPosition(),
                replica.getHistoryChain().listIds(replica.getEpoch()));
    }

    /** Makes the epoch file say that this replica has voted for {@code historyId}. */
    void recordVote(long historyId) {
        long[] values = ValueFile.read(getDisk(), ReplicaState.FILE_NAME, 10);
        values[8] = historyId;
        try (ValueFile epochFile = new ValueFile(getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(values);
        }
    }

    TestStateMachine getStateMachine() {
        return replica.getStateMachine();
    }

    /** Returns the exception that stopped a process since the last start, or null. */
    RuntimeException getFailure() {
        return failure;
    }

    int getGeneration() {
        return generation;
    }

    void setGeneration(int generation) {
        this.generation = generation;
    }

    void startDeliveringResults() {
        deliveringResults = true;
    }

    boolean isServing() {
        return process.isAlive() && replica != null && replica.getServingRole() != ReplicaRole.RECOVERING;
    }

    boolean isPrimary() {
        return isServing() && replica.canAppend(replica.getEpoch());
    }

    List<String> listFiles(String regex) {
        return getDisk().listFiles().stream()
                .filter(name -> name.matches(regex))
                .toList();
    }

    List<String> findDamagedSubjects() {
        return StorageVerifier.verifyDirectory(getDisk(), TestReplicaSet.LOG_SIZES).stream()
                .filter(StorageVerifier.Finding::damaged)
                .map(StorageVerifier.Finding::subject)
                .toList();
    }

    /** Returns the ID of each input in the intact prefix of a log on disk. */
    List<Long> readInputIds(LogKind kind) {
        List<Long> inputIds = new ArrayList<>();
        RecordBuffer records = new RecordBuffer(LogRecord.HEADER_LENGTH + TestReplicaSet.INPUT_LENGTH);
        try (SegmentFiles files = new SegmentFiles(getDisk(), kind, TestReplicaSet.LOG_SIZES)) {
            long position = 0;
            while (records.load(files, position, Long.MAX_VALUE) > 0) {
                LogRecord record = records.getRecord(0);
                if (record.getPayloadLength() == TestReplicaSet.INPUT_LENGTH) {
                    inputIds.add(record.getBuffer().getLong(record.getPayloadOffset()));
                }
                position = record.getEndPosition();
            }
        }
        return inputIds;
    }

    @Override
    public void onServingRoleChange() {}

    @Override
    public boolean hasDeliveredResultsAfter(long position) {
        return deliveringResults;
    }
}
