package com.wakefield.wex.replication.storage;

import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.OutputEpochs;

/**
 * A state machine as of the end of {@code journalIndex}.
 *
 * @param outputPosition the end of the output log at that point
 */
public record Snapshot<S extends StateMachine>(
        JournalIndex journalIndex, long outputPosition, OutputEpochs outputEpochs, S stateMachine) {}
