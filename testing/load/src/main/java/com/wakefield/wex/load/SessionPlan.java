package com.wakefield.wex.load;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.load.fix.FixEndpoints;
import com.wakefield.wex.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where one session connects and how much it sends.
 *
 * @param peakRate its expected messages per second; for a drop copy, those that it receives
 * @param measured whether the figures of the peak include its requests
 * @param gateways in the order in which the session tries them
 */
public record SessionPlan(Account account, double peakRate, boolean measured, List<Endpoint> gateways) {
    // These costs assign sessions to gateways, so they are part of the surge's definition. Do not fit them to a
    // release.
    private static final double BATCH_INTERVAL_SECONDS = 250e-6;
    private static final double SECONDS_PER_BATCH = 12e-6;
    private static final double SECONDS_PER_MESSAGE = 0.25e-6;
    private static final double SECONDS_PER_FIX_MESSAGE = 3e-6;

    /** A virtual network's cost depends on bytes too, so the fastest session needs a gateway to itself. */
    private static final double NETWORK_SECONDS_PER_MESSAGE = 4e-6;

    /** Returns the sessions of this process. Every shard computes the same split, whatever its machine. */
    public static List<SessionPlan> planShard(ClusterConfig config, LoadOptions options, Traffic traffic) {
        Shard shard = options.findSessionShard().orElse(null);
        if (shard == null) {
            return List.of();
        }
        List<Endpoint> allGateways = config.getNodes(NodeKind.GATEWAY).stream()
                .sorted(Comparator.comparing(NodeConfig::isSpareGateway))
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
        List<Endpoint> nativeGateways =
                allGateways.subList(0, allGateways.size() - NodeCounts.countSpareGateways(config.nodes()));
        List<Endpoint> spareGateways = allGateways.subList(nativeGateways.size(), allGateways.size());
        FixEndpoints fixEndpoints = new FixEndpoints(config);
        Function<Account, List<Endpoint>> gateways =
                account -> account.protocol().isFix() ? fixEndpoints.listEndpoints(account) : nativeGateways;
        List<SessionPlan> sessions = new ArrayList<>();
        Map<String, Double> memberRates = new HashMap<>();
        traffic.getSessionRates().forEach((account, rate) -> {
            sessions.add(new SessionPlan(account, rate, traffic.isMeasured(account), gateways.apply(account)));
            memberRates.merge(account.member(), rate, Double::sum);
        });
        List<Account> dropCopies =
                new ArrayList<>(selectAccounts(config, AccessProtocol.DROP_COPY, "--drop-copies", options.dropCopies));
        dropCopies.addAll(
                selectAccounts(config, AccessProtocol.FIX_DROP_COPY, "--fix-drop-copies", options.fixDropCopies));
        for (Account account : dropCopies) {
            double rate = memberRates.getOrDefault(account.member(), 0.0);
            sessions.add(new SessionPlan(account, rate, false, gateways.apply(account)));
        }
        List<SessionPlan> shardSessions =
                splitByCost(groupByGateway(sessions), shard.count()).get(shard.number() - 1).stream()
                        .map(session -> session.addSpareGateways(spareGateways))
                        .toList();
        if (shardSessions.isEmpty()) {
            throw new IllegalArgumentException("--shard " + shard.number() + "/" + shard.count() + " gets none of the "
                    + sessions.size() + " sessions; use fewer shards");
        }
        return options.otherSiteNodes.isEmpty()
                ? shardSessions
                : shardSessions.stream()
                        .map(session -> session.addSite(ClusterConfig.describeTopology(options.otherSiteNodes)))
                        .toList();
    }

    private SessionPlan addSpareGateways(List<Endpoint> spares) {
        return account.protocol().isFix()
                ? this
                : new SessionPlan(
                        account,
                        peakRate,
                        measured,
                        Stream.concat(gateways.stream(), spares.stream()).toList());
    }

    private SessionPlan addSite(ClusterConfig site) {
        List<Endpoint> endpoints = new ArrayList<>(gateways);
        if (account.protocol().isFix()) {
            endpoints.addAll(site.getFixEndpoints(account));
        } else {
            site.getNodes(NodeKind.GATEWAY).forEach(gateway -> endpoints.add(gateway.getEndpoint(Service.ORDER)));
            // Spreads the sessions over that site's gateways.
            Collections.rotate(endpoints.subList(gateways.size(), endpoints.size()), account.session());
        }
        return new SessionPlan(account, peakRate, measured, endpoints);
    }

    /**
     * Returns the cores that one end of this session needs at the peak. A socket read and a write cost as much as 50
     * messages, and a fast session puts many messages in each, so the cost is far from proportional to the rate.
     */
    double estimateCores() {
        double batchRate = -Math.expm1(-peakRate * BATCH_INTERVAL_SECONDS) / BATCH_INTERVAL_SECONDS;
        double secondsPerMessage = (account.protocol().isFix() ? SECONDS_PER_FIX_MESSAGE : SECONDS_PER_MESSAGE)
                + (Endpoint.isLoopback(gateways.get(0).host()) ? 0 : NETWORK_SECONDS_PER_MESSAGE);
        // The extra batch stands for heartbeats, so that idle sessions are spread too.
        return (batchRate + 1) * SECONDS_PER_BATCH + peakRate * secondsPerMessage;
    }

    /** Returns the first {@code count} accounts of {@code protocol}, as {@code option} requests. */
    static List<Account> selectAccounts(ClusterConfig config, AccessProtocol protocol, String option, int count) {
        List<Account> accounts = config.getAccounts(protocol);
        LoadOptions.requireRange(option, count, 0, accounts.size());
        return accounts.subList(0, count);
    }

    static double estimateTotalCores(List<SessionPlan> sessions) {
        return sessions.stream().mapToDouble(SessionPlan::estimateCores).sum();
    }

    /**
     * Reorders each session's gateways so that all gateways have about the same cost, also after one has failed.
     *
     * @param sessions sessions that all have the same list of gateways
     * @return the sessions, grouped by their first gateway
     */
    static List<SessionPlan> balanceGateways(List<SessionPlan> sessions) {
        int gatewayCount = sessions.get(0).gateways.size();
        List<List<SessionPlan>> groups = createGroups(gatewayCount);
        double[] groupCores = new double[gatewayCount];
        List<SessionPlan> sorted = new ArrayList<>(sessions);
        sorted.sort(Comparator.comparingDouble(SessionPlan::peakRate).reversed());
        for (SessionPlan session : sorted) {
            int gatewayIndex = IntStream.range(0, gatewayCount)
                    .reduce(0, (best, index) -> groupCores[index] < groupCores[best] ? index : best);
            List<SessionPlan> group = groups.get(gatewayIndex);
            List<Endpoint> gateways = new ArrayList<>(session.gateways);
            Collections.rotate(gateways, -gatewayIndex);
            Collections.rotate(gateways.subList(1, gatewayCount), -group.size());
            group.add(new SessionPlan(session.account, session.peakRate, session.measured, gateways));
            groupCores[gatewayIndex] += session.estimateCores();
        }
        return groups.stream().flatMap(List::stream).toList();
    }

    /**
     * Splits {@code sessions} into {@code groupCount} consecutive ranges of about the same cost, some possibly empty.
     * Applied to sessions that are grouped by gateway, it gives each group as few gateways as possible.
     */
    public static List<List<SessionPlan>> splitByCost(List<SessionPlan> sessions, int groupCount) {
        List<List<SessionPlan>> groups = createGroups(groupCount);
        double remainingCores = estimateTotalCores(sessions);
        double groupCores = 0;
        int groupIndex = 0;
        for (SessionPlan session : sessions) {
            double cores = session.estimateCores();
            if (groupCores > 0 && groupCores + cores / 2 > remainingCores / (groupCount - groupIndex)) {
                remainingCores -= groupCores;
                groupCores = 0;
                groupIndex++;
            }
            groups.get(groupIndex).add(session);
            groupCores += cores;
        }
        return groups;
    }

    /** One node of a FIX shard does the work wherever a session connects, so only native sessions are balanced. */
    private static List<SessionPlan> groupByGateway(List<SessionPlan> sessions) {
        return sessions.stream()
                .collect(Collectors.groupingBy(SessionPlan::gateways, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(group -> (group.get(0).account.protocol().isFix() ? group : balanceGateways(group)).stream())
                .toList();
    }

    private static List<List<SessionPlan>> createGroups(int groupCount) {
        return Stream.<List<SessionPlan>>generate(ArrayList::new)
                .limit(groupCount)
                .toList();
    }
}
