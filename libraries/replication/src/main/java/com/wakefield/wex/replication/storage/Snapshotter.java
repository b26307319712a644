package com.wakefield.wex.replication.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.ReplicaOptions;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.BackgroundFailures.Job;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes snapshots without touching the live state machine. A background thread loads the previous snapshot into a
 * second instance, replays the journal from disk and saves the result, so the event loop never pauses.
 */
public final class Snapshotter<S extends StateMachine> {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);
    private static final long RETRY_DELAY_NS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Worker worker;
    private final SnapshotStore<S> store;
    private final Journal journal;
    private final OutputLog outputLog;
    private final long intervalBytes;

    /** One for each interval whose output has yet to be written, oldest first. */
    private final Deque<Target> targets = new ArrayDeque<>();

    private long newestPosition;
    private long nextStartNs;
    private volatile boolean stopped;

    /** The live state machine at the position of the next snapshot. */
    private record Target(long position, long outputPosition, long stateHash) {}

    Snapshotter(EventLoop loop, SnapshotStore<S> store, Journal journal, OutputLog outputLog, ReplicaOptions options) {
        this.loop = loop;
        this.worker = loop.createWorker("snapshotter");
        this.store = store;
        this.journal = journal;
        this.outputLog = outputLog;
        // Different intervals keep the replicas of a set from doing this work at the same time.
        this.intervalBytes = options.snapshotIntervalBytes() + options.snapshotIntervalBytes() / 4 * options.index();
    }

    /** Returns the thread for all work on a second state machine, so that memory never has to hold a third. */
    public Worker getWorker() {
        return worker;
    }

    long getNewestPosition() {
        return newestPosition;
    }

    void onSnapshotStored(long position) {
        newestPosition = Math.max(newestPosition, position);
    }

    /** Deletes the damaged snapshots before the newest, in the background. */
    void verifyOlderSnapshots() {
        long limitPosition = newestPosition;
        if (limitPosition > 0) {
            journal.getFailures()
                    .execute(
                            Job.SNAPSHOT,
                            worker,
                            () -> store.deleteDamaged(position -> position < limitPosition),
                            () -> {},
                            () -> {});
        }
    }

    /** Abandons a replay in progress, which can take many seconds, and starts no other. */
    public void stopReplays() {
        stopped = true;
    }

    /**
     * Saves the live {@code stateMachine}, and runs {@code onEnd} whether or not that succeeds. It requires
     * {@link Storage#isIdle}, and that nothing is appended meanwhile.
     */
    public void saveLiveState(S stateMachine, Runnable onEnd) {
        Snapshot<S> snapshot =
                new Snapshot<>(journal.getIndex(), outputLog.getEndPosition(), outputLog.getEpochs(), stateMachine);
        outputLog.syncInBackground(
                () -> journal.getFailures().execute(Job.SNAPSHOT, worker, () -> store.save(snapshot), onEnd, onEnd));
    }

    /** Starts a snapshot if one is due. It must not be ahead of the journal's {@code syncedPosition}. */
    void poll(long nowNs, Applier<S> applier, long syncedPosition) {
        if (stopped) {
            return;
        }
        boolean mayStart = nowNs >= nextStartNs;
        long previousPosition =
                targets.isEmpty() ? newestPosition : targets.getLast().position();
        if ((mayStart || !targets.isEmpty()) && applier.getPosition() - previousPosition >= intervalBytes) {
            applier.getStateMachine().appendDeferredOutput();
            targets.add(new Target(
                    applier.getPosition(),
                    outputLog.getEndPosition(),
                    applier.getStateMachine().getStateHash()));
        }
        Target dueTarget = mayStart ? removeStoredTargets(syncedPosition) : null;
        if (dueTarget != null) {
            nextStartNs = Long.MAX_VALUE;
            outputLog.syncInBackground(() -> start(dueTarget));
        }
    }

    /** Removes the targets that both logs have stored, and returns the newest of them. */
    private @Nullable Target removeStoredTargets(long syncedPosition) {
        Target target = null;
        while (!targets.isEmpty()
                && syncedPosition >= targets.getFirst().position()
                && outputLog.getWrittenPosition() >= targets.getFirst().outputPosition()) {
            target = targets.removeFirst();
        }
        return target;
    }

    private void start(Target dueTarget) {
        journal.getFailures()
                .submit(
                        Job.SNAPSHOT,
                        worker,
                        () -> takeSnapshot(dueTarget),
                        position -> onReplayEnded(position, dueTarget),
                        () -> nextStartNs = loop.getNowNs() + BackgroundFailures.RETRY_DELAY_NS);
    }

    private void onReplayEnded(long position, Target dueTarget) {
        if (position >= dueTarget.position()) {
            onSnapshotStored(position);
            nextStartNs = 0;
        } else if (!stopped) {
            journal.reportDamage(position);
            nextStartNs = loop.getNowNs() + RETRY_DELAY_NS;
        }
    }

    /** Returns the position that the replay reached, which is short of the target after damage or a stop. */
    private long takeSnapshot(Target dueTarget) {
        Snapshot<S> previous = store.loadNewest();
        long startPosition = previous.journalIndex().getEndPosition();
        OutputAppender.PositionCounter output =
                new OutputAppender.PositionCounter(previous.outputPosition(), previous.outputEpochs());
        try (S stateMachine = previous.stateMachine();
                SegmentFiles journalFiles = journal.openFiles()) {
            if (startPosition >= dueTarget.position()) {
                return startPosition;
            }
            JournalReader reader = new JournalReader(journalFiles, previous.journalIndex());
            while (reader.getPosition() < dueTarget.position()) {
                LogRecord entry = reader.readEntry();
                if (entry == null || stopped) {
                    return entry == null ? reader.getPosition() : entry.getPosition();
                }
                output.onEntry(entry);
                stateMachine.apply(entry, output);
            }
            if (stateMachine.getStateHash() != dueTarget.stateHash()
                    || output.getPosition() != dueTarget.outputPosition()) {
                throw new IllegalStateException("replaying the journal to position " + dueTarget.position()
                        + " gave another state hash than the live state machine");
            }
            // A repair may have rewritten entries since they were synced.
            journalFiles.sync(startPosition, dueTarget.position());
            store.save(new Snapshot<>(previous.journalIndex(), output.getPosition(), output.getEpochs(), stateMachine));
            LOG.info("saved a snapshot at position {}", dueTarget.position());
            return dueTarget.position();
        }
    }
}
