package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.protocol.UtcOffsets;

/**
 * What the ITCH feed has announced of the trading day. The matcher does not keep it.
 *
 * @param isFirstVersion whether the journal starts with an entry of version 1. Readers may already have that day's
 *     messages, so it keeps the events of that version, and UTC
 */
record DayState(Phase phase, boolean isFirstVersion, UtcOffsets utcOffsets) {
    static final DayState START = new DayState(Phase.NOT_STARTED, false, UtcOffsets.UTC);

    enum Phase {
        NOT_STARTED(""),
        PRE_OPEN("OS"),
        OPEN("OSQ"),
        CLOSED("OSQM"),
        /** The day has ended although its market never opened. */
        ENDED_UNOPENED("OSEC"),
        ENDED("OSQMEC");

        private final String eventCodes;

        Phase(String eventCodes) {
            this.eventCodes = eventCodes;
        }

        /** Returns the system events that lead to this phase. */
        String getEventCodes() {
            return eventCodes;
        }
    }

    DayState withPhase(Phase newPhase) {
        return new DayState(newPhase, isFirstVersion, utcOffsets);
    }

    boolean hasOpened() {
        return phase.eventCodes.contains("Q");
    }

    boolean hasEnded() {
        return phase.eventCodes.endsWith("C");
    }
}
