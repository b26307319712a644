package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The links that each order gateway has recently sent a GatewayQuery. All of them would get the same offers, so only
 * the first forwards the queries, which takes a connection to each other gateway.
 */
final class GatewayQueryGroups {
    /** Queries repeat every 100 ms. */
    private static final long MEMBERSHIP_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final Map<Endpoint, Map<NativeLink, Long>> queryTimesNsByGateway = new HashMap<>();

    GatewayQueryGroups(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether {@code link} has to forward the query that it has just received from {@code gateway}. */
    boolean addQuery(Endpoint gateway, NativeLink link) {
        Map<NativeLink, Long> queryTimesNs =
                queryTimesNsByGateway.computeIfAbsent(gateway, unused -> new LinkedHashMap<>());
        queryTimesNs.put(link, loop.getNowNs());
        Iterator<Map.Entry<NativeLink, Long>> entries = queryTimesNs.entrySet().iterator();
        Map.Entry<NativeLink, Long> first = entries.next();
        while (isExpired(first.getValue())) {
            first.getKey().stopQueries();
            entries.remove();
            first = entries.next();
        }
        return first.getKey() == link;
    }

    /** Moves the group of {@code source} to the gateway {@code target}, which has made an offer. */
    void moveLinks(Endpoint source, Endpoint target) {
        queryTimesNsByGateway.getOrDefault(source, Map.of()).forEach((link, queryNs) -> {
            if (!isExpired(queryNs)) {
                link.followOffer(target);
            }
        });
        queryTimesNsByGateway.remove(source);
    }

    void removeLink(NativeLink link) {
        queryTimesNsByGateway.values().forEach(queryTimesNs -> queryTimesNs.remove(link));
    }

    private boolean isExpired(long queryNs) {
        return loop.getNowNs() - queryNs > MEMBERSHIP_TIMEOUT_NS;
    }
}
