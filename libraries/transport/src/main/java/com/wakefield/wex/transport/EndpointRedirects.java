package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The servers that have moved to another address since this process started. Every outgoing connection of an event loop
 * goes through this table, so a component can keep the endpoint that it was created with.
 */
public final class EndpointRedirects {
    private final Map<Endpoint, Endpoint> currentEndpoints = new HashMap<>();
    private final Set<Connector> connectors = new LinkedHashSet<>();

    EndpointRedirects() {}

    /** Redirects new connections, and makes each {@link Connector} at {@code oldEndpoint} reconnect. */
    public void moveEndpoint(Endpoint oldEndpoint, Endpoint newEndpoint) {
        for (Connector connector : connectors) {
            if (resolveEndpoint(connector.getEndpoint()).equals(oldEndpoint)) {
                connector.getConnection().disconnect(DisconnectReason.CLOSED, "the server has moved to " + newEndpoint);
            }
        }
        currentEndpoints.replaceAll((original, current) -> current.equals(oldEndpoint) ? newEndpoint : current);
        currentEndpoints.put(oldEndpoint, newEndpoint);
    }

    public Endpoint resolveEndpoint(Endpoint endpoint) {
        return currentEndpoints.getOrDefault(endpoint, endpoint);
    }

    void addConnector(Connector connector) {
        connectors.add(connector);
    }

    void removeConnector(Connector connector) {
        connectors.remove(connector);
    }
}
