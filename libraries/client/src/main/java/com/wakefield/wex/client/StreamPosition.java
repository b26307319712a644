package com.wakefield.wex.client;

/**
 * The last report that was processed from one stream: the reports of one session in one partition. Reports are numbered
 * anew each day, so store all four fields.
 *
 * @param tradingDay YYYYMMDD, or {@link #UNKNOWN_DAY}
 */
public record StreamPosition(int session, int partition, long lastReportSequence, int tradingDay) {
    /** A position with this day is taken to be of the day of the login. */
    public static final int UNKNOWN_DAY = 0;

    /** A position with this session says that the streams without a position of their own start with the day. */
    public static final int OTHER_SESSIONS = 0;

    /** Creates a position without its day. If it is not of the day of the login, reports are skipped. */
    public StreamPosition(int session, int partition, long lastReportSequence) {
        this(session, partition, lastReportSequence, UNKNOWN_DAY);
    }

    boolean appliesTo(int loginDay) {
        return tradingDay == loginDay || tradingDay == UNKNOWN_DAY;
    }
}
