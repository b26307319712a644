package com.wakefield.wex.config;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.DisabledMembersFile;
import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.accounts.RemovedSessionsFile;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.market.EndedDaysFile;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of the files that every host of a cluster has in common, apart from the cluster secret. The
 * {@code data_root} line of the cluster file is left out, because each host may have its own.
 *
 * @param revision 0 in a new cluster. Each change has a higher one: its time in milliseconds, if clocks allow
 */
public record ConfigFiles(long revision, Map<String, String> textsByName) {
    public static final List<String> NAMES = List.of(
            SymbolsFile.NAME,
            CredentialsFile.NAME,
            MembersFile.NAME,
            DisabledMembersFile.NAME,
            RemovedSessionsFile.NAME,
            StartOfDayFile.NAME,
            RenamedSymbolsFile.NAME,
            EndedDaysFile.NAME,
            LostHistories.FILE_NAME,
            OperatorsFile.NAME,
            SiteFile.NAME,
            ClusterFile.NAME);
    static final String REVISION_FILE_NAME = "config.revision";

    private static final Pattern DATA_ROOT_LINE = Pattern.compile("(?m)^\\h*[\"']?data_root[\"']?\\h*=.*\\R");
    private static final Pattern DAY_COUNTER_LINE =
            Pattern.compile("(?m)^\\h*[\"']?day_counter[\"']?\\h*=\\h*(\\d{1,9})\\b");
    private static final Pattern RESTORE_TIME_LINE =
            Pattern.compile("(?m)^\\h*[\"']?restore_time_ms[\"']?\\h*=\\h*(\\d{1,15})\\b");
    private static final Pattern CLUSTER_ID_LINE =
            Pattern.compile("(?m)^\\h*[\"']?cluster_id[\"']?\\h*=\\h*[\"'](\\p{XDigit}{16})");
    private static final Set<String> SECRET_NAMES = Set.of(CredentialsFile.NAME, OperatorsFile.NAME);

    public ConfigFiles {
        // A new copy of each unchanged file would fill a node's old generation, whose collection pauses the node.
        textsByName = textsByName.entrySet().stream()
                .collect(toUnmodifiableMap(
                        Map.Entry::getKey, entry -> entry.getValue().intern()));
    }

    /** Returns the position of these files among the cluster's configurations. */
    public ConfigOrdinal toOrdinal() {
        return parseOrdinal(textsByName.getOrDefault(ClusterFile.NAME, ""), revision);
    }

    public ConfigFiles withClusterFileOf(ConfigFiles other) {
        Map<String, String> texts = new HashMap<>(textsByName);
        texts.put(ClusterFile.NAME, other.textsByName.getOrDefault(ClusterFile.NAME, ""));
        return new ConfigFiles(revision, texts);
    }

    public ConfigFiles withClusterFile(ClusterFile clusterFile) {
        String text = DATA_ROOT_LINE.matcher(clusterFile.formatText()).replaceFirst("");
        return withClusterFileOf(new ConfigFiles(revision, Map.of(ClusterFile.NAME, text)));
    }

    /** Returns these files without those that hold passwords. */
    public ConfigFiles withoutSecrets() {
        Map<String, String> texts = new HashMap<>(textsByName);
        texts.keySet().removeAll(SECRET_NAMES);
        return new ConfigFiles(revision, texts);
    }

    /** Returns the names of the files that differ in {@code other}. */
    public List<String> listDifferences(ConfigFiles other) {
        return NAMES.stream()
                .filter(name -> !Objects.equals(textsByName.get(name), other.textsByName.get(name)))
                .toList();
    }

    /** Leaves out the texts, which contain passwords. */
    @Override
    public String toString() {
        return "revision " + revision;
    }

    /** Returns the names of the files that differ in {@code directory}, or are unreadable there. */
    List<String> listEditedNames(Path directory) {
        return NAMES.stream()
                .filter(name -> textsByName.containsKey(name)
                        ? !textsByName
                                .get(name)
                                .equals(tryReadSharedText(directory.resolve(name))
                                        .orElse(null))
                        : Files.exists(directory.resolve(name)))
                .toList();
    }

    /** Like {@code read(directory).toOrdinal()}, but works on files that are half edited. */
    static ConfigOrdinal readOrdinal(Path directory) {
        return parseOrdinal(
                tryReadSharedText(directory.resolve(ClusterFile.NAME)).orElse(""), readRevision(directory));
    }

    /** Works on files that are half edited. */
    static Optional<String> readClusterId(Path directory) {
        return tryReadSharedText(directory.resolve(ClusterFile.NAME))
                .map(CLUSTER_ID_LINE::matcher)
                .filter(Matcher::find)
                .map(line -> line.group(1).toLowerCase(Locale.ROOT));
    }

    public static ConfigFiles read(Path directory) {
        return new ConfigFiles(
                readRevision(directory),
                NAMES.stream()
                        .filter(name -> Files.exists(directory.resolve(name)))
                        .collect(toMap(name -> name, name -> readSharedText(directory.resolve(name)))));
    }

    /** Replaces the files in {@code directory} one by one. Only {@link ConfigStore} may do so in a directory in use. */
    public void write(Path directory) {
        FileSystemDisk disk = new FileSystemDisk(directory);
        for (String name : NAMES) {
            String text = textsByName.get(name);
            if (text == null) {
                disk.delete(name);
            } else if (SECRET_NAMES.contains(name)) {
                TextFiles.writeSecret(directory.resolve(name), text);
            } else if (name.equals(ClusterFile.NAME)) {
                TextFiles.write(directory.resolve(name), readDataRootLine(directory.resolve(name)) + text);
            } else {
                TextFiles.write(directory.resolve(name), text);
            }
        }
        TextFiles.write(directory.resolve(REVISION_FILE_NAME), revision + "\n");
    }

    /** Makes {@code targetPath} a cluster directory with these files and the secret of {@code clusterPath}. */
    public void writeWithSecret(Path clusterPath, Path targetPath) {
        write(targetPath);
        TextFiles.writeSecret(
                targetPath.resolve(ClusterDirectory.SECRET_FILE_NAME),
                TextFiles.read(clusterPath.resolve(ClusterDirectory.SECRET_FILE_NAME)));
    }

    /** Parses the cluster file as if it were in {@code clusterPath}, where its relative paths start. */
    public ClusterFile parseClusterFile(Path clusterPath) {
        return ClusterFile.parse(clusterPath.resolve(ClusterFile.NAME), textsByName.getOrDefault(ClusterFile.NAME, ""));
    }

    private static ConfigOrdinal parseOrdinal(String clusterText, long revision) {
        Matcher line = DAY_COUNTER_LINE.matcher(clusterText);
        Matcher restoreLine = RESTORE_TIME_LINE.matcher(clusterText);
        return new ConfigOrdinal(
                restoreLine.find() ? Long.parseLong(restoreLine.group(1)) : 0,
                line.find() ? Integer.parseInt(line.group(1)) : ConfigOrdinal.NONE.dayCounter(),
                revision);
    }

    private static Optional<String> tryReadSharedText(Path file) {
        try {
            return Optional.of(readSharedText(file));
        } catch (InputException e) {
            return Optional.empty();
        }
    }

    private static String readSharedText(Path file) {
        String text = TextFiles.read(file);
        return file.endsWith(ClusterFile.NAME)
                ? DATA_ROOT_LINE.matcher(upgradeClusterText(file, text)).replaceFirst("")
                : text;
    }

    /** A copy of the directory that no node has upgraded must not look as if it had been edited. */
    static String upgradeClusterText(Path file, String text) {
        return ClusterFile.upgradeText(
                text, () -> ClusterDirectory.open(file.resolveSibling("")).readDay());
    }

    private static String readDataRootLine(Path file) {
        Matcher line = DATA_ROOT_LINE.matcher(Files.exists(file) ? TextFiles.read(file) : "");
        return line.find() ? line.group() : "";
    }

    static long readRevision(Path directory) {
        Path file = directory.resolve(REVISION_FILE_NAME);
        return Files.exists(file) ? TextFiles.readNumber(file) : 0;
    }
}
