package com.wakefield.wex.config;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.IoUtil;

/**
 * Reads and replaces the files of a cluster directory as a unit. The nodes and commands of a host share the directory,
 * so all of that happens under a file lock. New files are first committed to a subdirectory, from which the next reader
 * finishes a replacement that a crash has interrupted.
 */
public final class ConfigStore {
    private static final String PENDING_DIRECTORY_NAME = "config.pending";
    private static final String DRAFT_DIRECTORY_NAME = "config.draft";
    private static final String PREVIOUS_DIRECTORY_NAME = "config.previous";
    private static final String HISTORY_DIRECTORY_NAME = "config.history";
    private static final String LOCK_FILE_NAME = "config.lock";

    private final Path path;
    private final Supplier<ClusterDirectory> opener;

    public ConfigStore(Path path) {
        this(path, () -> ClusterDirectory.open(path));
    }

    /** {@code opener} opens the directory {@code path} afresh, and may override parts of its cluster file. */
    public ConfigStore(Path path, Supplier<ClusterDirectory> opener) {
        ClusterDirectory.requireClusterFile(path);
        PastDays.requireCurrentDay(path);
        this.path = path;
        this.opener = opener;
    }

    /** Reads and validates every file, or throws an {@link InputException}. */
    public ConfigVersion loadVersion() {
        // Parsing under the lock would make a host's nodes take turns. So parse, and repeat if the files have changed.
        while (true) {
            ConfigFiles files = readFiles();
            try {
                ConfigVersion version = readVersion(opener.get());
                if (readFiles().equals(files)) {
                    return version;
                }
            } catch (InputException e) {
                if (readFiles().equals(files)) {
                    throw e;
                }
            }
        }
    }

    /**
     * Validates and stores {@code files} unless the directory has their revision or a higher one. Returns its content.
     */
    public ConfigVersion installFiles(ConfigFiles files) {
        runLocked(() -> {
            ConfigFiles oldFiles = ConfigFiles.read(path);
            if (files.revision() > oldFiles.revision()) {
                ConfigVersion draft = readVersion(writeDraft(files));
                keepReplacedFiles(oldFiles, files);
                keepOldFiles(oldFiles, draft.config().day());
                renameSubdirectory(DRAFT_DIRECTORY_NAME, PENDING_DIRECTORY_NAME);
                finishInstallation();
            }
        });
        return loadVersion();
    }

    /**
     * Returns {@code files} as changed by {@code editor}, which gets them as a temporary cluster directory.
     *
     * @throws IllegalArgumentException if running nodes cannot apply the change
     */
    public ConfigFiles editFiles(ConfigFiles files, long newRevision, Consumer<ClusterDirectory> editor) {
        return callLocked(() -> {
            ClusterDirectory draft = writeDraft(files);
            ClusterConfig oldConfig = draft.loadConfig();
            editor.accept(draft);
            ConfigVersion edited = readVersion(ClusterDirectory.open(draft.path()));
            ConfigTransitions.requireValid(oldConfig, edited.config());
            return new ConfigFiles(newRevision, edited.files().textsByName());
        });
    }

    /**
     * Rewrites a cluster file of version 1, after which neither a new secret nor an edited date changes its identity.
     */
    public void upgradeClusterFile() {
        runLocked(() -> {
            Path file = path.resolve(ClusterFile.NAME);
            String text = TextFiles.read(file);
            String upgradedText = ConfigFiles.upgradeClusterText(file, text);
            if (!upgradedText.equals(text)) {
                TextFiles.write(file, upgradedText);
                new FileSystemDisk(path).syncDirectory();
            }
        });
    }

    /** Marks the files as outdated, whatever their revision, so that those of any replica replace them. */
    public void resetRevision() {
        runLocked(() -> TextFiles.write(path.resolve(ConfigFiles.REVISION_FILE_NAME), "0\n"));
    }

    /** Returns the day of {@code files}, without installing them. */
    public ClusterDay readDay(ConfigFiles files) {
        return callLocked(() -> writeDraft(files).readDay());
    }

    private ConfigFiles readFiles() {
        return callLocked(() -> ConfigFiles.read(path));
    }

    private static ConfigVersion readVersion(ClusterDirectory directory) {
        List<Credentials> operators = OperatorsFile.read(directory.path().resolve(OperatorsFile.NAME));
        return new ConfigVersion(ConfigFiles.read(directory.path()), directory, directory.loadNodeConfig(), operators);
    }

    private ClusterDirectory writeDraft(ConfigFiles files) {
        Path draftPath = path.resolve(DRAFT_DIRECTORY_NAME);
        writeClusterDirectory(files, draftPath);
        return ClusterDirectory.open(draftPath);
    }

    private void writeClusterDirectory(ConfigFiles files, Path targetPath) {
        files.write(targetPath);
        TextFiles.writeSecret(
                targetPath.resolve(ClusterDirectory.SECRET_FILE_NAME),
                TextFiles.read(path.resolve(ClusterDirectory.SECRET_FILE_NAME)));
    }

    /** A command's rewrite drops comments and extra columns, of which these files may be the only copy. */
    private void keepReplacedFiles(ConfigFiles oldFiles, ConfigFiles newFiles) {
        Map<String, String> replacedTexts = new HashMap<>(oldFiles.textsByName());
        replacedTexts.keySet().retainAll(oldFiles.listDifferences(newFiles));
        if (!replacedTexts.isEmpty()) {
            Path historyPath = path.resolve(HISTORY_DIRECTORY_NAME);
            new ConfigFiles(oldFiles.revision(), replacedTexts)
                    .write(historyPath.resolve("before-" + newFiles.revision()));
            new FileSystemDisk(historyPath).syncDirectory();
        }
    }

    /** Keeps any unpublished edits. A day's last files become a cluster directory over that day's data. */
    private void keepOldFiles(ConfigFiles oldFiles, ClusterDay newDay) {
        oldFiles.write(path.resolve(PREVIOUS_DIRECTORY_NAME));
        ClusterDirectory directory = opener.get();
        int tradingDay = directory.clusterFile().tradingDay();
        Path dayPath = directory.getPastDayDirectory(tradingDay);
        if (directory.readDay().precedes(newDay) && !hasLaterRevision(dayPath, oldFiles)) {
            Path dataRoot = directory.getPastDayDataRoot(tradingDay);
            PastDays.writeMarker(dayPath);
            writeClusterDirectory(oldFiles, dayPath);
            directory
                    .clusterFile()
                    .withDataRoot(dataRoot.startsWith(directory.path()) ? dayPath.relativize(dataRoot) : dataRoot)
                    .write(dayPath.resolve(ClusterFile.NAME));
        }
    }

    /** Files that were restored from a backup must not replace those that the day ended on. */
    private static boolean hasLaterRevision(Path dayPath, ConfigFiles files) {
        return ClusterDirectory.exists(dayPath) && ConfigFiles.readRevision(dayPath) > files.revision();
    }

    private void finishInstallation() {
        Path pendingPath = path.resolve(PENDING_DIRECTORY_NAME);
        if (Files.exists(pendingPath)) {
            ConfigFiles.read(pendingPath).write(path);
            // Deleting is not atomic, and a partly deleted directory must not be installed.
            renameSubdirectory(PENDING_DIRECTORY_NAME, DRAFT_DIRECTORY_NAME);
        }
    }

    private void renameSubdirectory(String sourceName, String targetName) {
        FileSystemDisk disk = new FileSystemDisk(path);
        disk.rename(sourceName, targetName);
        disk.syncDirectory();
    }

    private void runLocked(Runnable action) {
        callLocked(() -> {
            action.run();
            return true;
        });
    }

    private <T> T callLocked(Supplier<T> action) {
        Path file = path.resolve(LOCK_FILE_NAME);
        // A file lock excludes only other processes.
        synchronized (ConfigStore.class) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                try {
                    finishInstallation();
                    return action.get();
                } finally {
                    IoUtil.delete(path.resolve(DRAFT_DIRECTORY_NAME).toFile(), true);
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot lock " + file + ": " + e, e);
            }
        }
    }
}
