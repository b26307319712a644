package com.wakefield.wex.server;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a replica had produced reports when it left an earlier day. Orders are still rejected after {@code wex admin
 * next-day} has read the journals, so that command cannot know.
 */
public record ReportedDay(boolean hadReports) {
    public static final Operation<Query, ReportedDay> QUERY =
            new Operation<>("reported-day", Query.class, ReportedDay.class);

    private static final Logger LOG = LoggerFactory.getLogger(ReportedDay.class);
    private static final String MARKER_FILE_NAME = "had-reports";

    /** Names the date, as YYYYMMDD. */
    public record Query(int tradingDay) {}

    static ReportedDay readMarker(ClusterDirectory directory, int tradingDay) {
        return new ReportedDay(
                Files.exists(directory.getPastDayDirectory(tradingDay).resolve(MARKER_FILE_NAME)));
    }

    /** The other replicas have the marker too, so a failure does not keep this one from the next day. */
    static void writeMarker(ClusterDirectory directory, int tradingDay) {
        try {
            FileSystemDisk disk = new FileSystemDisk(directory.getPastDayDirectory(tradingDay));
            disk.open(MARKER_FILE_NAME).close();
            disk.syncDirectory();
        } catch (UncheckedIOException e) {
            LOG.warn("cannot record that trading day {} had reports: {}", tradingDay, e.getMessage());
        }
    }
}
