package com.wakefield.wex.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a process's TCP connections from Linux's {@code /proc}. */
public final class Sockets {
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    private Sockets() {}

    /** Returns whether {@code process} has a connection to the admin port of {@code node}, which may be stopped. */
    public static boolean isConnectedToAdmin(WexProcess process, JsonNode node) {
        int port = Endpoint.parse(node.get("endpoints").get("admin").asText()).port();
        String portSuffix = String.format(Locale.ROOT, ":%04X", port);
        Set<String> targets = new HashSet<>();
        try (Stream<Path> descriptors =
                Files.list(Path.of("/proc/" + process.getHandle().pid() + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    targets.add(Files.readSymbolicLink(descriptor).toString());
                } catch (IOException e) {
                    // The descriptor has been closed.
                    continue;
                }
            }
            for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
                if (Files.exists(table)
                        && Files.readAllLines(table).stream()
                                .map(line -> line.strip().split(" +"))
                                .anyMatch(columns -> columns[REMOTE_ADDRESS_COLUMN].endsWith(portSuffix)
                                        && targets.contains("socket:[" + columns[INODE_COLUMN] + "]"))) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
