package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.cli.admin.EditedFiles;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.launcher.ClusterOptions;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.server.console.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex cluster start}. */
@Command(
        name = "start",
        sortOptions = false,
        description = {
            "Starts each node that is not running, and waits until all are ready.",
            "If D is new, first writes its cluster file, symbols and random credentials, with node counts that suit"
                    + " this machine."
        })
final class StartCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "300",
            description = "How long to wait until the nodes are ready (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    @Override
    public Integer call() throws InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        boolean isNew = !ClusterDirectory.exists(directoryOption.getPath());
        ClusterDirectory directory = isNew
                ? clusterOptions.createLocalCluster(directoryOption.getPath(), ClusterSettings.DEFAULTS)
                : openDirectory();
        boolean hadPublishedCopy = new ConfigStore(directory.path()).hasPublishedCopy();
        LocalCluster cluster = LocalCluster.createDetached(directory);
        try {
            cluster.startNodes(Duration.ofSeconds(timeoutSeconds), progress::println);
        } catch (LocalCluster.NodeFailureException e) {
            // A failed start of a whole cluster leaves nothing behind. Nodes that rejoined a running cluster stay.
            if (cluster.hasStartedAllNodes()) {
                cluster.stopNodes();
            }
            throw e;
        }
        // While the cluster runs, an edit may be unfinished, so only an operator publishes it.
        if (!isNew && cluster.hasStartedAllNodes()) {
            EditedFiles.publishDifferences(
                    directory.path(), hadPublishedCopy, Duration.ofSeconds(timeoutSeconds), progress::println);
        }
        progress.println(
                "all " + directory.getNodes().size() + " nodes are ready" + (isNew ? "; the market is open" : ""));
        progress.println("console: "
                + Console.getUri(directory.getNodes(), directory.clusterFile().tls()));
        return 0;
    }

    private ClusterDirectory openDirectory() {
        ConfigStore store = new ConfigStore(directoryOption.getPath());
        // Reports a wrong edit before any node starts.
        store.loadVersion();
        ClusterDirectory directory = store.loadPublishedVersion().directory();
        long hostCount = directory.getNodes().stream()
                .filter(node -> !node.isOnLoopback())
                .map(NodeConfig::host)
                .distinct()
                .count();
        if (hostCount > 1) {
            throw new IllegalArgumentException("the nodes of " + directory.path() + " are on " + hostCount
                    + " hosts; run 'wex node --host HOST' on each");
        }
        clusterOptions.requireConsistentWith(directory);
        return directory;
    }
}
