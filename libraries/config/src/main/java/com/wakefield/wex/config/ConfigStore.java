package com.wakefield.wex.config;

import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configuration in a cluster directory, which the nodes and commands of a host share. They work from its published
 * copy, which no edit changes and no lock guards. Only updating the editable files takes a lock, and if its holder is
 * suspended, that update is left to a later call.
 */
public final class ConfigStore {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigStore.class);

    /** Where the first two releases committed new files before they replaced the editable ones. */
    private static final String PENDING_DIRECTORY_NAME = "config.pending";

    private static final String DRAFT_DIRECTORY_NAME = "config.draft";
    private static final String LOCK_FILE_NAME = "config.lock";

    /** Well below the handshake timeout of an admin port, whose thread waits for this long. */
    public static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

    private final Path path;
    private final Supplier<ClusterDirectory> opener;
    private final PublishedCopies copies;
    private final EditableFiles editableFiles;

    public ConfigStore(Path path) {
        this(path, () -> ClusterDirectory.open(path));
    }

    /** {@code opener} opens the directory {@code path} afresh, and may override parts of its cluster file. */
    public ConfigStore(Path path, Supplier<ClusterDirectory> opener) {
        ClusterDirectory.requireClusterFile(path);
        PastDays.requireCurrentDay(path);
        this.path = path;
        this.opener = opener;
        this.copies = new PublishedCopies(path);
        this.editableFiles = new EditableFiles(path, copies, opener);
    }

    /** Reads and validates the editable files, or throws an {@link InputException}. */
    public ConfigVersion loadVersion() {
        finishPendingInstallation();
        tryUpdateEditableFiles(LOCK_TIMEOUT);
        return readWhileUnchanged(() -> ConfigFiles.read(path), files -> ConfigVersion.read(opener.get(), path));
    }

    /**
     * Returns the configuration in force: the published files, or the editable ones until there is a published copy.
     * Its settings, TLS, addresses, passwords and operators, which no journal depends on, are those of the editable
     * files, so that editing them and restarting works.
     */
    public ConfigVersion loadPublishedVersion() {
        finishPendingInstallation();
        if (!hasPublishedCopy()) {
            ConfigVersion version = loadVersion();
            // An installation that began meanwhile may have replaced only some of the files.
            if (!hasPublishedCopy()) {
                return version;
            }
        }
        return copies.readNewest(this::readCopy);
    }

    public boolean hasPublishedCopy() {
        return editableFiles.hasPublishedCopy();
    }

    /** Like {@link #storeFiles}, and returns the configuration that is then in force. */
    public ConfigVersion installFiles(ConfigFiles files) {
        storeFiles(files);
        return loadPublishedVersion();
    }

    /**
     * Validates {@code files} and makes them the published copy, unless that is as new. They keep a fence that another
     * process of this host has stored.
     */
    public void storeFiles(ConfigFiles files) {
        if (!files.toOrdinal().follows(copies.findNewest())) {
            tryUpdateEditableFiles(LOCK_TIMEOUT);
            return;
        }
        // The lock only saves the other nodes of this host from writing the same copy.
        try (LockFile lock = tryLock(LOCK_TIMEOUT)) {
            if (files.toOrdinal().follows(copies.findNewest())) {
                ConfigFiles newFiles = files.textsByName().containsKey(SiteFile.NAME)
                                && !copies.listOrdinals().isEmpty()
                        ? SiteFile.preserveFence(copies.readNewest(ConfigFiles::read), files)
                        : files;
                copies.addCopy(
                        newFiles,
                        copyPath -> ConfigVersion.read(
                                new ClusterDirectory(path, newFiles.parseClusterFile(path)), copyPath));
            }
            if (lock != null) {
                tryUpdateUnderLock();
            }
        }
    }

    /** Returns whether the editable files follow the published copy, after waiting up to {@code lockTimeout}. */
    public boolean tryUpdateEditableFiles(Duration lockTimeout) {
        if (!editableFiles.needsUpdate()) {
            return true;
        }
        try (LockFile lock = tryLock(lockTimeout)) {
            return lock != null && tryUpdateUnderLock();
        }
    }

    /** Returns the editable files that are edits of {@code publishedFiles}. */
    public List<Path> listEditedFiles(ConfigFiles publishedFiles) {
        if (ConfigFiles.readRevision(path) != publishedFiles.revision()) {
            return List.of();
        }
        List<String> names = publishedFiles.listEditedNames(path);
        boolean isBeingReplaced = copies.findNewest().follows(publishedFiles.toOrdinal());
        return isBeingReplaced ? List.of() : names.stream().map(path::resolve).toList();
    }

    /** Returns the names of those of {@code files} whose text no change on this host has replaced. */
    public List<String> listNamesNotInHistory(ConfigFiles files) {
        return editableFiles.listNamesNotInHistory(files);
    }

    /** Keeps edits that the installation of {@code newRevision} will replace, and could not recognize by itself. */
    public void keepEdits(List<String> names, long newRevision) {
        editableFiles.keepEdits(names, newRevision);
    }

    /** Returns where the unpublished edits are kept that installations have replaced since the last call. */
    public List<Path> takeReplacedEdits() {
        return editableFiles.takeReplacedEdits();
    }

    /** Returns the logins for commands. An operator may have entered a secret that was rotated on another host. */
    public List<Credentials> readOperators(ConfigVersion publishedVersion) {
        return editableFiles.isOlderThan(publishedVersion.files().toOrdinal())
                ? publishedVersion.operators()
                : OperatorsFile.read(path.resolve(OperatorsFile.NAME));
    }

    /**
     * Returns {@code files} as changed by {@code editor}, which gets them as a temporary cluster directory.
     *
     * @throws IllegalArgumentException if running nodes cannot apply the change
     */
    public ConfigFiles editFiles(ConfigFiles files, long newRevision, Consumer<ClusterDirectory> editor) {
        return applyToDraft(files, draft -> {
            ClusterConfig oldConfig = draft.loadConfig();
            editor.accept(draft);
            ConfigVersion edited = ConfigVersion.read(ClusterDirectory.open(draft.path()), draft.path());
            ConfigTransitions.requireValid(oldConfig, edited.config());
            return new ConfigFiles(newRevision, edited.files().textsByName());
        });
    }

    public ClusterConfig parseFiles(ConfigFiles files) {
        return applyToDraft(files, ClusterDirectory::loadConfig);
    }

    /**
     * Rewrites a cluster file of version 1, after which neither a new secret nor an edited date changes its identity.
     */
    public void upgradeClusterFile() {
        Path file = path.resolve(ClusterFile.NAME);
        String text = TextFiles.read(file);
        if (!ConfigFiles.upgradeClusterText(file, text).equals(text)) {
            runUpgradeStep(() -> TextFiles.write(file, ConfigFiles.upgradeClusterText(file, TextFiles.read(file))));
        }
    }

    /**
     * Repeats {@code reader}, also after an {@link InputException}, until {@code state} is the same before and after.
     */
    static <S, T> T readWhileUnchanged(Supplier<S> state, Function<S, T> reader) {
        while (true) {
            S oldState = state.get();
            try {
                T result = reader.apply(oldState);
                if (state.get().equals(oldState)) {
                    return result;
                }
            } catch (InputException e) {
                if (state.get().equals(oldState)) {
                    throw e;
                }
            }
        }
    }

    private ConfigVersion readCopy(Path copyPath) {
        ConfigFiles files = ConfigFiles.read(copyPath);
        boolean isOutdated = editableFiles.isOlderThan(files.toOrdinal());
        ClusterDirectory local = opener.get();
        ClusterFile published = files.parseClusterFile(path);
        ClusterDirectory directory = !isOutdated && canReplace(local, published)
                ? local
                : new ClusterDirectory(
                        path, published.withDataRoot(local.clusterFile().dataRoot()));
        if (!isOutdated && !files.listEditedNames(path).isEmpty()) {
            try {
                return ConfigVersion.read(directory, copyPath, path);
            } catch (InputException e) {
                LOG.warn("using the published passwords: {}", e.getMessage());
            }
        }
        return ConfigVersion.read(directory, copyPath);
    }

    private boolean canReplace(ClusterDirectory local, ClusterFile published) {
        if (local.readDay().equals(published.day())
                && ConfigTransitions.keepsReplicaSets(published.nodes(), local.getNodes())) {
            return true;
        }
        // The commands of a clone must not reach the original's nodes.
        if (published.nodes().stream()
                .filter(node -> node.kind() == NodeKind.REPLICA)
                .noneMatch(local.getNodes()::contains)) {
            throw editableFiles.createForeignCopyError();
        }
        return false;
    }

    /** The published copy is in force without this update, so a failure must not stop a node or a halt. */
    private boolean tryUpdateUnderLock() {
        try {
            if (editableFiles.needsUpdate()) {
                editableFiles.updateFiles();
            }
            return true;
        } catch (InputException | UncheckedIOException e) {
            LOG.warn("cannot update the editable files of {}: {}", path, e.getMessage());
            return false;
        }
    }

    private <T> T applyToDraft(ConfigFiles files, Function<ClusterDirectory, T> function) {
        Path draftPath = createDraftDirectory();
        try {
            files.writeWithSecret(path, draftPath);
            return function.apply(ClusterDirectory.open(draftPath));
        } finally {
            IoUtil.delete(draftPath.toFile(), true);
        }
    }

    /** Concurrent commands get different directories. */
    private Path createDraftDirectory() {
        for (int index = 0; ; index++) {
            Path draftPath = path.resolve(DRAFT_DIRECTORY_NAME + (index == 0 ? "" : "." + index));
            try {
                return Files.createDirectory(draftPath);
            } catch (FileAlreadyExistsException e) {
                LOG.debug("{} is in use", draftPath);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot create " + draftPath + ": " + e, e);
            }
        }
    }

    private void finishPendingInstallation() {
        Path pendingPath = path.resolve(PENDING_DIRECTORY_NAME);
        if (Files.notExists(pendingPath)) {
            return;
        }
        runUpgradeStep(() -> {
            if (Files.exists(pendingPath)) {
                ConfigFiles.read(pendingPath).write(path);
                // Deleting is not atomic, and a partly deleted directory must not be installed.
                Path draftPath = createDraftDirectory();
                FileSystemDisk disk = new FileSystemDisk(path);
                disk.rename(PENDING_DIRECTORY_NAME, draftPath.getFileName().toString());
                disk.syncDirectory();
                IoUtil.delete(draftPath.toFile(), true);
            }
        });
    }

    private void runUpgradeStep(Runnable step) {
        try (LockFile lock = tryLock(Duration.ofMinutes(1))) {
            if (lock == null) {
                throw new InputException(path.resolve(LOCK_FILE_NAME), "another process has held this lock for 60 s");
            }
            step.run();
        }
    }

    private @Nullable LockFile tryLock(Duration timeout) {
        return LockFile.tryAcquire(path.resolve(LOCK_FILE_NAME), timeout).orElse(null);
    }
}
