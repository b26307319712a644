package com.wakefield.wex.cli.backup;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.LockFile;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A backup's files: a directory for each replica set, one for the configuration, the {@link BackupInfo}, and a manifest
 * in the format of {@code sha256sum}. The manifest is written last, so a backup without one is incomplete.
 */
record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.sha256";
    private static final String CONFIG_DIRECTORY_NAME = "config";

    /** Locked by the command that writes the backup. It tells an interrupted backup from a user's files. */
    private static final String INCOMPLETE_MARKER_NAME = "incomplete";

    private static final Pattern DIRECTORY_NAME =
            Pattern.compile(CONFIG_DIRECTORY_NAME + "|(partition|fix-shard)-\\d+");
    private static final Pattern MANIFEST_LINE = Pattern.compile("([0-9a-f]{64})  (\\S+)");

    Path getConfigPath() {
        return path.resolve(CONFIG_DIRECTORY_NAME);
    }

    /** Creates the directory, or empties an interrupted backup. The caller holds the lock while it writes. */
    LockFile beginWriting() throws IOException {
        FileSystemDisk.createSyncedDirectory(path);
        FileSystemDisk disk = new FileSystemDisk(path);
        if (disk.exists(MANIFEST_NAME)) {
            throw new InputException(path, "this is already a backup; choose another --output");
        }
        if (!disk.exists(INCOMPLETE_MARKER_NAME) && !List.of("lost+found").containsAll(disk.listEntries())) {
            throw new InputException(path, "--output must be a new or empty directory");
        }
        LockFile lock = LockFile.tryAcquire(path.resolve(INCOMPLETE_MARKER_NAME), Duration.ZERO)
                .orElseThrow(() -> new InputException(path, "another command is writing this backup"));
        listDirectories().forEach(disk::deleteTree);
        disk.syncDirectory();
        return lock;
    }

    void finishWriting(BackupInfo info) throws IOException {
        info.write(path.resolve(BackupInfo.NAME));
        TextFiles.write(
                path.resolve(MANIFEST_NAME),
                listFilePaths().stream()
                        .map(filePath -> computeDigest(filePath) + "  " + filePath + "\n")
                        .collect(joining()));
        Files.delete(path.resolve(INCOMPLETE_MARKER_NAME));
    }

    /** Reads every file, and throws an {@link InputException} that names one which differs from the manifest. */
    BackupInfo verifyFiles() throws IOException {
        Map<String, String> digestsByPath = readManifest();
        List<String> filePaths = listFilePaths();
        for (String filePath : digestsByPath.keySet()) {
            if (!filePaths.contains(filePath) || Files.notExists(path.resolve(filePath))) {
                throw createDamageError(filePath, "this file is missing");
            }
        }
        filePaths.parallelStream()
                .filter(filePath -> !computeDigest(filePath).equals(digestsByPath.get(filePath)))
                .findFirst()
                .ifPresent(filePath -> {
                    throw createDamageError(
                            filePath,
                            digestsByPath.containsKey(filePath)
                                    ? "this file's SHA-256 differs from " + MANIFEST_NAME
                                    : "this file is not in " + MANIFEST_NAME);
                });
        return BackupInfo.read(path.resolve(BackupInfo.NAME));
    }

    /** Returns what tells this backup from any other. */
    String computeId() {
        return computeDigest(MANIFEST_NAME);
    }

    /** Returns the files of a replica set or of the configuration, without those that file managers add. */
    private List<Path> listFiles(String directoryName) {
        Path directory = path.resolve(directoryName);
        return new FileSystemDisk(directory)
                .listFiles().stream()
                        .filter(name -> !name.startsWith("."))
                        .map(directory::resolve)
                        .toList();
    }

    private Map<String, String> readManifest() {
        Path file = path.resolve(MANIFEST_NAME);
        if (Files.notExists(file)) {
            throw new InputException(
                    file, "no such file; " + path + " is not a backup, or 'wex admin backup' did not finish it");
        }
        Map<String, String> digestsByPath = new LinkedHashMap<>();
        for (String line : TextFiles.read(file).lines().toList()) {
            Matcher fields = MANIFEST_LINE.matcher(line);
            if (!fields.matches()) {
                throw createDamageError(
                        MANIFEST_NAME, "line " + (digestsByPath.size() + 1) + " is not a SHA-256 and a path");
            }
            digestsByPath.put(fields.group(2), fields.group(1));
        }
        return digestsByPath;
    }

    private InputException createDamageError(String filePath, String cause) {
        return new InputException(path.resolve(filePath), "the backup is damaged: " + cause);
    }

    private List<String> listDirectories() {
        return new FileSystemDisk(path)
                .listEntries().stream()
                        .filter(DIRECTORY_NAME.asMatchPredicate())
                        .toList();
    }

    private List<String> listFilePaths() {
        return Stream.concat(
                        Stream.of(BackupInfo.NAME),
                        listDirectories().stream()
                                .flatMap(name -> listFiles(name).stream().map(file -> name + "/" + file.getFileName())))
                .toList();
    }

    private String computeDigest(String filePath) {
        try (InputStream input = Files.newInputStream(path.resolve(filePath))) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
            return HexFormat.of().formatHex(digest.digest());
        } catch (IOException e) {
            throw new InputException(path.resolve(filePath), "cannot read this file: " + e);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK does not provide SHA-256", e);
        }
    }
}
