package com.wakefield.wex.cli.journal;

import picocli.CommandLine.Command;

/** {@code wex journal}. */
@Command(
        name = "journal",
        description = "Reads a replica's data directory. The replica may be running.",
        subcommands = {DumpCommand.class, VerifyCommand.class})
public final class JournalCommand {}
