package com.wakefield.wex.config.market;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.auction.HaltReason;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** start-of-day.csv: the {@link MarketCommand}s that precede a day's first order. The file is optional. */
public final class StartOfDayFile {
    public static final String NAME = "start-of-day.csv";

    private StartOfDayFile() {}

    public static void write(Path file, List<MarketCommand> commands) {
        TextFiles.write(
                file,
                CsvText.format(
                        List.of("action", "target", "reason"),
                        commands,
                        command -> List.of(
                                EnumNames.format(command.action()),
                                command.target(),
                                command.reason() == HaltReason.NONE ? "" : EnumNames.format(command.reason()))));
    }

    public static List<MarketCommand> read(Path file) {
        List<MarketCommand> commands = new ArrayList<>();
        if (Files.exists(file)) {
            try (CsvReader csv = CsvReader.open(file, "action", "target")) {
                while (csv.nextRow()) {
                    commands.add(readCommand(csv));
                }
            }
        }
        return commands;
    }

    private static MarketCommand readCommand(CsvReader csv) {
        int reasonColumn = csv.findColumn("reason");
        MarketCommand command = new MarketCommand(
                csv.getEnum(csv.findColumn("action"), MarketCommand.Action.values()),
                csv.getText(csv.findColumn("target")),
                0,
                csv.isEmpty(reasonColumn) ? HaltReason.NONE : csv.getEnum(reasonColumn, HaltReason.values()),
                0);
        try {
            command.encodeInput();
        } catch (IllegalArgumentException e) {
            throw csv.createError("column target: " + e.getMessage());
        }
        return command;
    }
}
