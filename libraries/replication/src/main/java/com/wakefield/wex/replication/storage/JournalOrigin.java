package com.wakefield.wex.replication.storage;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a journal's own inputs say that it belongs to. That is all the identity that data of the first release has.
 *
 * @param tradingDay YYYYMMDD, or 0 until the day has started
 */
public record JournalOrigin(int tradingDay, String replicaSetName) {
    /** Calls {@link #find} with the state machine of one kind of replica set. */
    @FunctionalInterface
    public interface Reader {
        Optional<JournalOrigin> findOrigin(Disk disk, LogSizes sizes);
    }

    /**
     * Applies the first entries on {@code disk} to a new state machine. If they are unreadable, it uses a snapshot.
     * Returns nothing for a journal that a later release began.
     */
    public static <S extends StateMachine> Optional<JournalOrigin> find(
            Disk disk, LogSizes sizes, Supplier<S> stateMachineFactory, Function<S, JournalOrigin> getOrigin) {
        try (S stateMachine = stateMachineFactory.get();
                JournalReader reader = new JournalReader(disk, sizes)) {
            for (LogRecord entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
                if (entry.getFormatVersion() != ProtocolVersion.OLDEST) {
                    return Optional.empty();
                }
                stateMachine.apply(entry, (payload, offset, length) -> 0);
                JournalOrigin origin = getOrigin.apply(stateMachine);
                if (origin.tradingDay != 0) {
                    return Optional.of(origin);
                }
            }
        }
        try (S stateMachine = new SnapshotStore<>(disk, null, stateMachineFactory)
                .loadNewest()
                .stateMachine()) {
            return Optional.of(getOrigin.apply(stateMachine)).filter(origin -> origin.tradingDay != 0);
        }
    }
}
