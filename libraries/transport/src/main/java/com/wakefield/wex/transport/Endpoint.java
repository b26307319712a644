package com.wakefield.wex.transport;

import java.util.Arrays;
import java.util.List;

/** A TCP address. */
public record Endpoint(String host, int port) {
    private static final int MAX_PORT = 65_535;

    public Endpoint {
        if (host.isBlank() || port < 0 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "endpoint '" + host + ":" + port + "' needs a host and a port up to " + MAX_PORT);
        }
    }

    /** Parses {@code host:port}. An IPv6 address may be in brackets. */
    public static Endpoint parse(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String port = text.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !port.matches("\\d{1,5}")) {
            throw new IllegalArgumentException("endpoint '" + text + "' must have the form host:port");
        }
        return new Endpoint(text.substring(0, separatorIndex).replaceFirst("^\\[(.*)]$", "$1"), Integer.parseInt(port));
    }

    /** Parses endpoints that are separated by commas. */
    public static List<Endpoint> parseList(String text) {
        return Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .map(Endpoint::parse)
                .toList();
    }

    /** Returns whether {@code host} is a name or address of the loopback interface. */
    public static boolean isLoopback(String host) {
        return host.equals("localhost") || host.startsWith("127.") || host.equals("::1");
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
