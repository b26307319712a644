package com.wakefield.wex.config;

import com.wakefield.wex.transport.Credentials;
import java.util.List;

/** One consistent reading of a cluster directory: the text of its files, and what they mean to a node. */
public record ConfigVersion(
        ConfigFiles files, ClusterDirectory directory, ClusterConfig config, List<Credentials> operators) {
    public long getRevision() {
        return files.revision();
    }
}
