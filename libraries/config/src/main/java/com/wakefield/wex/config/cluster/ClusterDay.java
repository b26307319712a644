package com.wakefield.wex.config.cluster;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;

import java.time.LocalDate;
import java.util.HexFormat;

/**
 * Identifies one trading day of one cluster. Stored data and the links between nodes name it, so that nothing of
 * another day or cluster is mistaken for the current one.
 *
 * @param clusterId random, or {@link #NO_CLUSTER_ID} in a cluster file of version 1
 * @param dayCounter orders the cluster's days. Only {@code wex admin next-day} raises it, also when it corrects a date
 * @param tradingDay YYYYMMDD
 */
public record ClusterDay(long clusterId, int dayCounter, int tradingDay) {
    public static final long NO_CLUSTER_ID = 0;

    /**
     * Returns a day that was stored without a counter. Its counter is the number of days since 1970, on which all hosts
     * agree without communicating, and which preserves the order of such days.
     */
    public static ClusterDay fromDate(long clusterId, int tradingDay) {
        return new ClusterDay(clusterId, Math.toIntExact(parseDate(tradingDay).toEpochDay()), tradingDay);
    }

    /** Returns the date that {@code tradingDay} writes as YYYYMMDD. */
    public static LocalDate parseDate(int tradingDay) {
        return LocalDate.parse(Integer.toString(tradingDay), BASIC_ISO_DATE);
    }

    /** Returns the day that follows this one, whose date may be earlier. */
    public ClusterDay createNextDay(int nextTradingDay) {
        return new ClusterDay(clusterId, dayCounter + 1, nextTradingDay);
    }

    /** Returns whether this is an earlier day of the same cluster as {@code other}. */
    public boolean precedes(ClusterDay other) {
        return clusterId == other.clusterId && dayCounter < other.dayCounter;
    }

    public String formatClusterId() {
        return HexFormat.of().toHexDigits(clusterId);
    }

    @Override
    public String toString() {
        return "cluster " + formatClusterId() + ", day " + dayCounter + " (" + tradingDay + ")";
    }
}
