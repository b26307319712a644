package com.wakefield.wex.config.market;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * renamed-symbols.csv: the day's renames whose new symbol is listed or inherits a trigger of Rule 201, and its new
 * issues. It is published with the listing, so whichever command journals that also journals its halt.
 */
public final class RenamedSymbolsFile {
    public static final String NAME = "renamed-symbols.csv";

    /**
     * One row.
     *
     * @param halted the state in which {@code newSymbol} is listed
     * @param triggeredSymbol the earlier symbol under which the security has triggered Rule 201 today, or
     *     {@link #NOT_TRIGGERED}. If it is empty, as in the files of release 0.4, the book of {@code oldSymbol}
     *     decides.
     */
    public record Rename(String oldSymbol, String newSymbol, boolean halted, String triggeredSymbol) {
        public static final String NOT_TRIGGERED = "none";

        public Rename(String oldSymbol, String newSymbol, boolean halted) {
            this(oldSymbol, newSymbol, halted, "");
        }

        /** Returns the row of a symbol that starts halted, and has no predecessor. */
        public static Rename forNewIssue(String symbol) {
            return new Rename("", symbol, true);
        }

        public boolean isTriggered() {
            return !triggeredSymbol.isEmpty() && !triggeredSymbol.equals(NOT_TRIGGERED);
        }

        public boolean isNewIssue() {
            return oldSymbol.isEmpty();
        }
    }

    private RenamedSymbolsFile() {}

    public static void write(Path directory, List<Rename> renames) {
        TextFiles.write(
                directory.resolve(NAME),
                CsvText.format(
                        List.of("old_symbol", "new_symbol", "halted", "triggered_symbol"),
                        renames,
                        rename -> List.of(
                                rename.oldSymbol, rename.newSymbol, rename.halted ? 1 : 0, rename.triggeredSymbol)));
    }

    /** Reads the optional file of {@code directory}. */
    public static List<Rename> read(Path directory) {
        List<Rename> renames = new ArrayList<>();
        if (Files.exists(directory.resolve(NAME))) {
            try (CsvReader csv = CsvReader.open(directory.resolve(NAME), "old_symbol", "new_symbol", "halted")) {
                while (csv.nextRow()) {
                    int oldColumn = csv.findColumn("old_symbol");
                    int triggeredColumn = csv.findColumn("triggered_symbol");
                    renames.add(new Rename(
                            csv.isEmpty(oldColumn) ? "" : csv.parseValue(oldColumn, SymbolsFile::parseSymbol),
                            csv.parseValue(csv.findColumn("new_symbol"), SymbolsFile::parseSymbol),
                            csv.getInt(csv.findColumn("halted"), 0, 1) == 1,
                            csv.isEmpty(triggeredColumn) ? "" : csv.getText(triggeredColumn)));
                }
            }
        }
        return renames;
    }
}
