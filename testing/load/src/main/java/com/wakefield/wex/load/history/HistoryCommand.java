package com.wakefield.wex.load.history;

import com.wakefield.wex.checker.history.Futures;
import com.wakefield.wex.checker.history.HistoryFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex history}. */
@Command(name = "history", description = "Reads the history that 'wex load' recorded.")
public final class HistoryCommand {
    @Spec
    private CommandSpec spec;

    @Command(
            name = "export",
            description =
                    "Writes O/orders.csv (sent) and O/reports.csv (received), and O/symbols.csv if it is missing, which makes O a workload.")
    void exportHistory(
            @Parameters(paramLabel = "O", description = "An output directory of 'wex load'.") Path outputDirectory,
            @Option(
                            names = "--attributes",
                            description = "Adds columns for the orders' attributes and the contra member.")
                    boolean hasAttributes)
            throws IOException {
        List<HistoryFile> histories = HistoryFile.findAtLeastOne(outputDirectory);
        List<CsvExport> exports = List.of(
                new OrdersExport(outputDirectory, hasAttributes), new ReportsExport(outputDirectory, hasAttributes));
        PrintWriter progress = spec.commandLine().getErr();
        progress.printf("Reading %d histories...%n", histories.size());
        Futures.mapInParallel(
                        exports,
                        export -> "Wrote " + export.writeFile(histories) + " rows to " + export.getFile(),
                        task -> new Thread(task).start())
                .forEach(progress::println);
    }
}
