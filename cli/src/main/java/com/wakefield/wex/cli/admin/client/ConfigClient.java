package com.wakefield.wex.cli.admin.client;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.admin.ConfigOperations.AcceptedFiles;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.RemovedSessionsFile;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.InputException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The operator's side of the {@link ConfigOperations}. It keeps the local cluster directory current. */
final class ConfigClient {
    private static final int NO_NEXT_DAY = 0;
    private static final int MAX_ATTEMPT_COUNT = 12;
    private static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(50);
    private static final long MAX_BACKOFF_NS = SECONDS.toNanos(4);

    private final AdminClient client;
    private final ConfigStore store;
    private final Path path;
    private final Predicate<ClusterDay> acceptsDay;
    private ConfigVersion version;
    private boolean isCurrent;

    ConfigClient(AdminClient client, ConfigVersion version, Predicate<ClusterDay> acceptsDay) {
        this.acceptsDay = acceptsDay;
        this.client = client;
        this.path = version.directory().path();
        this.store = new ConfigStore(path);
        this.version = version;
    }

    /**
     * Returns the cluster's configuration. The first call asks the replicas for a newer one than the directory's, and
     * decides the day of the command, which only {@link #publishNextDay} changes.
     */
    ConfigVersion getVersion() {
        if (!isCurrent) {
            ConfigOrdinal known = store.hasPublishedCopy() ? version.files().toOrdinal() : ConfigOrdinal.NONE;
            NodeReplies<ConfigFiles> reads = readFromQuorum(ConfigOperations.READ, known);
            ConfigFiles newestFiles = reads.replies().values().stream()
                    .max(comparing(ConfigFiles::toOrdinal))
                    .orElseThrow(() -> new OperationException("no replica answered; " + reads.describeFailures()));
            boolean isNewer = newestFiles.toOrdinal().follows(version.files().toOrdinal());
            requireAcceptedDay(
                    isNewer ? parseDay(newestFiles) : version.config().day());
            if (isNewer && known.equals(ConfigOrdinal.NONE)) {
                keepEditsWithoutCopy(newestFiles);
            }
            if (newestFiles.toOrdinal().follows(known)) {
                version = store.installFiles(newestFiles);
            } else {
                store.tryUpdateEditableFiles(Duration.ZERO);
            }
            isCurrent = true;
        }
        return version;
    }

    ConfigVersion refreshVersion() {
        isCurrent = false;
        return getVersion();
    }

    void requireActiveSite(ConfigFiles files) {
        SiteFile.Role role = SiteFile.find(files).map(SiteFile::role).orElse(SiteFile.Role.ACTIVE);
        if (role != SiteFile.Role.ACTIVE) {
            throw new IllegalStateException(path + " is a " + EnumNames.format(role)
                    + " site; give the command at the active one, or run 'wex cluster promote'");
        }
    }

    void requireLocalDay() {
        ConfigOrdinal known = version.files().toOrdinal();
        ClusterDay localDay = version.config().day();
        client.callNodes(version.config().nodes(), ConfigOperations.READ, known)
                .replies()
                .forEach((node, files) -> {
                    if (files.toOrdinal().follows(known) && !parseDay(files).equals(localDay)) {
                        throw new IllegalStateException("nothing has changed, because " + node.name()
                                + " is on trading day " + parseDay(files).tradingDay() + " and " + path + " on "
                                + localDay.tradingDay() + "; copy the current files to this host");
                    }
                });
        requireAcceptedDay(localDay);
    }

    void useLocalFiles() {
        isCurrent = true;
    }

    ConfigStore getStore() {
        return store;
    }

    /** Publishes the cluster's files as changed by {@code editor}, which runs again after a concurrent change. */
    Publication publishChange(Consumer<ClusterDirectory> editor) {
        return publishNextDay(NO_NEXT_DAY, editor);
    }

    /** Like {@link #publishChange}, but if another command has chosen the files of {@code nextDay}, those count. */
    Publication publishNextDay(int nextDay, Consumer<ClusterDirectory> editor) {
        return publishFiles(nextDay, (clusterFiles, revision) -> {
            requireNoLocalEdits(clusterFiles);
            return store.editFiles(clusterFiles, revision, editor);
        });
    }

    /**
     * Publishes {@code edited}, which must be an edit of the cluster's current revision. If {@code correctsCsvFiles},
     * only {@code addChecks} validates the change of those.
     */
    Publication publishLocalFiles(
            ConfigVersion edited, boolean correctsCsvFiles, UnaryOperator<Consumer<ClusterDirectory>> addChecks) {
        ConfigFiles localFiles = edited.files();
        return publishFiles(NO_NEXT_DAY, (clusterFiles, revision) -> {
            List<Path> replacedEdits = store.takeReplacedEdits();
            if (!replacedEdits.isEmpty()
                    || (clusterFiles.revision() > localFiles.revision()
                            && !localFiles.listDifferences(clusterFiles).isEmpty())) {
                throw new InputException(
                        path,
                        "was outdated and has been updated; repeat your edits, which are in "
                                + (replacedEdits.isEmpty() ? "config.previous" : replacedEdits));
            }
            ConfigFiles oldFiles = correctsCsvFiles ? localFiles.withClusterFileOf(clusterFiles) : clusterFiles;
            return store.editFiles(oldFiles, revision, addChecks.apply(draft -> {
                if (!draft.readDay().equals(edited.config().day())) {
                    throw new IllegalArgumentException(
                            "only 'wex admin next-day' can change trading_day or day_counter, and cluster_id never changes");
                }
                localFiles.write(draft.path());
            }));
        });
    }

    /** Publishes any files that replicas have accepted and no node has got, so that they cannot appear later. */
    void finishInterruptedChange() {
        getVersion();
        if (!readFromQuorum(ConfigOperations.READ_ACCEPTED, new Empty()).replies().values().stream()
                .allMatch(AcceptedFiles::stored)) {
            publishFiles(NO_NEXT_DAY, (clusterFiles, revision) -> clusterFiles);
        }
    }

    /**
     * Reserves a revision, so that a {@link #publishNextDay} whose files no replica has accepted runs its editor again.
     * Returns the cluster file of the latest accepted files.
     */
    ClusterFile fenceNextDay() {
        try {
            return runBallots(ConfigBallot::findLatestFiles).files().parseClusterFile(path);
        } catch (OperationException e) {
            throw new OperationException(
                    "the change is in force, but too few replicas confirmed that 'wex admin next-day' keeps its audit record; repeat the command",
                    e);
        }
    }

    /** Fails as {@link #publishChange} would on a local file that has been edited and not published. */
    void requireNoLocalEdits() {
        requireNoLocalEdits(getVersion().files());
    }

    private void requireNoLocalEdits(ConfigFiles clusterFiles) {
        List<Path> editedFiles = store.listEditedFiles(clusterFiles);
        if (!editedFiles.isEmpty()) {
            throw new InputException(
                    editedFiles.get(0),
                    "differs from what the nodes use, which is in config.published; undo the edit, or run 'wex admin publish-config'");
        }
    }

    private Publication publishFiles(int nextDay, BiFunction<ConfigFiles, Long, ConfigFiles> change) {
        return runBallots(ballot -> tryPublish(ballot, nextDay, change));
    }

    /** Repeats {@code attempt} with a new ballot until it has a result. */
    private <T> T runBallots(Function<ConfigBallot, Optional<T>> attempt) {
        long revision = Math.max(getVersion().getRevision() + 1, System.currentTimeMillis());
        ConfigBallot ballot = new ConfigBallot(client, version.config(), getReplicas(), revision);
        for (int attemptCount = 1; ; attemptCount++) {
            Optional<T> result = attempt.apply(ballot);
            if (result.isPresent()) {
                return result.get();
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new OperationException("the change is incomplete, because another change ran at the same time in "
                        + MAX_ATTEMPT_COUNT + " attempts; repeat the command");
            }
            LockSupport.parkNanos(
                    ThreadLocalRandom.current().nextLong(Math.min(MAX_BACKOFF_NS, MIN_BACKOFF_NS << attemptCount)));
            ballot = ballot.startNextBallot(version.config());
        }
    }

    /** Returns nothing if {@code ballot} has lost, or was needed to finish an earlier change. */
    private Optional<Publication> tryPublish(
            ConfigBallot ballot, int nextDay, BiFunction<ConfigFiles, Long, ConfigFiles> change) {
        AcceptedFiles latest = ballot.findLatestFiles().orElse(null);
        if (latest == null) {
            return Optional.empty();
        }
        requireActiveSite(latest.files());
        ClusterDay latestDay = parseDay(latest.files());
        boolean isAnotherDay = !latestDay.equals(version.config().day());
        if (isAnotherDay && !latestDay.equals(version.config().day().createNextDay(nextDay))) {
            throw latest.stored()
                    ? createWrongDayError(latestDay)
                    : new IllegalStateException("nothing has changed, because 'wex admin next-day "
                            + latestDay.tradingDay() + "' has not finished; repeat that command first");
        }
        if (latest.stored()) {
            installFiles(latest.files());
            if (isAnotherDay) {
                return Optional.of(new Publication(latest.files(), List.of(), new NodeReplies<>(Map.of(), Map.of())));
            }
        }
        if (nextDay != NO_NEXT_DAY) {
            ballot.requireAllPartitions();
        }
        ConfigFiles files = latest.files();
        if (latest.stored()) {
            files = change.apply(files, ballot.getRevision());
        } else if (!isAnotherDay) {
            files = resolveProposal(files, ballot);
        }
        Optional<Publication> publication = ballot.tryPublish(files);
        publication
                .filter(result -> getReplicas().stream().anyMatch(result.nodes().replies()::containsKey))
                .ifPresent(result -> installFiles(result.files()));
        return publication.filter(result -> latest.stored() || isAnotherDay);
    }

    /**
     * Returns {@code proposal}, the files of an interrupted change, unless the matchers can adopt only those in force.
     * The market may have opened while the replicas that had accepted a delisting did not answer.
     */
    private ConfigFiles resolveProposal(ConfigFiles proposal, ConfigBallot ballot) {
        ConfigFiles storedFiles = ballot.readStoredFiles().orElse(proposal);
        boolean isRefused = parseDay(storedFiles).equals(parseDay(proposal))
                && !Collections.disjoint(
                        proposal.listDifferences(storedFiles), List.of(SymbolsFile.NAME, RemovedSessionsFile.NAME))
                && MatcherStatuses.readAvailable(client)
                        .refuseChange(store.parseFiles(storedFiles), store.parseFiles(proposal));
        return isRefused ? storedFiles : proposal;
    }

    /** Without a published copy, only the replicas know what the directory's outdated files once were. */
    private void keepEditsWithoutCopy(ConfigFiles newestFiles) {
        List<String> editedNames = new ArrayList<>(version.files().listDifferences(newestFiles));
        readFromQuorum(ConfigOperations.FIND_EDITS, version.files())
                .replies()
                .values()
                .forEach(reply -> editedNames.retainAll(reply.names()));
        store.keepEdits(editedNames, newestFiles.revision());
    }

    private void installFiles(ConfigFiles files) {
        if (files.toOrdinal().follows(version.files().toOrdinal())) {
            version = store.installFiles(files);
            client.adoptOwnSecret(version.operators());
        }
    }

    private void requireAcceptedDay(ClusterDay day) {
        if (!acceptsDay.test(day)) {
            throw createWrongDayError(day);
        }
    }

    private IllegalStateException createWrongDayError(ClusterDay clusterDay) {
        return new IllegalStateException(
                "nothing has changed, because the command is for another trading day than the cluster's, "
                        + clusterDay.tradingDay() + ". It is for --day, or else for the day of " + path
                        + ", " + version.config().tradingDay() + ", which 'wex admin status' updates");
    }

    private ClusterDay parseDay(ConfigFiles files) {
        return files.parseClusterFile(path).day();
    }

    private List<NodeConfig> getReplicas() {
        return version.config().getNodes(NodeKind.REPLICA);
    }

    private <Q extends Record, R extends Record> NodeReplies<R> readFromQuorum(Operation<Q, R> operation, Q request) {
        return client.callNodesUntil(
                getReplicas(),
                operation,
                request,
                replies ->
                        !ConfigBallot.findPartitionsWithQuorum(replies.keySet()).isEmpty());
    }
}
