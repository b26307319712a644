package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.RemoteJournal;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.MarketOperations.PartitionStatus;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the latest trading day that had orders. */
final class TradedDays {
    private TradedDays() {}

    /** Returns that day as YYYYMMDD, or 0. {@code statuses} are those of the current day, by primary. */
    static int findLastTradedDay(AdminClient client, Map<NodeConfig, PartitionStatus> statuses) {
        boolean hasOrders = statuses.values().stream().anyMatch(status -> status.countTrades() > 0)
                || statuses.entrySet().stream()
                        .anyMatch(entry -> hasAcceptedOrder(client, entry.getKey(), entry.getValue()));
        if (hasOrders) {
            return client.getConfig().tradingDay();
        }
        int recordedDay = client.getDirectory().clusterFile().lastTradedDay();
        return recordedDay != 0 ? recordedDay : findLastKeptDay(client.getDirectory());
    }

    /** A matcher keeps no count of the orders that have left its books, so this runs one on the journal. */
    private static boolean hasAcceptedOrder(AdminClient client, NodeConfig primary, PartitionStatus status) {
        Set<ReportType> reportTypes = EnumSet.noneOf(ReportType.class);
        try (MatchingEngine engine = new MatchingEngine(report -> reportTypes.add(report.reportType()))) {
            RemoteJournal.readEntries(
                    client.getConfig(),
                    primary,
                    status.position(),
                    client.getTimeout(),
                    entry -> engine.onEntry(entry, (timestampNs, input) -> {}));
        }
        return reportTypes.contains(ReportType.ACCEPTED);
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
