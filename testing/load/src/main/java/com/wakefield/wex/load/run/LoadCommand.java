package com.wakefield.wex.load.run;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.load.LoadOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code wex load}. */
@Command(
        name = "load",
        sortOptions = false,
        sortSynopsis = false,
        description = "Sends open-loop load, records every message, and measures latency.")
public final class LoadCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private LoadOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfig config = directory.openDirectory().loadConfig();
        options.ownsProcess = true;
        options.otherSiteNodes = SiteFile.readOtherNodes(directory.getPath());
        try (LoadRun run = LoadRun.start(config, options, spec.commandLine().getErr())) {
            // An interrupted run still leaves histories that can be read.
            Runtime.getRuntime().addShutdownHook(new Thread(run::close));
            LoadSummary summary = run.awaitSummary();
            spec.commandLine().getOut().println(summary);
            if (summary.unanswered() > 0) {
                throw new IllegalStateException(
                        summary.unanswered() + " requests got no answer within " + options.timeoutSeconds + " s");
            }
        }
        return 0;
    }
}
