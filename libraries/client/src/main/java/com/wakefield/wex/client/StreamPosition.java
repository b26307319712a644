package com.wakefield.wex.client;

import com.wakefield.wex.protocol.history.StreamHistory;
import java.util.Objects;

/**
 * The last report that was processed from one stream: the reports of one session in one partition. Reports are numbered
 * anew each day, so store all five fields.
 *
 * @param tradingDay YYYYMMDD, or {@link #UNKNOWN_DAY}
 * @param history opaque text of at most 3,072 characters, from which the exchange can tell whether it has lost that
 *     report; or empty
 */
public record StreamPosition(int session, int partition, long lastReportSequence, int tradingDay, String history) {
    /** A position with this day is taken to be of the day of the login. */
    public static final int UNKNOWN_DAY = 0;

    /** A position with this session says that the streams without a position of their own start with the day. */
    public static final int OTHER_SESSIONS = 0;

    public StreamPosition {
        history =
                StreamHistory.parseText(Objects.requireNonNullElse(history, "")).formatText();
    }

    /** Creates a position without its history. If the exchange may have lost that report, it rejects the login. */
    public StreamPosition(int session, int partition, long lastReportSequence, int tradingDay) {
        this(session, partition, lastReportSequence, tradingDay, "");
    }

    /** Creates a position without its day. If it is not of the day of the login, reports are skipped. */
    public StreamPosition(int session, int partition, long lastReportSequence) {
        this(session, partition, lastReportSequence, UNKNOWN_DAY);
    }

    boolean appliesTo(int loginDay) {
        return tradingDay == loginDay || tradingDay == UNKNOWN_DAY;
    }
}
