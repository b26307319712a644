package com.wakefield.wex.admin;

import com.wakefield.wex.config.ConfigFiles;

/**
 * The operations that distribute the configuration. It is a Paxos register whose acceptors are the replicas. A change
 * is complete once two replicas of every partition have reserved and stored its revision, so two replicas of any one
 * partition know every complete change.
 */
public final class ConfigOperations {
    /** The replicas of a partition that a read or a write needs. */
    public static final int QUORUM = 2;

    /** Returns the node's files, without the texts unless they are newer than the request's revision. */
    public static final Operation<Revision, ConfigFiles> READ =
            new Operation<>("read-config", Revision.class, ConfigFiles.class);

    /** Reserves a revision if it is the highest so far. That makes concurrent changes with lower ones fail. */
    public static final Operation<Revision, Vote> RESERVE =
            new Operation<>("reserve-config", Revision.class, Vote.class);

    /** Stores and applies files, unless the node has newer ones. */
    public static final Operation<ConfigFiles, Vote> STORE =
            new Operation<>("store-config", ConfigFiles.class, Vote.class);

    /** See {@link ConfigFiles#revision}. */
    public record Revision(long revision) {}

    /**
     * A node's answer to a step of a change.
     *
     * @param granted whether the change holds the node's reservation
     * @param highestRevision the highest that the node has reserved or stored
     */
    public record Vote(boolean granted, long highestRevision) {}

    private ConfigOperations() {}
}
