package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.maintenance.AddNodeCommand;
import com.wakefield.wex.cli.maintenance.DrainCommand;
import com.wakefield.wex.cli.maintenance.HandoverCommand;
import com.wakefield.wex.cli.maintenance.RecoverPartitionCommand;
import com.wakefield.wex.cli.maintenance.ReplaceCommand;
import com.wakefield.wex.cli.maintenance.RestartCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code wex admin}. */
@Command(
        name = "admin",
        description = "Operates a running cluster. Every command is safe to repeat.",
        subcommands = {
            CommandLine.HelpCommand.class,
            HandoverCommand.class,
            DrainCommand.class,
            RestartCommand.class,
            AddNodeCommand.class,
            ReplaceCommand.class,
            RecoverPartitionCommand.class,
        })
public final class AdminCommand {}
