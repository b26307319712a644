package com.wakefield.wex.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Programs that Maven cannot fetch. .ci/run installs all that tests use. */
public final class Programs {
    private Programs() {}

    /** Returns the executable called {@code name} on PATH, or skips the test if there is none. */
    public static Path findOrSkip(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseGet(() -> abort(name + " is not on PATH"));
    }

    /** Runs a command that must succeed, and returns its output. */
    public static String runCommand(ProcessBuilder builder) throws IOException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue())
                .as("%s%n%s", builder.command(), output)
                .isZero();
        return output;
    }
}
