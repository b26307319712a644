package com.wakefield.wex.replication.follower;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.transport.Credentials;
import java.util.List;

/**
 * Whom a {@link JournalFollower} follows.
 *
 * @param name of the follower, for its log
 * @param service the port of the {@code replicas} to connect to
 * @param choiceIndex selects among equally good replicas, so that several followers spread over them
 * @param compressed whether the replicas compress the entries
 */
public record FollowerOptions(
        String name,
        int tradingDay,
        List<NodeConfig> replicas,
        Service service,
        Credentials credentials,
        int choiceIndex,
        boolean compressed) {
    /** What a follower authenticates as on a replication port, with the cluster secret. */
    public static final String USERNAME = "follower";

    /** Returns the options of a backup or standby of {@code replicas}, which are a partition or a FIX shard. */
    public static FollowerOptions forRemoteCopy(
            String name, ClusterConfig config, List<NodeConfig> replicas, int choiceIndex) {
        Credentials credentials = new Credentials(USERNAME, config.clusterSecret());
        return new FollowerOptions(
                name, config.tradingDay(), replicas, Service.REPLICATION, credentials, choiceIndex, true);
    }
}
