package com.wakefield.wex.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.ExitCode;

class UsageErrorTest {
    @Test
    void shouldPrintOnlyTheCauseOfAMissingOption() {
        assertThat(readUsageError("cluster", "start").lines())
                .containsExactly("wex: Missing required option: '--dir=D'", "See 'wex cluster start --help'.");
    }

    @Test
    void shouldSuggestACommandForAMisspelledOne() {
        assertThat(readUsageError("clustr")).contains("Did you mean: wex cluster");
    }

    @Test
    void shouldListTheSubcommandsIfNoneIsGiven() {
        assertThat(readUsageError("cluster")).contains("Missing required subcommand", "start", "plan");
    }

    private static String readUsageError(String... arguments) {
        StringWriter errors = new StringWriter();
        int exitCode = Wex.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);
        assertThat(exitCode).isEqualTo(ExitCode.USAGE);
        return errors.toString();
    }
}
