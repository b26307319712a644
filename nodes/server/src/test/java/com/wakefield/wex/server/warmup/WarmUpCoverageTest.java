package com.wakefield.wex.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpCoverageTest {
    /** The classes of lambdas have other names in each process, but their bodies are methods like any other. */
    private static final Pattern ORDER_PATH_METHOD = Pattern.compile(
            " (com\\.wakefield\\.wex\\.(?:matching|partition|replication|gateway|transport|protocol)\\.[\\w.$]+::\\S+) ");

    @TempDir
    private Path directory;

    @Test
    void shouldCompileEveryMethodThatOneInFiftyRequestsOfASurgeCalls() throws IOException, InterruptedException {
        Set<String> warmMethods = listCompiledMethods(1, SimulatedSurge.WARM_UP_OPTION);
        Set<String> surgeMethods = listCompiledMethods(10);

        assertThat(surgeMethods)
                .hasSizeGreaterThan(1_000)
                .filteredOn(method -> !warmMethods.contains(method))
                .isEmpty();
    }

    /**
     * Returns the methods that have been called about 200 times {@code thresholdFactor}. The program has one thread and
     * a simulated clock, and waits for each compilation, so the host's speed has no effect.
     */
    private Set<String> listCompiledMethods(int thresholdFactor, String... arguments)
            throws IOException, InterruptedException {
        Path logFile = directory.resolve("compilations-" + thresholdFactor + ".log");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-Xbatch",
                "-XX:TieredStopAtLevel=1",
                "-XX:CompileThresholdScaling=" + thresholdFactor,
                "-XX:-Inline",
                "-XX:+UseSerialGC",
                "-Xlog:jit+compilation=debug:file=" + logFile + ":none:filecount=0",
                "--class-path",
                System.getProperty("java.class.path"),
                SimulatedSurge.class.getName()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        try (Stream<String> lines = Files.lines(logFile)) {
            return lines.map(ORDER_PATH_METHOD::matcher)
                    .filter(Matcher::find)
                    .map(match -> match.group(1))
                    .collect(toSet());
        }
    }
}
