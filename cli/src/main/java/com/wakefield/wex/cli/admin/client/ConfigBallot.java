package com.wakefield.wex.cli.admin.client;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigOperations.AcceptedFiles;
import com.wakefield.wex.admin.ConfigOperations.Revision;
import com.wakefield.wex.admin.ConfigOperations.Vote;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** One attempt to change the configuration: the {@link ConfigOperations} under one reserved revision. */
public final class ConfigBallot {
    private final NodeCaller client;
    private final ClusterConfig config;
    private final long revision;
    private final NodeReplies<Vote> reservations;
    private final NodeReplies<AcceptedFiles> reads;

    /** Reserves {@code revision} at {@code replicas}, and reads the files of those that grant it. */
    public ConfigBallot(NodeCaller client, ClusterConfig config, List<NodeConfig> replicas, long revision) {
        this.client = client;
        this.config = config;
        this.revision = revision;
        reservations = client.callNodes(replicas, ConfigOperations.RESERVE, new Revision(revision));
        // A minority may lack a complete change, which the new revision would then undo.
        if (findPartitionsWithQuorum(reservations.replies().keySet()).isEmpty()) {
            throw new OperationException(
                    "nothing has changed, because no two replicas of a partition reserved a revision; repeat the command. "
                            + reservations.describeFailures());
        }
        reads = client.callNodes(getVoters(reservations), ConfigOperations.READ_ACCEPTED, new Empty());
    }

    public static Set<Integer> findPartitionsWithQuorum(Collection<NodeConfig> nodes) {
        return nodes.stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .collect(groupingBy(NodeConfig::partition))
                .entrySet()
                .stream()
                .filter(partition -> partition.getValue().size() >= ConfigOperations.QUORUM)
                .map(Map.Entry::getKey)
                .collect(toSet());
    }

    /** Starts a ballot above all that this one has seen. It does not wait again for replicas that did not answer. */
    ConfigBallot startNextBallot(ClusterConfig currentConfig) {
        return new ConfigBallot(
                client,
                currentConfig,
                List.copyOf(reservations.replies().keySet()),
                Math.max(getHighestRevision() + 1, System.currentTimeMillis()));
    }

    /** Returns the highest revision that this ballot has seen. */
    public long getHighestRevision() {
        return reservations.replies().values().stream()
                .mapToLong(Vote::highestRevision)
                .reduce(revision, Math::max);
    }

    public long getRevision() {
        return revision;
    }

    /** Returns the files that a change must derive from, or nothing if this ballot has already lost. */
    public Optional<AcceptedFiles> findLatestFiles() {
        Collection<AcceptedFiles> replies = reads.replies().values();
        // Hosts that first started on different files can differ in one revision.
        return replies.stream()
                .distinct()
                .max(comparingLong((AcceptedFiles reply) -> reply.files().revision())
                        .thenComparing(AcceptedFiles::stored)
                        .thenComparingInt(reply -> Collections.frequency(replies, reply)))
                .filter(latest -> isWonWith(reads.replies().keySet()));
    }

    /** Returns the newest files that the voters have stored, or nothing if one that may have newer ones fails. */
    public Optional<ConfigFiles> readStoredFiles() {
        NodeReplies<ConfigFiles> result =
                client.callNodes(List.copyOf(reads.replies().keySet()), ConfigOperations.READ, ConfigOrdinal.NONE);
        return result.replies().values().stream()
                .max(comparing(ConfigFiles::toOrdinal))
                .filter(files -> result.failures().isEmpty());
    }

    /** Throws an {@link OperationException} unless this ballot conflicts with every other, whatever is cut off. */
    public void requireAllPartitions() {
        List<Integer> missedPartitions =
                listMissedPartitions(reservations.replies().keySet());
        if (!missedPartitions.isEmpty()) {
            throw new OperationException("fewer than two replicas of partitions " + missedPartitions
                    + " answered; repeat the command. " + reservations.describeFailures());
        }
    }

    /** Proposes the texts of {@code files}, and sends them to every node unless this ballot has lost. */
    public Optional<Publication> tryPublish(ConfigFiles files) {
        ConfigFiles proposal = new ConfigFiles(revision, files.textsByName());
        NodeReplies<Vote> votes =
                client.callNodes(List.copyOf(reads.replies().keySet()), ConfigOperations.ACCEPT, proposal);
        if (findPartitionsWithQuorum(votes.replies().keySet()).isEmpty()) {
            throw new OperationException("the change is incomplete; repeat the command. " + votes.describeFailures());
        }
        List<NodeConfig> acceptors = getVoters(votes);
        if (!isWonWith(acceptors)) {
            return Optional.empty();
        }
        NodeReplies<Empty> stores = client.callNodes(config.nodes(), ConfigOperations.STORE, proposal);
        Set<Integer> missedPartitions = new TreeSet<>(listMissedPartitions(acceptors));
        missedPartitions.addAll(listMissedPartitions(stores.replies().keySet()));
        return Optional.of(new Publication(proposal, List.copyOf(missedPartitions), stores));
    }

    /** Every partition that is reachable must agree. One that is down cannot block the revocation of a password. */
    private boolean isWonWith(Collection<NodeConfig> voters) {
        return findPartitionsWithQuorum(voters)
                .equals(findPartitionsWithQuorum(reservations.replies().keySet()));
    }

    private List<Integer> listMissedPartitions(Collection<NodeConfig> nodes) {
        Set<Integer> reachedPartitions = findPartitionsWithQuorum(nodes);
        return IntStream.range(0, config.getPartitionCount())
                .filter(partition -> !reachedPartitions.contains(partition))
                .boxed()
                .toList();
    }

    private static List<NodeConfig> getVoters(NodeReplies<Vote> votes) {
        return votes.replies().entrySet().stream()
                .filter(vote -> vote.getValue().granted())
                .map(Map.Entry::getKey)
                .toList();
    }
}
