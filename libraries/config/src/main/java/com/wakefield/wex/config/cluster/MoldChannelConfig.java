package com.wakefield.wex.config.cluster;

import com.wakefield.wex.transport.Endpoint;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A partition's ITCH feed that a relay sends as MoldUDP64.
 *
 * @param username the itch account with which the relay reads the feed
 * @param destinations multicast groups or single readers
 * @param requestHosts the readers that may request messages, besides the hosts of {@code destinations}
 */
public record MoldChannelConfig(
        int partition, String username, int requestPort, List<Endpoint> destinations, List<String> requestHosts) {
    private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";
    private static final Pattern IPV4_ADDRESS = Pattern.compile(OCTET + "(\\." + OCTET + "){3}");

    public MoldChannelConfig {
        destinations = List.copyOf(destinations);
        requestHosts = List.copyOf(requestHosts);
        if (destinations.isEmpty() || destinations.stream().anyMatch(destination -> destination.port() == 0)) {
            throw new IllegalArgumentException("destinations = " + destinations + " must have endpoints with a port");
        }
        for (String host : listReaderHosts(destinations, requestHosts)) {
            if (!IPV4_ADDRESS.matcher(host).matches()) {
                throw new IllegalArgumentException("MoldUDP64 host '" + host + "' must be an IPv4 address");
            }
        }
    }

    /** Returns the addresses whose requests are answered. */
    public Set<String> listReaderHosts() {
        return listReaderHosts(destinations, requestHosts);
    }

    private static Set<String> listReaderHosts(List<Endpoint> destinations, List<String> requestHosts) {
        return Stream.concat(destinations.stream().map(Endpoint::host), requestHosts.stream())
                .collect(Collectors.toUnmodifiableSet());
    }
}
