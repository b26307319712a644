package com.wakefield.wex.config.market;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;

/**
 * A restore, or a promotion with a loss. The site that it replaced may have begun later days, of which nothing is known
 * here. So {@code wex admin next-day} gives each such date new numbers.
 *
 * @param date YYYYMMDD by the clock, in the exchange's time zone
 * @param dayCounter that of the day which it continued
 * @param recoveryNumber above all that the replaced site can have used on any day
 * @param timeMs by the clock, and later than that of any earlier row
 */
public record LostHistory(int date, int dayCounter, int recoveryNumber, long timeMs) {
    /** A site is assumed to begin no date further ahead of the clock. */
    private static final int MAX_LEAD_DAYS = 10;

    /** Leaves the rest of a {@code RecoveryInput}'s 16 bits to a restore of a day that starts from this number. */
    static final int MAX_RECOVERY_NUMBER = 35_000;

    /** {@code forkNumber} is the recovery number with which the current day of {@code config} continues. */
    public static LostHistory create(ClusterConfig config, int forkNumber, Instant now) {
        LocalDate date = LocalDate.ofInstant(now, config.settings().timeZone());
        return new LostHistory(
                Integer.parseInt(date.format(DateTimeFormatter.BASIC_ISO_DATE)),
                config.day().dayCounter(),
                Math.min(MAX_RECOVERY_NUMBER, config.getFirstRecoveryNumber() + forkNumber),
                now.toEpochMilli());
    }

    /**
     * Returns whether the replaced site may have begun {@code tradingDay}. While {@code today} is near the loss, any
     * date counts, because the dates of a rehearsal do not follow the clock.
     */
    public boolean mayInclude(int tradingDay, LocalDate today) {
        return !today.isAfter(getLastDate()) || includesDate(tradingDay);
    }

    /** Returns whether {@code day} is known to continue from this fork, and so to have at least its number. */
    boolean appliesTo(ClusterDay day) {
        return day.dayCounter() == dayCounter || (day.dayCounter() > dayCounter && includesDate(day.tradingDay()));
    }

    private boolean includesDate(int tradingDay) {
        return !ClusterDay.parseDate(tradingDay).isAfter(getLastDate());
    }

    private LocalDate getLastDate() {
        return ClusterDay.parseDate(date).plusDays(MAX_LEAD_DAYS);
    }
}
