package com.wakefield.wex.server;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.NodeCheck;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.replication.segment.ArchiveLocation;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.UncheckedIOException;
import java.util.List;

/** Why a running node could not start again with the files that its host has now. */
public record StartCheck(List<String> errors) {
    public static final Operation<Empty, StartCheck> QUERY =
            new Operation<>("check-start", Empty.class, StartCheck.class);

    /** Checks {@code node}, which has started on {@code startDirectory}. It blocks while the archive stalls. */
    static StartCheck checkNode(ClusterDirectory startDirectory, NodeConfig node) {
        try {
            ClusterDirectory directory = new ConfigStore(startDirectory.path())
                    .loadPublishedVersion()
                    .directory();
            if (node.kind().isReplicated()) {
                ArchiveLocation.requireMounted(new FileSystemDisk(directory.getDataDirectory(node)));
            }
            return new StartCheck(NodeCheck.checkClusterFile(directory.clusterFile(), startDirectory, node)
                    .listenErrors());
        } catch (InputException | UncheckedIOException e) {
            return new StartCheck(List.of(String.valueOf(e.getMessage())));
        }
    }
}
