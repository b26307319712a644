package com.wakefield.wex.config.cluster;

import com.wakefield.wex.config.text.EnumNames;
import java.net.URI;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/** The {@code [tls]} tables of the cluster file. A service that has one accepts only TLS, on every node. */
public record TlsSettings(Map<Service, ServiceTls> services) {
    public static final TlsSettings NONE = new TlsSettings(Map.of());

    private static final List<Service> SUPPORTED_SERVICES = List.of(Service.FIX, Service.WEBSOCKET, Service.HTTP);

    public TlsSettings {
        services = Collections.unmodifiableMap(new TreeMap<>(services));
    }

    public boolean isEnabled(Service service) {
        return services.containsKey(service);
    }

    /** Returns the context of a port of {@code service}, or nothing if it is plain text. This reads files. */
    public Optional<SSLContext> createServerContext(Service service) {
        return Optional.ofNullable(services.get(service)).map(ServiceTls::createServerContext);
    }

    /** Returns the context for connections to {@code service}, or nothing if it is plain text. This reads files. */
    public Optional<SSLContext> createClientContext(Service service) {
        return Optional.ofNullable(services.get(service)).map(ServiceTls::createClientContext);
    }

    /**
     * Throws an {@code InputException} if {@code service} has other files than in {@code oldSettings}, and clients of
     * {@code host} would refuse them.
     */
    public void requireValidChange(TlsSettings oldSettings, Service service, String host) {
        ServiceTls table = services.get(service);
        ServiceTls oldTable = oldSettings.services.get(service);
        if (table != null && (oldTable == null || !oldTable.formatKeys().equals(table.formatKeys()))) {
            // Nodes are clients only of each other's HTTP ports, so a host may lack the other trusted certificates.
            table.requireValidFor(host, service == Service.HTTP);
        }
    }

    /** Returns the address of {@code path} on the HTTP port of {@code node}. */
    public URI getHttpUri(NodeConfig node, String path) {
        String scheme = isEnabled(Service.HTTP) ? "https" : "http";
        return URI.create(scheme + "://" + node.getEndpoint(Service.HTTP) + path);
    }

    static TlsSettings read(TomlSection table) {
        Map<Service, ServiceTls> services = new EnumMap<>(Service.class);
        for (Service service : SUPPORTED_SERVICES) {
            String key = EnumNames.format(service);
            if (table.hasKey(key)) {
                services.put(service, new ServiceTls(table.getTable(key)));
            }
        }
        table.rejectUnknownKeys();
        return new TlsSettings(services);
    }

    String formatTables() {
        return services.entrySet().stream()
                .map(entry -> "\n[tls." + EnumNames.format(entry.getKey()) + "]\n"
                        + entry.getValue().formatKeys())
                .collect(Collectors.joining());
    }
}
