package com.wakefield.wex.replication;

import com.wakefield.wex.replication.log.JournalIndex;

/**
 * A state machine as of the end of {@code journalIndex}.
 *
 * @param outputPosition the end of the output log at that point
 */
record Snapshot<S extends StateMachine>(JournalIndex journalIndex, long outputPosition, S stateMachine) {}
