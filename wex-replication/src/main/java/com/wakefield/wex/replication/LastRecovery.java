package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.log.JournalIndex;

/**
 * The last recovery of a day after which a set has served.
 *
 * @param number 0 if there is none
 * @param survivingPosition the end of the entries that no recovery up to that one has voided, or 0 if it is unknown
 */
public record LastRecovery(int number, long survivingPosition) {
    public static final LastRecovery NONE = new LastRecovery(0, 0);

    static LastRecovery findInJournal(JournalIndex index) {
        return new LastRecovery(
                Recoveries.getRecoveryNumber(index.getLastEpoch()),
                index.getEndOfEpoch(Recoveries.moveCounter(0, 1) - 1).position());
    }

    /** Returns the later of two recoveries, or of two descriptions of one, the one that knows its position. */
    static LastRecovery selectLater(LastRecovery first, LastRecovery second) {
        return first.number > second.number
                        || (first.number == second.number && first.survivingPosition > second.survivingPosition)
                ? first
                : second;
    }
}
