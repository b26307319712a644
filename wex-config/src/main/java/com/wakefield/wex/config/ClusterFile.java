package com.wakefield.wex.config;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;

import java.nio.file.Path;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.tomlj.Toml;

/**
 * The content of cluster.toml.
 *
 * @param tradingDay YYYYMMDD
 * @param dataRoot the parent of the nodes' data directories; a relative path starts at the cluster directory
 * @param archiveRoot the parent of the directories that replicas move compressed segments to, resolved likewise
 */
public record ClusterFile(
        int tradingDay,
        Path dataRoot,
        Optional<Path> archiveRoot,
        ClusterSettings settings,
        List<NodeConfig> nodes,
        TlsSettings tls) {
    public static final String NAME = "cluster.toml";
    public static final Path DEFAULT_DATA_ROOT = Path.of("data");

    private static final int VERSION = 1;

    public ClusterFile {
        nodes = List.copyOf(nodes);
    }

    /** Describes a cluster without an archive and without TLS. */
    public ClusterFile(int tradingDay, Path dataRoot, ClusterSettings settings, List<NodeConfig> nodes) {
        this(tradingDay, dataRoot, Optional.empty(), settings, nodes, TlsSettings.NONE);
    }

    /** Reads and validates {@code file}, or throws an {@link InputException}. */
    public static ClusterFile read(Path file) {
        TomlSection root = TomlSection.parse(file);
        int version = root.getInt("version", 1, Integer.MAX_VALUE);
        if (version != VERSION) {
            throw root.createError("version", "version " + version + " is not supported; expected " + VERSION);
        }
        ClusterFile clusterFile = new ClusterFile(
                readTradingDay(root),
                readPath(root, "data_root").orElse(DEFAULT_DATA_ROOT),
                readPath(root, "archive_root"),
                root.hasKey("settings") ? SettingsTable.read(root.getTable("settings")) : ClusterSettings.DEFAULTS,
                NodeTables.read(root),
                root.hasKey("tls") ? TlsSettings.read(root.getTable("tls")) : TlsSettings.NONE);
        root.rejectUnknownKeys();
        return clusterFile;
    }

    public void write(Path file) {
        StringBuilder text = new StringBuilder()
                .append("version = " + VERSION + "\n")
                .append("trading_day = " + tradingDay + "\n")
                .append(formatPath("data_root", dataRoot))
                .append(archiveRoot
                        .map(path -> formatPath("archive_root", path))
                        .orElse(""))
                .append("\n[settings]\n" + SettingsTable.format(settings))
                .append(tls.formatTables());
        nodes.forEach(node -> text.append('\n').append(NodeTables.format(node)));
        TextFiles.write(file, text);
    }

    public ClusterFile withTradingDay(int newTradingDay) {
        return new ClusterFile(newTradingDay, dataRoot, archiveRoot, settings, nodes, tls);
    }

    public ClusterFile withDataRoot(Path newDataRoot) {
        return new ClusterFile(tradingDay, newDataRoot, archiveRoot, settings, nodes, tls);
    }

    public ClusterFile withNodes(List<NodeConfig> newNodes) {
        return new ClusterFile(tradingDay, dataRoot, archiveRoot, settings, newNodes, tls);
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

    private static int readTradingDay(TomlSection root) {
        int tradingDay = root.getInt("trading_day", 1970_01_01, 9999_12_31);
        try {
            BASIC_ISO_DATE.parse(Integer.toString(tradingDay));
        } catch (DateTimeParseException e) {
            throw root.createError("trading_day", "trading_day = " + tradingDay + " must be a date as YYYYMMDD");
        }
        return tradingDay;
    }
}
