package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.cli.admin.client.EditedFiles;
import com.wakefield.wex.cli.site.AddStandbyCommand;
import com.wakefield.wex.cli.site.StandbyOptions;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.launcher.ClusterOptions;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.launcher.LoopbackPorts;
import com.wakefield.wex.launcher.ReadyTimeoutOption;
import com.wakefield.wex.server.console.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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

    @Mixin
    private StandbyOptions standbyOptions;

    @Mixin
    private ReadyTimeoutOption readyTimeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path path = directoryOption.getPath();
        Optional<Path> standbyPath = standbyOptions.findPath();
        boolean isNew = !ClusterDirectory.exists(path);
        if (isNew) {
            standbyOptions.validateForNewCluster(List.of(LoopbackPorts.HOST));
            ClusterDirectory directory = clusterOptions.createLocalCluster(path, ClusterSettings.DEFAULTS);
            standbyOptions.addToNewCluster(directory);
            startSite(directory, true);
        } else {
            ClusterDirectory directory = openDirectory(path);
            clusterOptions.requireConsistentWith(directory);
            startSite(directory, false);
        }
        if (standbyPath.isPresent()) {
            if (!ClusterDirectory.exists(standbyPath.get())) {
                AddStandbyCommand.addStandby(path, standbyOptions);
            }
            startSite(openDirectory(standbyPath.get()), false);
        }
        return 0;
    }

    private void startSite(ClusterDirectory directory, boolean isNew) throws InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        ConfigStore store = new ConfigStore(directory.path());
        boolean hadPublishedCopy = store.hasPublishedCopy();
        LocalCluster cluster = LocalCluster.createDetached(directory);
        try {
            cluster.startNodes(readyTimeout.getTimeout(), progress::println);
        } catch (LocalCluster.NodeFailureException e) {
            // A failed start of a whole cluster leaves nothing behind. Nodes that rejoined a running cluster stay.
            if (cluster.hasStartedAllNodes()) {
                cluster.stopNodes();
            }
            throw e;
        }
        SiteFile.Role role = store.loadPublishedVersion().getSiteRole();
        String state = isNew ? "; the market is open" : "";
        if (role != SiteFile.Role.ACTIVE) {
            state = "; this is a " + EnumNames.format(role) + " site";
        } else if (!isNew && cluster.hasStartedAllNodes()) {
            // While the cluster runs, an edit may be unfinished, so only an operator publishes it.
            EditedFiles.publishDifferences(
                    directory.path(), hadPublishedCopy, readyTimeout.getTimeout(), progress::println);
        }
        progress.println("all " + directory.getNodes().size() + " nodes are ready" + state);
        progress.println("console: "
                + Console.getUri(directory.getNodes(), directory.clusterFile().tls()));
    }

    private static ClusterDirectory openDirectory(Path path) {
        ConfigStore store = new ConfigStore(path);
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
        return directory;
    }
}
