package com.wakefield.wex.benchmarks.aeron;

import static java.util.stream.Collectors.joining;

import io.aeron.CommonContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/** Three {@link EchoNode} processes on loopback, and their temporary directories. */
final class LocalCluster implements AutoCloseable {
    private static final int MEMBER_COUNT = 3;

    /** Ingress, consensus, log, catch-up and archive, in the order of Aeron's member list. */
    private static final int PORTS_PER_MEMBER = 5;

    private final List<Process> nodes = new ArrayList<>();
    private final Path driverDirectory = Path.of(CommonContext.generateRandomDirName());
    private final Path dataDirectory;
    private final int basePort;

    LocalCluster(Path parentDirectory, int basePort) throws IOException {
        dataDirectory = Files.createTempDirectory(parentDirectory, "aeron-cluster");
        this.basePort = basePort;
    }

    /** Starts the nodes with this process's JVM options and Aeron settings. */
    void startNodes() throws IOException {
        String members =
                IntStream.range(0, MEMBER_COUNT).mapToObj(this::describeMember).collect(joining("|"));
        for (int memberId = 0; memberId < MEMBER_COUNT; memberId++) {
            String name = Integer.toString(memberId);
            List<String> command = new ArrayList<>();
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
            System.getProperties().stringPropertyNames().stream()
                    .filter(key -> key.startsWith("aeron.") || key.startsWith("agrona."))
                    .forEach(key -> command.add("-D" + key + "=" + System.getProperty(key)));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), EchoNode.class.getName()));
            command.addAll(List.of(name, members, getEndpoint(memberId, PORTS_PER_MEMBER - 1)));
            command.addAll(List.of(
                    getDriverDirectory(name), dataDirectory.resolve(name).toString()));
            nodes.add(new ProcessBuilder(command)
                    .inheritIO()
                    .redirectInput(ProcessBuilder.Redirect.PIPE)
                    .start());
        }
    }

    String getDriverDirectory(String name) {
        return driverDirectory.resolve(name).toString();
    }

    String getIngressEndpoints() {
        return IntStream.range(0, MEMBER_COUNT)
                .mapToObj(memberId -> memberId + "=" + getEndpoint(memberId, 0))
                .collect(joining(","));
    }

    String getEgressEndpoint() {
        return getEndpoint(MEMBER_COUNT, 0);
    }

    /** Returns the CPU time of this process and the running nodes. */
    long getCpuTimeNs() {
        return readCpuTimeNs(ProcessHandle.current())
                + nodes.stream()
                        .mapToLong(node -> readCpuTimeNs(node.toHandle()))
                        .sum();
    }

    void killNode(int memberId) {
        nodes.get(memberId).destroyForcibly();
    }

    @Override
    public void close() {
        nodes.forEach(Process::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
        IoUtil.delete(dataDirectory.toFile(), false);
        IoUtil.delete(driverDirectory.toFile(), false);
    }

    private String describeMember(int memberId) {
        return IntStream.range(0, PORTS_PER_MEMBER)
                .mapToObj(index -> getEndpoint(memberId, index))
                .collect(joining(",", memberId + ",", ""));
    }

    private String getEndpoint(int memberId, int portIndex) {
        return "127.0.0.1:" + (basePort + memberId * PORTS_PER_MEMBER + portIndex);
    }

    private static long readCpuTimeNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }
}
