package com.wakefield.wex.cli;

import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code wex} command. */
@Command(
        name = "wex",
        description = "The trading core of the Wakefield Equities Exchange.",
        version = "wex 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            CommandLine.HelpCommand.class,
        })
public final class Wex {
    private Wex() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns the parser of all commands. */
    public static CommandLine createCommandLine() {
        return new CommandLine(new Wex())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Wex::reportFailure);
    }

    private static int reportFailure(Exception exception, CommandLine commandLine, ParseResult parseResult) {
        commandLine.getErr().println("wex: " + Objects.toString(exception.getMessage(), exception.toString()));
        return 1;
    }
}
