package com.wakefield.wex.partition;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.transport.ConnectProbe;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Determines the grace period of a FIX session's login. Its shard cancels on disconnect while it runs, and the login
 * also ends when the shard only moves it. So a short period applies only once two of the shard's nodes have exited.
 */
final class FixShardMonitor {
    /** Moving a login to another order gateway or FIX node takes less than this. */
    private static final int MIN_GRACE_PERIOD_MS = 5_000;

    private final EventLoop loop;
    private final Map<Endpoint, FixNode> nodesByEndpoint = new HashMap<>();
    private final Int2ObjectHashMap<List<FixNode>> shardsBySession = new Int2ObjectHashMap<>();
    private List<FixNode> currentNodes = List.of();

    FixShardMonitor(EventLoop loop) {
        this.loop = loop;
    }

    void applyConfig(ClusterConfig config) {
        List<List<FixNode>> shards = IntStream.range(0, config.getFixShardCount())
                .mapToObj(shard -> config.getFixGateways(shard).stream()
                        .map(node ->
                                nodesByEndpoint.computeIfAbsent(node.getEndpoint(Service.REPLICATION), FixNode::new))
                        .toList())
                .toList();
        currentNodes = shards.stream().flatMap(List::stream).toList();
        shardsBySession.clear();
        for (Account account : config.accounts()) {
            if (account.protocol().isFix() && !shards.isEmpty()) {
                shardsBySession.put(account.session(), shards.get(config.getFixShard(account)));
            }
        }
    }

    /** Call this periodically. It connects to each node until that has accepted once. */
    void poll() {
        for (int index = 0; index < currentNodes.size(); index++) {
            currentNodes.get(index).pollFirstAcceptance();
        }
    }

    /**
     * Returns the period that applies instead of {@code gracePeriodMs}. Call this periodically after a disconnection.
     */
    int pollGracePeriodMs(int session, int gracePeriodMs) {
        List<FixNode> shard = shardsBySession.get(session);
        if (shard == null || gracePeriodMs >= MIN_GRACE_PERIOD_MS) {
            return gracePeriodMs;
        }
        int exitedCount = 0;
        for (int index = 0; index < shard.size(); index++) {
            exitedCount += shard.get(index).pollExit() ? 1 : 0;
        }
        return 2 * exitedCount > shard.size() ? gracePeriodMs : MIN_GRACE_PERIOD_MS;
    }

    private final class FixNode {
        private final ConnectProbe probe;

        /** Until then, a refusal may come from a firewall. */
        private boolean hasAccepted;

        FixNode(Endpoint endpoint) {
            probe = new ConnectProbe(loop, endpoint);
        }

        void pollFirstAcceptance() {
            hasAccepted |= probe.getResult() == ConnectProbe.Result.ACCEPTED;
            if (!hasAccepted) {
                probe.poll();
            }
        }

        boolean pollExit() {
            probe.poll();
            return hasAccepted && probe.getResult() == ConnectProbe.Result.REFUSED;
        }
    }
}
