package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.Processes;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code wex cluster stop}. */
@Command(name = "stop", description = "Stops the cluster's nodes on this machine, and keeps their data.")
final class StopCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Override
    public void run() {
        List<ProcessHandle> processes = Processes.findOwners(ClusterDirectory.listPidFiles(directoryOption.getPath()));
        Processes.terminateAll(processes);
        spec.commandLine().getErr().println("stopped " + processes.size() + " nodes");
    }
}
