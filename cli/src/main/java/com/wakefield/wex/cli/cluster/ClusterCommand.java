package com.wakefield.wex.cli.cluster;

import picocli.CommandLine.Command;

/** {@code wex cluster}. */
@Command(
        name = "cluster",
        description = "Creates, starts, inspects and stops a cluster.",
        subcommands = {StartCommand.class, StatusCommand.class, StopCommand.class, PlanCommand.class})
public final class ClusterCommand {}
