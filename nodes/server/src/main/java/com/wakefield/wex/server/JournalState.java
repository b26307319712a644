package com.wakefield.wex.server;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.replication.consensus.Replica;

/**
 * What a replica or FIX gateway knows of its own journal.
 *
 * @param lost see {@link Replica#hasLostJournal}
 * @param recoverySource see {@link Replica#isRecoverySource}
 */
public record JournalState(boolean lost, boolean recoverySource) {
    public static final Operation<Empty, JournalState> QUERY =
            new Operation<>("journal-state", Empty.class, JournalState.class);

    static JournalState describeReplica(Replica<?> replica) {
        return new JournalState(replica.hasLostJournal(), replica.isRecoverySource());
    }
}
