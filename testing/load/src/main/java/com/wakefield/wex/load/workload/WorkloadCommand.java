package com.wakefield.wex.load.workload;

import picocli.CommandLine.Command;

/** {@code wex workload}. */
@Command(
        name = "workload",
        description = "Creates workloads for wex load from real order flow.",
        subcommands = {FromItchCommand.class, CompareCommand.class})
public final class WorkloadCommand {}
