package com.wakefield.wex.replication.follower;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.transport.Credentials;
import java.util.List;

/**
 * Whom a {@link JournalFollower} follows.
 *
 * @param name of the follower, for its log
 * @param service the port of the {@code replicas} to connect to
 * @param choiceIndex selects among equally good replicas, so that several followers spread over them
 */
public record FollowerOptions(
        String name,
        int tradingDay,
        List<NodeConfig> replicas,
        Service service,
        Credentials credentials,
        int choiceIndex) {}
