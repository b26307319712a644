package com.wakefield.wex.config;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeTables;
import com.wakefield.wex.config.cluster.TomlSection;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * site.toml: the part that a cluster directory plays in an exchange with two sites. Only commands and nodes write it.
 *
 * @param exchangeId random, and the same at both sites. A restored copy, which has the same secret, gets another
 * @param generation rises with each promotion. A site that finds a higher one at the other becomes its standby
 * @param otherNodes the nodes of the other site
 */
public record SiteFile(long exchangeId, long generation, Role role, List<NodeConfig> otherNodes) {
    public static final String NAME = "site.toml";

    private static final int VERSION = 1;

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

    /** Parses the file in {@code files}, if the exchange has two sites. */
    public static Optional<SiteFile> find(ConfigFiles files) {
        return Optional.ofNullable(files.textsByName().get(NAME))
                .map(text -> parse(TomlSection.parse(Path.of(NAME), text)));
    }

    /** Returns the nodes of the other site of the cluster directory {@code directory}, if it has one. */
    public static List<NodeConfig> readOtherNodes(Path directory) {
        return find(ConfigFiles.read(directory)).map(SiteFile::otherNodes).orElse(List.of());
    }

    public SiteFile withRole(Role newRole) {
        return new SiteFile(exchangeId, generation, newRole, otherNodes);
    }

    public SiteFile withGeneration(long newGeneration) {
        return new SiteFile(exchangeId, newGeneration, role, otherNodes);
    }

    public SiteFile withOtherNodes(List<NodeConfig> newOtherNodes) {
        return new SiteFile(exchangeId, generation, role, newOtherNodes);
    }

    public void write(Path directory) {
        TextFiles.write(directory.resolve(NAME), formatText());
    }

    public String formatText() {
        return "version = " + VERSION + "\nexchange_id = " + exchangeId + "\ngeneration = " + generation + "\nrole = \""
                + EnumNames.format(role)
                + "\"\n\n# The other site\n"
                + otherNodes.stream().map(NodeTables::format).collect(joining("\n"));
    }

    private static SiteFile parse(TomlSection root) {
        root.getInt("version", VERSION, VERSION);
        SiteFile site = new SiteFile(
                root.convertValue("exchange_id", () -> Long.parseLong(root.getScalarText("exchange_id"))),
                root.convertValue("generation", () -> Long.parseLong(root.getScalarText("generation"))),
                root.convertValue("role", () -> EnumNames.parse(root.getString("role"), Role.values())),
                NodeTables.read(root));
        root.rejectUnknownKeys();
        return site;
    }
}
