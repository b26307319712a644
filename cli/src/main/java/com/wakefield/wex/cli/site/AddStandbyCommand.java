package com.wakefield.wex.cli.site;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.SiteFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code wex admin add-standby}. */
@Command(
        name = "add-standby",
        description =
                "Gives a running cluster a standby site, in place of any that it has, and writes that site's directory.")
public final class AddStandbyCommand extends AdminSubcommand {
    @Mixin
    private StandbyOptions standbyOptions;

    /** Runs this command on the cluster directory {@code path}. */
    public static void addStandby(Path path, StandbyOptions options) throws IOException, InterruptedException {
        AddStandbyCommand command = new AddStandbyCommand();
        new CommandLine(command).parseArgs("--dir", path.toString());
        command.standbyOptions = options;
        command.call();
    }

    @Override
    protected void runCommand(AdminClient client) {
        SiteFile site = standbyOptions.planSite(client.getDirectory());
        changeConfigUnconditionally(client, draft -> site.write(draft.path()));
        printProgress(
                "wrote " + standbyOptions.writeDirectory(client.getVersion()).path()
                        + "; start its nodes like those of any cluster");
    }
}
