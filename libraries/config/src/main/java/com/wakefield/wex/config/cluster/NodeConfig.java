package com.wakefield.wex.config.cluster;

import static java.util.stream.Collectors.joining;

import com.wakefield.wex.transport.Endpoint;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One node of the cluster file.
 *
 * @param partition the partition of a replica or publisher, from 0; otherwise {@link #NO_PARTITION}
 * @param tier the tier of a relay, where 1 follows the publishers; otherwise 0
 * @param generation 1, or higher for a replica whose machine has been replaced
 * @param moldChannels what a relay sends as MoldUDP64
 */
public record NodeConfig(
        String name,
        NodeKind kind,
        String host,
        Map<Service, Integer> ports,
        int partition,
        int tier,
        int generation,
        List<MoldChannelConfig> moldChannels) {
    public static final int NO_PARTITION = -1;

    static final String SPARE_GATEWAY_PREFIX = "spare-gateway-";

    private static final int MAX_FORMATTED_NAMES = 12;

    public NodeConfig {
        ports = Collections.unmodifiableMap(new TreeMap<>(ports));
        moldChannels = List.copyOf(moldChannels);
    }

    /** Describes a node without MoldUDP64 channels. */
    public NodeConfig(
            String name,
            NodeKind kind,
            String host,
            Map<Service, Integer> ports,
            int partition,
            int tier,
            int generation) {
        this(name, kind, host, ports, partition, tier, generation, List.of());
    }

    public NodeConfig withMoldChannels(List<MoldChannelConfig> channels) {
        return new NodeConfig(name, kind, host, ports, partition, tier, generation, channels);
    }

    /** Lists {@code nodes} for a message, which must stay readable if it is about a thousand of them. */
    public static String formatNames(Collection<NodeConfig> nodes) {
        String names =
                nodes.stream().limit(MAX_FORMATTED_NAMES).map(NodeConfig::name).collect(joining(", "));
        int omittedCount = nodes.size() - MAX_FORMATTED_NAMES;
        return omittedCount > 0 ? names + " and " + omittedCount + " more" : names;
    }

    /** Returns whether sessions start elsewhere, so that this gateway stays free for those of a slow one. */
    public boolean isSpareGateway() {
        return kind == NodeKind.GATEWAY && name.startsWith(SPARE_GATEWAY_PREFIX);
    }

    public boolean isOnLoopback() {
        return Endpoint.isLoopback(host);
    }

    public NodeConfig withPort(Service service, int port) {
        Map<Service, Integer> changedPorts = new TreeMap<>(ports);
        changedPorts.put(service, port);
        return new NodeConfig(name, kind, host, changedPorts, partition, tier, generation, moldChannels);
    }

    /** Returns the address at which this node offers {@code service}. */
    public Endpoint getEndpoint(Service service) {
        Integer port = ports.get(service);
        if (port == null) {
            throw new IllegalArgumentException("node " + name + " has no " + service + " port");
        }
        return new Endpoint(host, port);
    }
}
