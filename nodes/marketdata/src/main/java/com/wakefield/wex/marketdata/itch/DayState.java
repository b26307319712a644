package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.protocol.control.UtcOffsets;

/**
 * What the ITCH feed has announced of the trading day. The matcher does not keep it.
 *
 * @param version of the day's first journal entry, or {@link #SECOND_VERSION} for 2 and 3. Readers may already have the
 *     messages of a day that an earlier version started, so it keeps that version's events; version 1 also keeps UTC
 */
record DayState(Phase phase, int version, UtcOffsets utcOffsets) {
    static final int SECOND_VERSION = 0;

    /** From this version, system hours start when orders are accepted, and round lots depend on the price. */
    static final int ROUND_LOT_VERSION = 4;

    /** From this version, the messages depend on {@link Announcements}. */
    private static final int ANNOUNCEMENTS_VERSION = 5;

    static final DayState START = new DayState(Phase.NOT_STARTED, SECOND_VERSION, UtcOffsets.UTC);

    enum Phase {
        NOT_STARTED(""),
        PRE_OPEN("OS"),
        /** The market has collected orders, but not opened yet. */
        COLLECTING("OS"),
        OPEN("OSQ"),
        CLOSED("OSQM"),
        /** The day has ended although its market never opened. */
        ENDED_UNOPENED("OSEC"),
        ENDED_AFTER_COLLECTING("OSEC"),
        ENDED("OSQMEC");

        private final String eventCodes;

        Phase(String eventCodes) {
            this.eventCodes = eventCodes;
        }
    }

    DayState withPhase(Phase newPhase) {
        return new DayState(newPhase, version, utcOffsets);
    }

    boolean isFirstVersion() {
        return version == 1;
    }

    boolean hasAnnouncements() {
        return version >= ANNOUNCEMENTS_VERSION;
    }

    boolean hasRoundLots() {
        return version >= ROUND_LOT_VERSION;
    }

    /** Returns whether Start of System Hours has been sent. */
    boolean hasSystemHours() {
        return hasOpened()
                || phase == Phase.COLLECTING
                || phase == Phase.ENDED_AFTER_COLLECTING
                || version < ROUND_LOT_VERSION;
    }

    /** Returns the system events that lead to this state. */
    String getEventCodes() {
        return hasSystemHours() ? phase.eventCodes : phase.eventCodes.replace("S", "");
    }

    boolean hasOpened() {
        return phase.eventCodes.contains("Q");
    }

    boolean hasEnded() {
        return phase.eventCodes.endsWith("C");
    }
}
