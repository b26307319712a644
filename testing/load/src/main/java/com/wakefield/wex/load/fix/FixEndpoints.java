package com.wakefield.wex.load.fix;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.launcher.HealthClient;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.node.Node;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Orders a FIX shard's endpoints with the current primary first, because the other two nodes only forward to it. */
public final class FixEndpoints {
    private final ClusterConfig config;
    private final Map<Integer, List<Endpoint>> endpointsByShard = new HashMap<>();

    public FixEndpoints(ClusterConfig config) {
        this.config = config;
    }

    public List<Endpoint> listEndpoints(Account account) {
        if (config.tls().isEnabled(Service.FIX)) {
            throw new IllegalArgumentException("the cluster has [tls.fix], but wex load sends FIX only without TLS");
        }
        return endpointsByShard.computeIfAbsent(config.getFixShard(account), this::queryShard);
    }

    private List<Endpoint> queryShard(int shard) {
        List<Endpoint> endpoints = new ArrayList<>();
        for (NodeConfig node : config.getFixGateways(shard)) {
            endpoints.add(isPrimary(node) ? 0 : endpoints.size(), node.getEndpoint(Service.FIX));
        }
        return endpoints;
    }

    private boolean isPrimary(NodeConfig node) {
        try {
            return new HealthClient(config.tls())
                    .fetchHealth(node)
                    .filter(health -> health.role() == Node.Role.PRIMARY)
                    .isPresent();
        } catch (CertificateException e) {
            throw new IllegalStateException("cannot read the role of " + node.name() + ": " + e.getMessage(), e);
        }
    }
}
