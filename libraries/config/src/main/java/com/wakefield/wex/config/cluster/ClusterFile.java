package com.wakefield.wex.config.cluster;

import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.tomlj.Toml;

/**
 * The content of cluster.toml.
 *
 * @param lastTradedDay the latest earlier day that had orders, as YYYYMMDD, or 0 if none is known
 * @param dataRoot the parent of the nodes' data directories; a relative path starts at the cluster directory
 * @param archiveRoot the parent of the directories that replicas move compressed segments to, resolved likewise
 * @param restoreTimeMs when the cluster was last restored from a backup, or 0
 */
public record ClusterFile(
        ClusterDay day,
        int lastTradedDay,
        Path dataRoot,
        Optional<Path> archiveRoot,
        ClusterSettings settings,
        List<NodeConfig> nodes,
        TlsSettings tls,
        long restoreTimeMs) {
    public static final String NAME = "cluster.toml";
    public static final Path DEFAULT_DATA_ROOT = Path.of("data");

    private static final long MAX_RESTORE_TIME_MS = 999_999_999_999_999L;
    private static final int VERSION = 2;
    private static final int VERSION_WITHOUT_IDENTITY = 1;
    private static final Pattern VERSION_1_LINE = Pattern.compile("(?m)^\\h*[\"']?version[\"']?\\h*=\\h*1\\b.*\\R");

    public ClusterFile {
        nodes = List.copyOf(nodes);
    }

    /** Describes a cluster without an ID, an archive or TLS. */
    public ClusterFile(int tradingDay, Path dataRoot, ClusterSettings settings, List<NodeConfig> nodes) {
        this(
                ClusterDay.fromDate(ClusterDay.NO_CLUSTER_ID, tradingDay),
                0,
                dataRoot,
                Optional.empty(),
                settings,
                nodes,
                TlsSettings.NONE,
                0);
    }

    /** Reads and validates {@code file}, or throws an {@code InputException}. */
    public static ClusterFile read(Path file) {
        return parse(file, TextFiles.read(file));
    }

    /** Like {@link #read}, as if {@code file} contained {@code text}. */
    public static ClusterFile parse(Path file, String text) {
        TomlSection root = TomlSection.parse(file, text);
        int version = root.getInt("version", 1, Integer.MAX_VALUE);
        if (version > VERSION) {
            throw root.createError("version", "version " + version + " is not supported; expected " + VERSION);
        }
        ClusterFile clusterFile = new ClusterFile(
                readDay(root, version),
                root.hasKey("last_traded_day") ? readDate(root, "last_traded_day") : 0,
                readPath(root, "data_root").orElse(DEFAULT_DATA_ROOT),
                readPath(root, "archive_root"),
                root.hasKey("settings") ? SettingsTable.read(root.getTable("settings")) : ClusterSettings.DEFAULTS,
                NodeTables.read(root),
                root.hasKey("tls") ? TlsSettings.read(root.getTable("tls")) : TlsSettings.NONE,
                root.hasKey("restore_time_ms") ? root.getLong("restore_time_ms", 1, MAX_RESTORE_TIME_MS) : 0);
        root.rejectUnknownKeys();
        return clusterFile;
    }

    public void write(Path file) {
        TextFiles.write(file, formatText());
    }

    public String formatText() {
        StringBuilder text = new StringBuilder()
                .append(formatIdentity(day))
                .append(restoreTimeMs == 0 ? "" : "restore_time_ms = " + restoreTimeMs + "\n")
                .append("trading_day = " + tradingDay() + "\n")
                .append(lastTradedDay == 0 ? "" : "last_traded_day = " + lastTradedDay + "\n")
                .append(formatPath("data_root", dataRoot))
                .append(archiveRoot
                        .map(path -> formatPath("archive_root", path))
                        .orElse(""))
                .append("\n[settings]\n" + SettingsTable.format(settings))
                .append(tls.formatTables());
        nodes.forEach(node -> text.append('\n').append(NodeTables.format(node)));
        return text.toString();
    }

    /** Returns the date of {@link #day} as YYYYMMDD. */
    public int tradingDay() {
        return day.tradingDay();
    }

    public ClusterFile withDay(ClusterDay newDay) {
        return new ClusterFile(newDay, lastTradedDay, dataRoot, archiveRoot, settings, nodes, tls, restoreTimeMs);
    }

    public ClusterFile withLastTradedDay(int newLastTradedDay) {
        return new ClusterFile(day, newLastTradedDay, dataRoot, archiveRoot, settings, nodes, tls, restoreTimeMs);
    }

    public ClusterFile withDataRoot(Path newDataRoot) {
        return new ClusterFile(day, lastTradedDay, newDataRoot, archiveRoot, settings, nodes, tls, restoreTimeMs);
    }

    public ClusterFile withArchiveRoot(Optional<Path> newArchiveRoot) {
        return new ClusterFile(day, lastTradedDay, dataRoot, newArchiveRoot, settings, nodes, tls, restoreTimeMs);
    }

    public ClusterFile withNodes(List<NodeConfig> newNodes) {
        return new ClusterFile(day, lastTradedDay, dataRoot, archiveRoot, settings, newNodes, tls, restoreTimeMs);
    }

    public ClusterFile withRestoreTimeMs(long newRestoreTimeMs) {
        return new ClusterFile(day, lastTradedDay, dataRoot, archiveRoot, settings, nodes, tls, newRestoreTimeMs);
    }

    /** Returns the node called {@code name}, or throws an IllegalArgumentException. */
    public NodeConfig getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(NAME + " has no node named '" + name + "'"));
    }

    public List<NodeConfig> getHostNodes(String host) {
        return nodes.stream().filter(node -> node.host().equalsIgnoreCase(host)).toList();
    }

    private static Optional<Path> readPath(TomlSection root, String key) {
        return root.hasKey(key)
                ? Optional.of(root.convertValue(key, () -> Path.of(root.getString(key))))
                : Optional.empty();
    }

    static String formatPath(String key, Path path) {
        return key + " = \"" + Toml.tomlEscape(path.toString()) + "\"\n";
    }

    /** Returns {@code text} in the current version. Every host derives the same text, and comments are preserved. */
    public static String upgradeText(String text, Supplier<ClusterDay> day) {
        return VERSION_1_LINE.matcher(text).replaceFirst(line -> formatIdentity(day.get()));
    }

    private static String formatIdentity(ClusterDay day) {
        return day.clusterId() == ClusterDay.NO_CLUSTER_ID
                ? "version = " + VERSION_WITHOUT_IDENTITY + "\n"
                : "version = " + VERSION + "\ncluster_id = \"" + day.formatClusterId() + "\"\nday_counter = "
                        + day.dayCounter() + "\n";
    }

    private static ClusterDay readDay(TomlSection root, int version) {
        int tradingDay = readDate(root, "trading_day");
        if (version == VERSION_WITHOUT_IDENTITY) {
            return ClusterDay.fromDate(ClusterDay.NO_CLUSTER_ID, tradingDay);
        }
        String clusterId = root.getString("cluster_id");
        if (!clusterId.matches("(?!0{16})\\p{XDigit}{16}")) {
            throw root.createError(
                    "cluster_id", "cluster_id = '" + clusterId + "' must be 16 hexadecimal digits, not all 0");
        }
        return new ClusterDay(
                HexFormat.fromHexDigitsToLong(clusterId),
                root.getInt("day_counter", 0, Integer.MAX_VALUE - 1),
                tradingDay);
    }

    private static int readDate(TomlSection root, String key) {
        int date = root.getInt(key, 1970_01_01, 9999_12_31);
        try {
            ClusterDay.parseDate(date);
        } catch (DateTimeParseException e) {
            throw root.createError(key, key + " = " + date + " must be a date as YYYYMMDD");
        }
        return date;
    }
}
