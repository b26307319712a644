package com.wakefield.wex.load.workload;

import com.wakefield.wex.checker.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex workload compare}. */
@Command(name = "compare", description = "Counts the executions of an ITCH file that a run reproduced exactly.")
final class CompareCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "W", description = "A workload from wex workload from-itch.")
    private Path workloadDirectory;

    @Parameters(index = "1", paramLabel = "O", description = "The output directory of its run.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {

        ExecutionComparison comparison = new ExecutionComparison(workloadDirectory);
        HistoryFile.findAtLeastOne(outputDirectory).forEach(comparison::readHistory);
        spec.commandLine()
                .getOut()
                .println("reproduced " + comparison.getReproducedCount() + " of " + comparison.getExpectedCount()
                        + " executions");
        return 0;
    }
}
