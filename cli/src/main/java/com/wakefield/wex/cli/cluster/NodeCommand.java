package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.launcher.DirectoryOption;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.launcher.NodeProcess;
import com.wakefield.wex.server.NodeServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex node}. */
@Command(
        name = "node",
        sortOptions = false,
        description = "Runs one node, or all of one host's nodes, in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    private static final class Selection {
        @Option(names = "--name", paramLabel = "NODE", description = "Runs this node, and logs to stderr.")
        private @Nullable String name;

        @Option(
                names = "--host",
                paramLabel = "HOST",
                description = "Runs each node of this host as its own process, with its log in D/logs.")
        private String host;
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private DirectoryOption directoryOption;

    @ArgGroup(multiplicity = "1")
    private Selection selection = new Selection();

    @Option(
            names = "--data-root",
            paramLabel = "DIR",
            description = "The parent of the data directories (default: data_root of the cluster file).")
    private @Nullable Path dataRoot;

    @Option(names = "--cluster-file", paramLabel = "FILE", description = "Replaces D/cluster.toml.")
    private @Nullable Path clusterFilePath;

    @Option(names = "--print-kind", hidden = true, description = "Tells the launcher which JVM options apply.")
    private boolean printKind;

    @Option(names = "--exit-with-parent", hidden = true, description = "Stops when stdin is closed.")
    private boolean exitWithParent;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = openDirectory();
        if (selection.name == null) {
            return printKind ? 0 : runHostNodes(directory, selection.host);
        }
        NodeConfig node = directory.clusterFile().getNode(selection.name);
        if (printKind) {
            spec.commandLine().getOut().println(EnumNames.format(node.kind()));
            return 0;
        }
        if (exitWithParent) {
            new Thread(NodeCommand::exitAtEndOfInput, "parent-monitor").start();
        }
        new NodeServer(new ConfigStore(directory.path(), this::openDirectory), node).run();
        return 0;
    }

    private Path getClusterFilePath() {
        return clusterFilePath == null ? directoryOption.getPath().resolve(ClusterFile.NAME) : clusterFilePath;
    }

    private ClusterDirectory openDirectory() {
        ClusterFile file = ClusterFile.read(getClusterFilePath());
        Path root = dataRoot == null ? file.dataRoot() : dataRoot.toAbsolutePath();
        return new ClusterDirectory(directoryOption.getPath(), file.withDataRoot(root));
    }

    /** Runs until a signal, or fails once every node has exited: one node's failure must not stop its neighbours. */
    private int runHostNodes(ClusterDirectory directory, String host) throws IOException {
        List<NodeConfig> nodes = directory.clusterFile().getHostNodes(host);
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException(getClusterFilePath() + " has no node on host '" + host + "'");
        }
        String[] options = {"--cluster-file=" + getClusterFilePath(), "--data-root=" + directory.getDataRoot()};
        LocalCluster cluster = new LocalCluster(directory, node -> NodeProcess.startAttached(directory, node, options));
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopNodes, "shutdown"));
        List<CompletableFuture<Void>> exits = nodes.stream()
                .map(node -> superviseNode(directory, cluster, node))
                .toList();
        exits.forEach(CompletableFuture::join);
        return 1;
    }

    /** Starts {@code node}, and again whenever it asks for that. The future completes when it ends in any other way. */
    private CompletableFuture<Void> superviseNode(ClusterDirectory directory, LocalCluster cluster, NodeConfig node) {
        PrintWriter progress = spec.commandLine().getErr();
        NodeProcess child = cluster.startNode(node);
        progress.println(
                "started " + node.name() + ": pid " + child.getProcess().pid() + ", log " + directory.getLogFile(node));
        return child.getProcess().onExit().thenCompose(process -> {
            if (child.needsRestart()) {
                return superviseNode(directory, cluster, node);
            }
            progress.println(child.wasTerminated() ? "stopped " + node.name() : child.describeExit());
            return CompletableFuture.completedFuture(null);
        });
    }

    /** The parent holds the other end of stdin, which the kernel closes even if the parent gets SIGKILL. */
    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read stdin: " + e.getMessage(), e);
        }
        System.exit(0);
    }
}
