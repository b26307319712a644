package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.cli.backup.RestoreCommand;
import com.wakefield.wex.cli.site.PromoteCommand;
import picocli.CommandLine.Command;

/** {@code wex cluster}. */
@Command(
        name = "cluster",
        description = "Creates, starts, inspects and stops a cluster.",
        subcommands = {
            StartCommand.class,
            StatusCommand.class,
            StopCommand.class,
            PlanCommand.class,
            RestoreCommand.class,
            PromoteCommand.class
        })
public final class ClusterCommand {}
