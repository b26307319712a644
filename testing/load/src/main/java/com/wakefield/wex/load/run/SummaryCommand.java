package com.wakefield.wex.load.run;

import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex summary}. */
@Command(name = "summary", description = "Merges the results of a load run's shards, and prints them as summary.json.")
public final class SummaryCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "O", description = "Output directories; only measurements.json is read.")
    private List<Path> outputDirectories;

    @Override
    public void run() {
        Measurements total = outputDirectories.stream()
                .map(Measurements::read)
                .reduce(Measurements::merge)
                .orElseThrow();
        spec.commandLine().getOut().println(JsonFiles.format(LoadSummary.of(total)));
    }
}
