package com.wakefield.wex.config.cluster;

import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A list of machines: one host a line, with {@code #} comments. */
public final class HostsFile {
    private HostsFile() {}

    /** Returns the hosts in the order of {@code file}, or throws an {@link InputException}. */
    public static List<String> read(Path file) {
        List<String> lines = TextFiles.read(file).lines().toList();
        Set<String> hosts = new LinkedHashSet<>();
        for (int index = 0; index < lines.size(); index++) {
            String text = lines.get(index).replaceFirst("#.*", "").strip();
            try {
                if (!text.isEmpty() && !hosts.add(parseHost(text))) {
                    throw new InputException(file, index + 1, "host '" + text + "' is listed twice");
                }
            } catch (IllegalArgumentException e) {
                throw new InputException(file, index + 1, String.valueOf(e.getMessage()));
            }
        }
        if (hosts.size() < NodeCounts.REPLICAS_PER_PARTITION) {
            throw new InputException(
                    file,
                    "found " + hosts.size() + " hosts; the replicas of a partition need at least "
                            + NodeCounts.REPLICAS_PER_PARTITION);
        }
        return List.copyOf(hosts);
    }

    /** Returns {@code text} in lower case, so that equal hosts are equal strings. */
    public static String parseHost(String text) {
        if (!text.matches("\\w[\\w.-]*|(\\p{XDigit}*:){2,7}\\p{XDigit}*")) {
            throw new IllegalArgumentException(
                    "host '" + text + "' must be one host name or IP address, without a port");
        }
        return text.toLowerCase(Locale.ROOT);
    }
}
