package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.launcher.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** One run of the wex command, with its output in files of its working directory. */
public final class WexProcess {
    /** Several short-lived clusters share the machine, so a quick start matters more than latency. */
    public static final String JAVA_OPTIONS = "-Dwex.spin.us=0 -XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch";

    /** ./verify sets this to the options that map its archive of the installation's classes. */
    private static final String CLASS_SHARING_OPTIONS = System.getenv().getOrDefault("WEX_CLASS_SHARING_OPTS", "");

    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final String commandLine;
    private final Path outputFile;
    private final Path errorFile;
    private final Process process;

    /** Starts {@code wex commandLine}. The arguments are separated by spaces. */
    WexProcess(Path workingDirectory, String commandLine) {
        this(workingDirectory, commandLine, Map.of());
    }

    public WexProcess(Path workingDirectory, String commandLine, Map<String, String> environment) {
        this.commandLine = commandLine;
        try {
            outputFile = Files.createTempFile(workingDirectory, "wex", ".out");
            errorFile = Files.createTempFile(workingDirectory, "wex", ".err");
            ProcessBuilder builder = Launcher.createProcessBuilder(commandLine.split(" +"))
                    .directory(workingDirectory.toFile())
                    .redirectOutput(outputFile.toFile())
                    .redirectError(errorFile.toFile());
            builder.environment().put("WEX_JAVA_OPTS", JAVA_OPTIONS + " " + CLASS_SHARING_OPTIONS);
            builder.environment().putAll(environment);
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void waitUntil(String description, Callable<Boolean> condition) {
        waitForValue(description, condition, Boolean::booleanValue);
    }

    /** Returns the first value of {@code supplier} that meets {@code condition}. */
    public static <T> T waitForValue(String description, Callable<T> supplier, Predicate<T> condition) {
        return await(description).atMost(TIMEOUT).dontCatchUncaughtExceptions().until(supplier, condition);
    }

    public WexProcess expectSuccess() {
        assertThat(waitForExit()).as(this::toString).isZero();
        return this;
    }

    /** Returns the output of an inquiry that warns of missing refusals, or ClOrdIDs, and of nothing else. */
    public String expectPartialAnswer() {
        assertThat(waitForExit()).as(this::toString).isEqualTo(3);
        return readOutput();
    }

    public WexProcess expectFailure(String... expectedErrors) {
        assertThat(waitForExit()).as(this::toString).isNotZero();
        assertThat(readErrors()).contains(expectedErrors);
        return this;
    }

    /**
     * Returns the output of a command that ends with the verdicts of {@code wex check}. The feeds' one-second catch-up
     * and the bound on a cancel's wait need free cores, so they are left out. Every other promise must hold.
     */
    public String expectSafeHistory() {
        int exitStatus = waitForExit();
        String output = readOutput();
        List<String> violations =
                output.lines().filter(line -> line.startsWith("VIOLATED ")).toList();
        assertThat(output).as(this::toString).contains("Safety: clean");
        assertThat(violations)
                .as(this::toString)
                .allMatch(line -> line.matches("VIOLATED (FEED_CATCH_UP|CANCEL_WAIT) .*"));
        assertThat(exitStatus).as(this::toString).isEqualTo(violations.isEmpty() ? 0 : 1);
        return output;
    }

    /** Waits for {@code condition}, and fails if the process ends first. */
    public void waitWhileRunning(Callable<Boolean> condition) {
        waitUntil("progress of wex " + commandLine, () -> !process.isAlive() || condition.call());
        assertThat(process.isAlive()).as(this::toString).isTrue();
    }

    public int waitForExit() {
        waitUntil("exit of wex " + commandLine, () -> !process.isAlive());
        return process.exitValue();
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    public String readOutput() {
        return TextFiles.read(outputFile);
    }

    public String readErrors() {
        return TextFiles.read(errorFile);
    }

    @Override
    public String toString() {
        return "wex " + commandLine + "\n" + readErrors() + readOutput();
    }
}
