package com.wakefield.wex.config;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeTables;
import com.wakefield.wex.config.cluster.TomlSection;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * site.toml: the part that a cluster directory plays in an exchange with two sites. Only commands and nodes write it.
 *
 * @param exchangeId random, and the same at both sites. A restored copy, which has the same secret, gets another
 * @param generation rises with each promotion. A site that finds a higher one at the other becomes its standby
 * @param wasActive whether the site is active, or was when it was fenced. Its journals and files are then the latest
 * @param otherNodes the nodes of the other site
 */
public record SiteFile(long exchangeId, long generation, Role role, boolean wasActive, List<NodeConfig> otherNodes) {
    public static final String NAME = "site.toml";

    /** Adds {@code previous_role}. A file without that key keeps version 1, which nodes that await an upgrade read. */
    private static final int VERSION = 2;

    /** What the nodes of a site do. */
    public enum Role {
        /** They are the exchange. */
        ACTIVE,
        /** They follow the other site's journals and configuration. */
        STANDBY,
        /** They neither trade nor follow, as at both sites during a promotion. */
        FENCED
    }

    public SiteFile {
        otherNodes = List.copyOf(otherNodes);
    }

    /** A {@code role} of fenced is that of a site that was active. */
    public SiteFile(long exchangeId, long generation, Role role, List<NodeConfig> otherNodes) {
        this(exchangeId, generation, role, role != Role.STANDBY, otherNodes);
    }

    /** Parses the file in {@code files}, if the exchange has two sites. */
    public static Optional<SiteFile> find(ConfigFiles files) {
        return Optional.ofNullable(files.textsByName().get(NAME))
                .map(text -> parse(TomlSection.parse(Path.of(NAME), text)));
    }

    /** Returns the nodes of the other site of the cluster directory {@code directory}, if it has one. */
    public static List<NodeConfig> readOtherNodes(Path directory) {
        return find(ConfigFiles.read(directory)).map(SiteFile::otherNodes).orElse(List.of());
    }

    /** Returns {@code files} with the role fenced, at the next revision. */
    public static ConfigFiles addFence(ConfigFiles files) {
        return find(files).orElseThrow().withRole(Role.FENCED).replaceIn(files, files.revision() + 1);
    }

    /**
     * Returns what a site with {@code currentFiles} stores for {@code newFiles}, which have a later ordinal. A fence or
     * a successor takes effect without a ballot, so a concurrent change can lack it. The result then keeps it, at a
     * revision that also replaces {@code newFiles} on the nodes that have stored those.
     */
    public static ConfigFiles preserveFence(ConfigFiles currentFiles, ConfigFiles newFiles) {
        if (!isUndoneBy(currentFiles, newFiles)) {
            return newFiles;
        }
        boolean isSameDay =
                newFiles.toOrdinal().dayCounter() == currentFiles.toOrdinal().dayCounter();
        boolean isReplaced =
                find(newFiles).orElseThrow().generation < find(currentFiles).orElseThrow().generation;
        return isSameDay && isReplaced
                ? new ConfigFiles(newFiles.revision() + 1, currentFiles.textsByName())
                : addFence(newFiles);
    }

    /** Returns whether {@code newFiles} would lower the generation, or make the site active without a promotion. */
    public static boolean isUndoneBy(ConfigFiles currentFiles, ConfigFiles newFiles) {
        SiteFile current = find(currentFiles).orElse(null);
        SiteFile next = find(newFiles).orElse(null);
        if (current == null || next == null || current.exchangeId != next.exchangeId) {
            return false;
        }
        return next.generation == current.generation
                ? next.role == Role.ACTIVE && current.role != Role.ACTIVE
                : next.generation < current.generation;
    }

    /** Returns {@code files} with this site file and {@code revision}. */
    public ConfigFiles replaceIn(ConfigFiles files, long revision) {
        Map<String, String> texts = new HashMap<>(files.textsByName());
        texts.put(NAME, formatText());
        return new ConfigFiles(revision, texts);
    }

    public SiteFile withRole(Role newRole) {
        return new SiteFile(
                exchangeId,
                generation,
                newRole,
                newRole == Role.FENCED ? wasActive : newRole == Role.ACTIVE,
                otherNodes);
    }

    public SiteFile withGeneration(long newGeneration) {
        return new SiteFile(exchangeId, newGeneration, role, wasActive, otherNodes);
    }

    public SiteFile withOtherNodes(List<NodeConfig> newOtherNodes) {
        return new SiteFile(exchangeId, generation, role, wasActive, newOtherNodes);
    }

    public void write(Path directory) {
        TextFiles.write(directory.resolve(NAME), formatText());
    }

    public String formatText() {
        boolean hasPreviousRole = role == Role.FENCED && !wasActive;
        return "version = " + (hasPreviousRole ? VERSION : 1) + "\nexchange_id = " + exchangeId
                + "\ngeneration = " + generation
                + "\nrole = \"" + EnumNames.format(role)
                + (hasPreviousRole ? "\"\nprevious_role = \"standby" : "")
                + "\"\n\n# The other site\n"
                + otherNodes.stream().map(NodeTables::format).collect(joining("\n"));
    }

    private static SiteFile parse(TomlSection root) {
        boolean hasPreviousRole = root.getInt("version", 1, VERSION) == VERSION;
        Role role = parseRole(root, "role");
        SiteFile site = new SiteFile(
                root.convertValue("exchange_id", () -> Long.parseLong(root.getScalarText("exchange_id"))),
                root.convertValue("generation", () -> Long.parseLong(root.getScalarText("generation"))),
                role,
                (hasPreviousRole ? parseRole(root, "previous_role") : role) != Role.STANDBY,
                NodeTables.read(root));
        root.rejectUnknownKeys();
        return site;
    }

    private static Role parseRole(TomlSection root, String key) {
        return root.convertValue(key, () -> EnumNames.parse(root.getString(key), Role.values()));
    }
}
