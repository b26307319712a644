package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.cluster.ClusterDay;
import java.time.temporal.ChronoUnit;

/**
 * Which dates may follow the current trading day. Members' retries and stored positions name their day by its date, so
 * a date that had orders is never used again. All dates are YYYYMMDD.
 *
 * @param lastTradedDay the latest day that had orders, the current one included, or 0
 */
record NextDateRules(int currentDay, int lastTradedDay) {
    static final int MAX_UNCONFIRMED_JUMP_DAYS = 10;

    /** Throws an IllegalArgumentException unless {@code nextDay} is allowed. */
    void requireValid(int nextDay, boolean confirmed) {
        if (nextDay <= lastTradedDay) {
            throw new IllegalArgumentException(
                    "DAY " + nextDay + " must be later than " + lastTradedDay + ", which had orders");
        }
        // A correction of a mistyped date is far from that date, and near the last real one.
        int baseDay = nextDay < currentDay && lastTradedDay != 0 ? lastTradedDay : currentDay;
        long jumpDays = Math.abs(ChronoUnit.DAYS.between(ClusterDay.parseDate(baseDay), ClusterDay.parseDate(nextDay)));
        if (jumpDays > MAX_UNCONFIRMED_JUMP_DAYS && !confirmed) {
            throw new IllegalArgumentException("DAY " + nextDay + " is " + jumpDays + " days from trading day "
                    + baseDay + "; nothing has changed. If the date is right, repeat the command with --confirm");
        }
    }
}
