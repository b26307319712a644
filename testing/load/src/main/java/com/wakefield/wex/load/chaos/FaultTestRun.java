package com.wakefield.wex.load.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.launcher.Launcher;
import com.wakefield.wex.launcher.LocalCluster;
import com.wakefield.wex.launcher.NodeProcess;
import com.wakefield.wex.load.LoadOptions;
import com.wakefield.wex.load.run.LoadRun;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * A temporary local cluster with one load run and its check. Closing it, or a signal, stops its processes and deletes
 * its files, unless {@link #keepFiles} was called.
 */
final class FaultTestRun implements AutoCloseable {
    static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    private final Thread shutdownHook = new Thread(this::cleanUpOnSignal, "fault-test-cleanup");
    private final Path path;
    private final ClusterDirectory directory;
    private final LocalCluster cluster;
    private final LinkProxy proxy = new LinkProxy();
    private volatile @Nullable LoadRun load;
    private volatile @Nullable Thread loadStarter;
    private volatile boolean filesKept;
    private volatile boolean signaled;

    /** Creates a directory under {@code parent}, in which {@code clusterCreator} writes the cluster's files. */
    FaultTestRun(Path parent, String namePrefix, Function<Path, ClusterDirectory> clusterCreator) throws IOException {
        path = Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), namePrefix);
        try {
            directory = clusterCreator.apply(path.resolve("cluster"));
        } catch (RuntimeException e) {
            IoUtil.delete(path.toFile(), true);
            throw e;
        }
        cluster = new LocalCluster(directory, this::startNode);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    Path getPath() {
        return path;
    }

    ClusterDirectory getDirectory() {
        return directory;
    }

    LocalCluster getCluster() {
        return cluster;
    }

    LinkProxy getProxy() {
        return proxy;
    }

    /** Makes nodes that start after this call reach each other through the proxy. */
    void routeLinksThroughProxy() {
        for (NodeConfig node : directory.getNodes()) {
            proxy.addRoutes(node, directory.clusterFile()).write(getProxiedClusterFile(node));
        }
        proxy.start();
    }

    /**
     * Starts the surge profile. {@code options} are further options of {@code wex load}. Clean-up waits for this
     * method, which creates files.
     */
    synchronized LoadRun startSurge(PrintWriter progress, String... options) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--output=" + getOutputDirectory(), "--profile=surge", "--drop-copies=1"));
        loadStarter = Thread.currentThread();
        try {
            LoadRun run = LoadRun.start(
                    directory.loadConfig(), LoadOptions.parse(arguments.toArray(String[]::new)), progress);
            load = run;
            return run;
        } finally {
            loadStarter = null;
        }
    }

    /**
     * Stops the nodes, none of which may have failed, and checks the load's history against their journals. The check
     * has its own process because it needs a large heap with a parallel collector, while the load needs short pauses.
     */
    CheckReport stopAndCheck() throws IOException, InterruptedException {
        cluster.requireNoExit();
        cluster.stopNodes();
        Process process = Launcher.createProcessBuilder(
                        "check", getOutputDirectory().toString(), "--dir=" + directory.path())
                .redirectError(Redirect.INHERIT)
                .start();
        try (InputStream output = process.getInputStream()) {
            String text = new String(output.readAllBytes(), UTF_8).stripTrailing();
            return new CheckReport(process.waitFor(), text);
        }
    }

    /** Keeps the files of a failed run for diagnosis. A failure that a signal caused keeps nothing. */
    void keepFiles(PrintWriter progress) {
        if (!signaled) {
            filesKept = true;
            progress.println("the logs, journals and history are kept in " + path);
        }
    }

    @Override
    public void close() {
        releaseResources();
        if (!signaled) {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private NodeProcess startNode(NodeConfig node) throws IOException {
        Path proxiedFile = getProxiedClusterFile(node);
        return Files.exists(proxiedFile)
                ? NodeProcess.startAttached(directory, node, "--cluster-file=" + proxiedFile)
                : NodeProcess.startAttached(directory, node);
    }

    private Path getProxiedClusterFile(NodeConfig node) {
        return directory.path().resolve("proxied-" + node.name() + ".toml");
    }

    private Path getOutputDirectory() {
        return path.resolve("load");
    }

    private void cleanUpOnSignal() {
        signaled = true;
        Thread starter = loadStarter;
        if (starter != null) {
            starter.interrupt();
        }
        releaseResources();
    }

    private synchronized void releaseResources() {
        CloseHelper.quietCloseAll(load, cluster::stopNodes, proxy);
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly); // An unfinished check.
        if (!filesKept) {
            directory
                    .getNodes()
                    .forEach(node ->
                            IoUtil.delete(directory.getDataDirectory(node).toFile(), true));
            IoUtil.delete(path.toFile(), true);
        }
    }
}
