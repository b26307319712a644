package com.wakefield.wex.cli.backup;

import com.fasterxml.jackson.jr.ob.JSON;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.replication.backup.JournalCut;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** backup.json: the day of a backup, and where each of its journals ends. */
public record BackupInfo(int version, String clusterId, int dayCounter, int tradingDay, List<JournalCut> journals) {
    static final String NAME = "backup.json";
    private static final int VERSION = 1;

    BackupInfo(ClusterDay day, List<JournalCut> journals) {
        this(VERSION, day.formatClusterId(), day.dayCounter(), day.tradingDay(), journals);
    }

    /** Reads a file whose checksum has been verified. */
    static BackupInfo read(Path file) throws IOException {
        String text = TextFiles.read(file);
        Object version = JSON.std.mapFrom(text).get("version");
        if (!Integer.valueOf(VERSION).equals(version)) {
            throw new InputException(file, "version " + version + " is not supported; expected " + VERSION);
        }
        return JSON.std.beanFrom(BackupInfo.class, text);
    }

    void write(Path file) throws IOException {
        TextFiles.write(file, JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT).asString(this) + "\n");
    }

    void printJournals(PrintWriter output) {
        TextTable table = new TextTable("JOURNAL", "END_POSITION", "LAST_ENTRY_TIME");
        journals.forEach(
                cut -> table.addRow(cut.replicaSet(), cut.endPosition(), Timestamps.format(cut.lastEntryNs())));
        table.print(output);
    }
}
