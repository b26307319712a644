package com.wakefield.wex.cli.admin;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code wex admin}. */
@Command(
        name = "admin",
        description = "Operates a running cluster. Every command is safe to repeat.",
        subcommands = {
            CommandLine.HelpCommand.class,
        })
public final class AdminCommand {}
