package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.consensus.FollowerServer;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.consensus.ReplicaState;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.recovery.StorageVerifier;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.replication.storage.JournalOrigin;
import com.wakefield.wex.replication.storage.SavedEndRecord;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.NodeIdentity;
import com.wakefield.wex.transport.disk.DirectoryIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One host of a {@link TestReplicaSet}, across restarts. */
public final class TestReplica implements ReplicaListener {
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

    public void start() {
        startProcess(Optional.empty());
    }

    /** Ends the running replica and starts the current day, as a process does that survives the change. */
    public void enterCurrentDay() {
        Optional<ReplicaOptions> recoveredAs = replica.findRecoveredOptions();
        crash();
        startProcess(recoveredAs);
    }

    /** Starts a process, and cuts the power just before its {@code callCount}th system call. */
    public void startAndLosePowerAt(int callCount, Simulation simulation) {
        start();
        process.crashAtSystemCall(callCount);
        simulation.runUntil(() -> !process.isAlive(), Duration.ofSeconds(60));
        losePower();
    }

    /** Sets what the inputs of a journal without an identity say about it. */
    public void setJournalOrigin(JournalOrigin origin) {
        journalOrigin = Optional.of(origin);
    }

    public SimulatedDisk getRecordDisk() {
        return host.getDisk("records-" + generation);
    }

    /** Restores the data directory, and leaves no later position outside it, as a restore of the whole machine does. */
    public void restoreMachine(SimulatedDisk.Image image) {
        getDisk().restoreImage(image);
        getRecordDisk().listFiles().stream()
                .filter(name -> name.endsWith(SavedEndRecord.FILE_NAME))
                .forEach(getRecordDisk()::delete);
    }

    /** A restored image gets new file IDs, which a remounted volume or a block-level clone does not. */
    public void keepDirectoryId() {
        long[] values = ValueFile.read(getDisk(), ReplicaState.FILE_NAME, 10);
        values[5] = DirectoryIds.readId(getDisk());
        try (ValueFile epochFile = new ValueFile(getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(values);
        }
    }

    public SimulatedDisk getDataRoot() {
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
            new DataDirectory(getDisk(), getDataRoot(), "replica", options.get().logSizes())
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

    public void crash() {
        process.crash();
    }

    public void losePower() {
        host.losePower();
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    public SimulatedDisk getDisk() {
        return host.getDisk("generation-" + generation);
    }

    public Replica<TestStateMachine> getReplica() {
        return replica;
    }

    /** Returns the journal's last entry, as a consumer that has seen it knows it. */
    public SavedEntry getLastEntry() {
        return new SavedEntry(
                replica.getEpoch(),
                replica.getEndPosition(),
                replica.getHistoryChain().listIds(replica.getEpoch()));
    }

    /** Makes the epoch file say that this replica has voted for {@code historyId}. */
    public void recordVote(long historyId) {
        long[] values = ValueFile.read(getDisk(), ReplicaState.FILE_NAME, 10);
        values[8] = historyId;
        try (ValueFile epochFile = new ValueFile(getDisk(), ReplicaState.FILE_NAME)) {
            epochFile.write(values);
        }
    }

    public TestStateMachine getStateMachine() {
        return replica.getStateMachine();
    }

    /** Returns the exception that stopped a process since the last start, or null. */
    public RuntimeException getFailure() {
        return failure;
    }

    int getGeneration() {
        return generation;
    }

    public void setGeneration(int generation) {
        this.generation = generation;
    }

    public void startDeliveringResults() {
        deliveringResults = true;
    }

    public boolean isServing() {
        return process.isAlive() && replica != null && replica.getServingRole() != ReplicaRole.RECOVERING;
    }

    public boolean isPrimary() {
        return isServing() && replica.canAppend(replica.getEpoch());
    }

    public List<String> listFiles(String regex) {
        return getDisk().listFiles().stream()
                .filter(name -> name.matches(regex))
                .toList();
    }

    public List<String> findDamagedSubjects() {
        return StorageVerifier.verifyDirectory(getDisk(), options.get().logSizes()).stream()
                .filter(StorageVerifier.Finding::damaged)
                .map(StorageVerifier.Finding::subject)
                .toList();
    }

    /** Returns the ID of each input in the intact prefix of a log on disk. */
    public List<Long> readInputIds(LogKind kind) {
        try (SegmentFiles files =
                new SegmentFiles(getDisk(), kind, options.get().logSizes())) {
            return readInputIds(files);
        }
    }

    public static List<Long> readInputIds(SegmentFiles files) {
        List<Long> inputIds = new ArrayList<>();
        RecordBuffer records = new RecordBuffer(LogRecord.HEADER_LENGTH + TestReplicaSet.INPUT_LENGTH);
        long position = 0;
        while (records.load(files, position, Long.MAX_VALUE) > 0) {
            LogRecord record = records.getRecord(0);
            if (record.getPayloadLength() == TestReplicaSet.INPUT_LENGTH) {
                inputIds.add(record.getBuffer().getLong(record.getPayloadOffset()));
            }
            position = record.getEndPosition();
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
