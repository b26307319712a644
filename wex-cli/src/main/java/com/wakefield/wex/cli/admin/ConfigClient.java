package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigOperations.Revision;
import com.wakefield.wex.admin.ConfigOperations.Vote;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDay;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.InputException;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The operator's side of the {@link ConfigOperations}. It keeps the local cluster directory current. */
final class ConfigClient {
    private static final Revision NO_REVISION = new Revision(-1);

    private final AdminClient client;
    private final ConfigStore store;
    private final Predicate<ClusterDay> acceptsDay;
    private final ConfigVersion startVersion;
    private ConfigVersion version;
    private boolean isCurrent;

    ConfigClient(AdminClient client, ConfigVersion version, Predicate<ClusterDay> acceptsDay) {
        this.acceptsDay = acceptsDay;
        this.startVersion = version;
        this.client = client;
        this.store = new ConfigStore(version.directory().path());
        this.version = version;
    }

    /** Returns the cluster's configuration. The first call asks the replicas for a newer one than the directory's. */
    ConfigVersion getVersion() {
        if (!isCurrent) {
            installNewestFiles(client.callNodesUntil(
                    getReplicas(), ConfigOperations.READ, new Revision(version.getRevision()), this::hasReadQuorum));
            isCurrent = true;
        }
        return version;
    }

    void useLocalFiles() {
        isCurrent = true;
    }

    /** Publishes the cluster's files as changed by {@code editor}. */
    Publication publishChange(Consumer<ClusterDirectory> editor) {
        return publishFiles((clusterFiles, revision) -> {
            requireNoLocalEdits(clusterFiles);
            return store.editFiles(clusterFiles, revision, editor);
        });
    }

    /** Publishes the local directory's files, which must be edits of the cluster's current revision. */
    Publication publishLocalFiles(UnaryOperator<Consumer<ClusterDirectory>> addChecks) {
        ConfigFiles localFiles = startVersion.files();
        ClusterDay localDay = startVersion.config().day();
        return publishFiles((clusterFiles, revision) -> {
            if (clusterFiles.revision() > localFiles.revision()) {
                throw new InputException(
                        version.directory().path(),
                        "was outdated and has been updated; repeat your edits, which are in config.previous");
            }
            return store.editFiles(clusterFiles, revision, addChecks.apply(draft -> {
                if (!draft.readDay().equals(localDay)) {
                    throw new IllegalArgumentException(
                            "only 'wex admin next-day' can change trading_day or day_counter, and cluster_id never changes");
                }
                localFiles.write(draft.path());
            }));
        });
    }

    /** Fails as {@link #publishChange} would on a local file that has been edited and not published. */
    void requireNoLocalEdits() {
        requireNoLocalEdits(installNewestFiles(
                client.callNodesUntil(getReplicas(), ConfigOperations.READ, NO_REVISION, this::hasReadQuorum)));
    }

    private void requireNoLocalEdits(ConfigFiles clusterFiles) {
        List<String> editedNames = version.files().listDifferences(clusterFiles);
        if (version.getRevision() == clusterFiles.revision() && !editedNames.isEmpty()) {
            throw new InputException(
                    version.directory().path().resolve(editedNames.get(0)),
                    "differs from what the nodes use; undo the edit, or run 'wex admin publish-config'");
        }
    }

    private Publication publishFiles(BiFunction<ConfigFiles, Long, ConfigFiles> change) {
        long revision = Math.max(getVersion().getRevision() + 1, System.currentTimeMillis());
        NodeReplies<Vote> reservations = reserveRevision(revision);
        if (getVoters(reservations).size() < reservations.replies().size()) {
            revision = reservations.replies().values().stream()
                            .mapToLong(Vote::highestRevision)
                            .max()
                            .orElseThrow()
                    + 1;
            reservations = reserveRevision(revision);
        }
        NodeReplies<ConfigFiles> reads = client.callNodes(getVoters(reservations), ConfigOperations.READ, NO_REVISION);
        // A minority may lack a complete change, which the new revision would then undo.
        if (!hasReadQuorum(reads.replies())) {
            throw new OperationException(
                    "nothing has changed, because no two replicas of a partition reserved a revision; repeat the command. "
                            + reservations.describeFailures());
        }
        ConfigFiles newFiles = change.apply(installNewestFiles(reads), revision);

        NodeReplies<Vote> stores = client.callNodes(version.config().nodes(), ConfigOperations.STORE, newFiles);
        List<Integer> missedPartitions = findPartitionsWithoutQuorum(
                getVoters(stores).stream().filter(reads.replies()::containsKey).collect(toSet()));
        version = store.installFiles(newFiles);
        return new Publication(missedPartitions, stores);
    }

    private NodeReplies<Vote> reserveRevision(long revision) {
        return client.callNodes(getReplicas(), ConfigOperations.RESERVE, new Revision(revision));
    }

    /** Returns the newest of the files. Hosts' files can differ in one revision after an edit; ours then come first. */
    private ConfigFiles installNewestFiles(NodeReplies<ConfigFiles> reads) {
        ConfigFiles newestFiles = reads.replies().values().stream()
                .max(comparingLong(ConfigFiles::revision).thenComparing(version.files()::equals))
                .orElseThrow(() -> new OperationException("no replica answered; " + reads.describeFailures()));
        boolean isNewer = newestFiles.revision() > version.getRevision();
        requireAcceptedDay(
                isNewer ? store.readDay(newestFiles) : version.config().day());
        if (isNewer) {
            version = store.installFiles(newestFiles);
        }
        return newestFiles;
    }

    private void requireAcceptedDay(ClusterDay day) {
        if (!acceptsDay.test(day)) {
            throw new IllegalStateException(
                    "nothing has changed, because the command is for another trading day than the cluster's, "
                            + day.tradingDay() + ". It is for --day, or else for the day of "
                            + version.directory().path()
                            + ", " + version.config().tradingDay() + ", which 'wex admin status' updates");
        }
    }

    private List<NodeConfig> getReplicas() {
        return version.config().getNodes(NodeKind.REPLICA);
    }

    private boolean hasReadQuorum(Map<NodeConfig, ConfigFiles> replies) {
        return findPartitionsWithoutQuorum(replies.keySet()).size()
                < version.config().getPartitionCount();
    }

    private List<Integer> findPartitionsWithoutQuorum(Set<NodeConfig> nodes) {
        ClusterConfig config = version.config();
        return IntStream.range(0, config.getPartitionCount())
                .filter(partition -> config.getReplicas(partition).stream()
                                .filter(nodes::contains)
                                .count()
                        < ConfigOperations.QUORUM)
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
