package com.wakefield.wex.admin;

import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import java.util.List;

/**
 * The operations that distribute the configuration. It is a Paxos register whose acceptors are the replicas. Nodes
 * apply only files that the acceptors have chosen, so each configuration in force derives from the one before it. A
 * change is complete once two replicas of every partition have accepted and stored it, so two replicas of any one
 * partition know every complete change.
 */
public final class ConfigOperations {
    /** The replicas of a partition that a read or a write needs. */
    public static final int QUORUM = 2;

    /** Returns the node's files, without the texts unless they are newer than the request. */
    public static final Operation<ConfigOrdinal, ConfigFiles> READ =
            new Operation<>("read-config", ConfigOrdinal.class, ConfigFiles.class);

    /** Like {@link #READ}. The reply passes the replica's credential lease on, to a node that reaches no quorum. */
    public static final Operation<ConfigOrdinal, LeasedFiles> POLL =
            new Operation<>("poll-config", ConfigOrdinal.class, LeasedFiles.class);

    /** Reserves a revision if it is the highest so far. That makes concurrent changes with lower ones fail. */
    public static final Operation<Revision, Vote> RESERVE =
            new Operation<>("reserve-config", Revision.class, Vote.class);

    /** Returns the files that the next change must derive from, as far as this replica knows. */
    public static final Operation<Empty, AcceptedFiles> READ_ACCEPTED =
            new Operation<>("read-accepted-config", Empty.class, AcceptedFiles.class);

    /** Saves files without applying them, if their revision holds the reservation. */
    public static final Operation<ConfigFiles, Vote> ACCEPT =
            new Operation<>("accept-config", ConfigFiles.class, Vote.class);

    /** Stores and applies files that the acceptors have chosen, unless the node has newer ones. */
    public static final Operation<ConfigFiles, Empty> STORE =
            new Operation<>("commit-config", ConfigFiles.class, Empty.class);

    /** Returns which of an outdated directory's files were never in force, and so are edits. */
    public static final Operation<ConfigFiles, FileNames> FIND_EDITS =
            new Operation<>("find-edits", ConfigFiles.class, FileNames.class);

    /**
     * The reply to {@link #POLL}.
     *
     * @param remainingLeaseNs 0 after the replica's lease has expired
     * @param awaitsOtherSite whether the replica has yet to ask the other site, which may have replaced this one
     */
    public record LeasedFiles(ConfigFiles files, long remainingLeaseNs, boolean awaitsOtherSite) {}

    /** The reply to {@link #FIND_EDITS}. */
    public record FileNames(List<String> names) {}

    /**
     * The reply to {@link #READ_ACCEPTED}. Unless {@code stored}, the files' change is in progress or was interrupted.
     */
    public record AcceptedFiles(ConfigFiles files, boolean stored) {}

    /** See {@link ConfigFiles#revision}. */
    public record Revision(long revision) {}

    /**
     * A node's answer to a step of a change.
     *
     * @param granted whether the change holds the node's reservation
     * @param highestRevision the highest that the node has reserved, accepted or stored
     */
    public record Vote(boolean granted, long highestRevision) {}

    private ConfigOperations() {}
}
