package com.wakefield.wex.load.workload;

import com.wakefield.wex.config.csv.CsvWriter;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.protocol.MarketRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex workload from-itch}. */
@Command(
        name = "from-itch",
        description = "Turns a Nasdaq ITCH 5.0 file into a workload. Executions become IOC orders.")
final class FromItchCommand implements Callable<Integer> {

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "ITCH messages behind two-byte lengths, plain or gzip.")
    private Path itchFile;

    @Option(names = "--output", required = true, paramLabel = "W", description = "The workload directory to create.")
    private Path outputDirectory;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "The most sessions to use (default: ${DEFAULT-VALUE}).")
    private int sessionCount = 600;

    // Off by default because it drops real trades. With it, every other execution of a sample day's extract is
    // reproduced, so turn it on to compare matching with Nasdaq's. See journal/load-generator.md.
    @Option(
            names = "--cancel-repriced",
            description = "Cancel the shares of executions at another price (type C), which ignore displayed priority.")
    private boolean cancelsRepricedExecutions;

    @Override
    public Integer call() throws IOException {
        if (sessionCount < 1 || sessionCount > MarketRules.MAX_SESSION) {
            throw new IllegalArgumentException(
                    "--sessions is " + sessionCount + "; it must be from 1 to " + MarketRules.MAX_SESSION);
        }
        List<Path> files = Stream.of(OrdersReader.FILE_NAME, ExecutionComparison.FILE_NAME, SymbolsFile.NAME)
                .map(outputDirectory::resolve)
                .toList();
        if (Files.isRegularFile(outputDirectory) || files.stream().anyMatch(Files::exists)) {
            throw new IllegalArgumentException(
                    "--output " + outputDirectory + " is a file or already holds a workload");
        }
        try (ItchReader itch = new ItchReader(itchFile)) {
            writeWorkload(itch);
        } catch (IOException | RuntimeException e) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
            throw e;
        }
        return 0;
    }

    private void writeWorkload(ItchReader itch) throws IOException {
        Files.createDirectories(outputDirectory);
        try (CsvWriter orderRows =
                        new CsvWriter(outputDirectory.resolve(OrdersReader.FILE_NAME), OrdersReader.COLUMNS);
                CsvWriter executionRows = new CsvWriter(
                        outputDirectory.resolve(ExecutionComparison.FILE_NAME), ExecutionComparison.COLUMNS)) {
            ItchConverter converter =
                    new ItchConverter(itch, orderRows, executionRows, sessionCount, cancelsRepricedExecutions);
            converter.convertMessages();
            if (converter.getRowCount() == 0) {
                throw new InputException(itchFile, "there is no Add Order message");
            }
            SymbolsFile.write(outputDirectory.resolve(SymbolsFile.NAME), converter.getListings());
            executionRows.commit();
            orderRows.commit();
            spec.commandLine()
                    .getOut()
                    .println("wrote " + converter.getRowCount() + " rows in "
                            + converter.getListings().size() + " symbols; skipped " + converter.getSkippedCount()
                            + " messages about unknown orders");
        }
    }
}
