package com.wakefield.wex.cli.backup;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The cluster directory that a restore fills. The first change moves its cluster file away, and the last writes the new
 * one. In between no node can start, so a repeated restore may delete whatever data it finds.
 */
record RestoreTarget(Path path) {
    /** Holds the replaced files. A finished restore renames it. */
    private static final String WORK_DIRECTORY_NAME = "restore.tmp";

    private static final String RECORD_FILE_NAME = "restored.txt";
    private static final Pattern RECORD = Pattern.compile("backup (\\w+)\nrecovery (\\d{1,5})\n");

    /** Besides the configuration, these describe the lost history, or a later day. */
    private static final Pattern STATE_NAME = Pattern.compile(
            ClusterDirectory.START_RECORD_DIRECTORY_NAME + "|config\\.(published|revision|accepted-by-.*)");

    /** What an unused data directory may hold. */
    private static final List<String> IGNORED_DATA_NAMES = List.of(DataDirectory.LOCK_FILE_NAME, "lost+found");

    /** Returns the file {@code name} as it was before the restore began. */
    Path findOriginalFile(String name) {
        Path movedFile = getWorkPath().resolve(name);
        return isInterrupted() && Files.exists(movedFile) ? movedFile : path.resolve(name);
    }

    Optional<ClusterFile> readOriginalClusterFile() {
        return Optional.of(findOriginalFile(ClusterFile.NAME))
                .filter(Files::exists)
                .map(file -> ClusterFile.parse(path.resolve(ClusterFile.NAME), TextFiles.read(file)));
    }

    void requireSecrets() {
        for (String name : List.of(ClusterDirectory.SECRET_FILE_NAME, CredentialsFile.NAME, OperatorsFile.NAME)) {
            if (Files.notExists(findOriginalFile(name))) {
                throw new InputException(
                        path.resolve(name),
                        "no such file; a backup holds no secrets, so copy cluster.secret, credentials.csv and operators.csv to "
                                + path);
            }
        }
    }

    /** Returns a data directory of {@code cluster} that is in use, unless an interrupted restore has written it. */
    Optional<Path> findData(ClusterDirectory cluster) {
        return cluster.getNodes().stream()
                .filter(node -> node.kind().isReplicated() && !isInterrupted())
                .map(cluster::getDataDirectory)
                .filter(directory -> Files.isDirectory(directory)
                        && !IGNORED_DATA_NAMES.containsAll(new FileSystemDisk(directory).listEntries()))
                .findFirst();
    }

    /** Returns whether the last restore into this directory was of the backup {@code backupId}, and has finished. */
    boolean hasRestored(String backupId) {
        return ClusterDirectory.exists(path)
                && readRecord()
                        .filter(record -> record.group(1).equals(backupId))
                        .isPresent();
    }

    /** Returns the recovery number of the last restore into this directory, or 0. */
    int readRecoveryNumber() {
        return readRecord().map(record -> Integer.parseInt(record.group(2))).orElse(0);
    }

    /** Moves the configuration and the records of the lost history out of the way. */
    void beginRestore() throws IOException {
        FileSystemDisk disk = new FileSystemDisk(path);
        if (!isInterrupted()) {
            keepWorkDirectory();
        }
        Disk workDisk = disk.openSubdirectory(WORK_DIRECTORY_NAME);
        List<String> names = new ArrayList<>(List.of(ClusterFile.NAME));
        disk.listEntries().stream()
                .filter(STATE_NAME.asMatchPredicate().or(ConfigFiles.NAMES::contains))
                .forEach(names::add);
        for (String name : names) {
            if (disk.exists(name) && !workDisk.exists(name)) {
                Files.move(path.resolve(name), getWorkPath().resolve(name));
                workDisk.syncDirectory();
                disk.syncDirectory();
            }
        }
    }

    /** Writes {@code clusterFile}, which lets the nodes start. Returns the directory with the replaced files. */
    Path finishRestore(ClusterFile clusterFile, String backupId, int recoveryNumber) throws IOException {
        TextFiles.write(path.resolve(RECORD_FILE_NAME), "backup " + backupId + "\nrecovery " + recoveryNumber + "\n");
        clusterFile.write(path.resolve(ClusterFile.NAME));
        return keepWorkDirectory();
    }

    private boolean isInterrupted() {
        return !ClusterDirectory.exists(path) && Files.exists(getWorkPath());
    }

    private Optional<Matcher> readRecord() {
        return Optional.of(path.resolve(RECORD_FILE_NAME))
                .filter(Files::exists)
                .map(file -> RECORD.matcher(TextFiles.read(file)))
                .filter(Matcher::matches);
    }

    private Path keepWorkDirectory() throws IOException {
        Path keptPath = IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> path.resolve("before-restore-" + number))
                .filter(Files::notExists)
                .findFirst()
                .orElseThrow();
        if (Files.exists(getWorkPath())) {
            Files.move(getWorkPath(), keptPath);
            new FileSystemDisk(path).syncDirectory();
        }
        return keptPath;
    }

    private Path getWorkPath() {
        return path.resolve(WORK_DIRECTORY_NAME);
    }
}
