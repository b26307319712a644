package com.wakefield.wex.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.NodeServer;
import com.wakefield.wex.server.cpu.CpuPlan;
import com.wakefield.wex.server.log.ProcessLog;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node that runs as a child of this process, with its output appended to its log file. */
public final class NodeProcess {
    private static final int SIGTERM_EXIT_STATUS = 143;

    private final NodeConfig node;
    private final Path logFile;
    private final long logStartOffset;
    private final Process process;

    private NodeProcess(ClusterDirectory directory, NodeConfig node, ProcessBuilder builder) throws IOException {
        this.node = node;
        this.logFile = directory.getLogFile(node);
        this.logStartOffset = logFile.toFile().length();
        Files.createDirectories(logFile.getParent());
        builder.command().addAll(List.of("--dir", directory.path().toString(), "--name", node.name()));
        builder.environment().put("WEX_NODE_KIND", EnumNames.format(node.kind()));
        builder.environment()
                .put(ProcessLog.FILE_VARIABLE, logFile.toAbsolutePath().toString());
        int cpuCount = Runtime.getRuntime().availableProcessors();
        if (node.isOnLoopback() && CpuPlan.isOversubscribed(directory.getNodes(), node.host(), cpuCount)) {
            builder.environment().put("WEX_OVERSUBSCRIBED", "1");
        }
        this.process = builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
    }

    /** Starts a node that ends with this process at the latest. {@code options} are those of {@code wex node}. */
    public static NodeProcess startAttached(ClusterDirectory directory, NodeConfig node, String... options)
            throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder("node", "--exit-with-parent");
        builder.command().addAll(List.of(options));
        return new NodeProcess(directory, node, builder);
    }

    /** Starts a node in its own session, where signals to this process's group or terminal do not reach it. */
    static NodeProcess startDetached(ClusterDirectory directory, NodeConfig node) throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder("node");
        builder.command().add(0, "setsid");
        builder.environment().put(MaintenanceOperations.DETACHED_VARIABLE, "1");
        return new NodeProcess(directory, node, builder);
    }

    public Process getProcess() {
        return process;
    }

    /** Returns whether the process has ended, and has asked to be started again. */
    public boolean needsRestart() {
        return !process.isAlive() && process.exitValue() == MaintenanceOperations.RESTART_EXIT_STATUS;
    }

    /** Returns whether SIGTERM ended the process, which is how a node stops cleanly. */
    public boolean wasTerminated() {
        return process.exitValue() == SIGTERM_EXIT_STATUS;
    }

    /** Returns the exit status of the ended process, with the cause from its log. */
    public String describeExit() {
        return "node " + node.name() + " exited with status " + process.exitValue() + readExitCause() + " (log: "
                + logFile + ")";
    }

    private String readExitCause() {
        try (InputStream log = Files.newInputStream(logFile)) {
            // A shorter file has been rotated.
            log.skipNBytes(Files.size(logFile) < logStartOffset ? 0 : logStartOffset);
            List<String> lines = new String(log.readAllBytes(), UTF_8).lines().toList();
            for (String line : lines) {
                int prefixIndex = line.indexOf(NodeServer.FATAL_ERROR_PREFIX);
                if (prefixIndex >= 0) {
                    return ": " + line.substring(prefixIndex + NodeServer.FATAL_ERROR_PREFIX.length());
                }
            }
            return lines.isEmpty() ? "" : "; its last output was: " + lines.get(lines.size() - 1);
        } catch (IOException e) {
            return "; cannot read its log: " + e;
        }
    }
}
