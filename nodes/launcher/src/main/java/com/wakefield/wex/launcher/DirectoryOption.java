package com.wakefield.wex.launcher;

import com.wakefield.wex.config.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that work on a cluster. */
public final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster directory.")
    private Path path;

    public Path getPath() {
        return path;
    }

    public ClusterDirectory openDirectory() {
        return ClusterDirectory.open(path);
    }
}
