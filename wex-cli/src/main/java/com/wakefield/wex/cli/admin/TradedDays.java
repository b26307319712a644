package com.wakefield.wex.cli.admin;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds which dates members have used. */
final class TradedDays {
    private TradedDays() {}

    /** What members have done on a day, in ascending order. */
    enum Activity {
        NONE,
        REPORTS,
        ACCEPTED_ORDERS
    }

    /** {@code statuses} are those of the current day, by primary. */
    static Activity findActivity(AdminClient client, Map<NodeConfig, PartitionStatus> statuses) {
        if (statuses.values().stream().anyMatch(status -> status.countTrades() > 0)) {
            return Activity.ACCEPTED_ORDERS;
        }
        Set<Activity> activities = EnumSet.of(Activity.NONE);
        statuses.forEach((primary, status) -> collectActivities(client, primary, status, activities));
        return Collections.max(activities);
    }

    /** Returns the latest day that had orders as YYYYMMDD, or 0. {@code activity} is that of the current day. */
    static int findLastTradedDay(AdminClient client, Activity activity) {
        if (activity == Activity.ACCEPTED_ORDERS) {
            return client.getConfig().tradingDay();
        }
        int recordedDay = client.getDirectory().clusterFile().lastTradedDay();
        return recordedDay != 0 ? recordedDay : findLastKeptDay(client.getDirectory());
    }

    /** A matcher keeps no count of the orders that have left its books, so this runs one on the journal. */
    private static void collectActivities(
            AdminClient client, NodeConfig primary, PartitionStatus status, Set<Activity> activities) {
        try (MatchingEngine engine = new MatchingEngine(report -> activities.add(
                report.reportType() == ReportType.ACCEPTED ? Activity.ACCEPTED_ORDERS : Activity.REPORTS))) {
            RemoteJournal.readEntries(
                    client.getConfig(),
                    primary,
                    status.position(),
                    client.getTimeout(),
                    entry -> engine.onEntry(entry, (timestampNs, input) -> {}));
        }
    }

    /** A cluster file of version 1 records no such day, so any earlier one that is still kept counts. */
    private static int findLastKeptDay(ClusterDirectory directory) {
        int currentDay = directory.clusterFile().tradingDay();
        String[] names = directory
                .getPastDayDirectory(currentDay)
                .resolveSibling("")
                .toFile()
                .list();
        return Stream.ofNullable(names)
                .flatMap(Arrays::stream)
                .filter(name -> name.matches("\\d{8}"))
                .mapToInt(Integer::parseInt)
                .filter(day -> day < currentDay)
                .max()
                .orElse(0);
    }
}
