package com.wakefield.wex.cli.maintenance;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.server.ArchiveRoot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** {@code wex admin init-archive}. */
@Command(
        name = "init-archive",
        description = {
            "Lets replicas move segments to this host's archive_root. Mount the volume first: a later mount would hide them.",
            "Run it once for each volume. No node needs to be running."
        })
public final class InitArchiveCommand extends AdminSubcommand {
    @Override
    protected boolean acceptsPassiveSite() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) throws IOException {
        ClusterDirectory directory = openLocalDirectory();
        Path root = directory
                .path()
                .resolve(directory
                        .clusterFile()
                        .archiveRoot()
                        .orElseThrow(() -> new IllegalStateException(ClusterFile.NAME + " has no archive_root")));
        if (!Files.isDirectory(root)) {
            throw new IllegalStateException(
                    "archive_root " + root + " is not a directory; create it, and mount its volume");
        }
        ArchiveRoot.initializeRoot(root);
        printProgress("initialized " + root + " on the file system " + Files.getFileStore(root));
    }
}
