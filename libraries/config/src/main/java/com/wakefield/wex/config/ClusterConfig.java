package com.wakefield.wex.config;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.NodeIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Everything that a node reads from the cluster directory.
 *
 * @param clusterSecret the password of links between nodes. It depends on the day, so nodes of two days never connect
 * @param members the rows of members.csv; see {@link #getMemberRules}
 * @param removedSessions the member of each session that no longer has an account
 * @param revision see {@link ConfigFiles#revision}
 */
public record ClusterConfig(
        ClusterDay day,
        ClusterSettings settings,
        List<NodeConfig> nodes,
        List<Listing> listings,
        List<Account> accounts,
        String clusterSecret,
        TlsSettings tls,
        List<MemberRules> members,
        Map<Integer, String> removedSessions,
        List<MarketCommand> startOfDayCommands,
        List<RenamedSymbolsFile.Rename> renamedSymbols,
        long revision) {
    public ClusterConfig {
        nodes = List.copyOf(nodes);
        listings = List.copyOf(listings);
        accounts = List.copyOf(accounts);
        members = List.copyOf(members);
        removedSessions = Map.copyOf(removedSessions);
        startOfDayCommands = List.copyOf(startOfDayCommands);
        renamedSymbols = List.copyOf(renamedSymbols);
    }

    /** Describes a new cluster without TLS, whose market is open and whose members have no protections. */
    public ClusterConfig(
            int tradingDay,
            ClusterSettings settings,
            List<NodeConfig> nodes,
            List<Listing> listings,
            List<Account> accounts,
            String clusterSecret) {
        this(
                ClusterDay.fromDate(ClusterDay.NO_CLUSTER_ID, tradingDay),
                settings,
                nodes,
                listings,
                accounts,
                clusterSecret,
                TlsSettings.NONE,
                List.of(),
                Map.of(),
                List.of(),
                List.of(),
                0);
    }

    /** Returns a configuration that only answers questions about {@code nodes}. */
    public static ClusterConfig describeTopology(List<NodeConfig> nodes) {
        return new ClusterConfig(1970_01_01, ClusterSettings.DEFAULTS, nodes, List.of(), List.of(), "");
    }

    /** Returns the date of {@link #day} as YYYYMMDD. */
    public int tradingDay() {
        return day.tradingDay();
    }

    public ClusterConfig withDay(ClusterDay newDay) {
        return new ClusterConfig(
                newDay,
                settings,
                nodes,
                listings,
                accounts,
                clusterSecret,
                tls,
                members,
                removedSessions,
                startOfDayCommands,
                renamedSymbols,
                revision);
    }

    public ClusterConfig withAccounts(List<Account> newAccounts) {
        return new ClusterConfig(
                day,
                settings,
                nodes,
                listings,
                newAccounts,
                clusterSecret,
                tls,
                members,
                removedSessions,
                startOfDayCommands,
                renamedSymbols,
                revision);
    }

    public ClusterConfig withMembers(List<MemberRules> newMembers) {
        return new ClusterConfig(
                day,
                settings,
                nodes,
                listings,
                accounts,
                clusterSecret,
                tls,
                newMembers,
                removedSessions,
                startOfDayCommands,
                renamedSymbols,
                revision);
    }

    public ClusterConfig withTls(TlsSettings newTls) {
        return new ClusterConfig(
                day,
                settings,
                nodes,
                listings,
                accounts,
                clusterSecret,
                newTls,
                members,
                removedSessions,
                startOfDayCommands,
                renamedSymbols,
                revision);
    }

    public ClusterConfig withSettings(ClusterSettings newSettings) {
        return new ClusterConfig(
                day,
                newSettings,
                nodes,
                listings,
                accounts,
                clusterSecret,
                tls,
                members,
                removedSessions,
                startOfDayCommands,
                renamedSymbols,
                revision);
    }

    public int getPartitionCount() {
        return getNodes(NodeKind.REPLICA).stream()
                        .mapToInt(NodeConfig::partition)
                        .max()
                        .orElse(-1)
                + 1;
    }

    /** Returns the nodes of {@code kind}, in the order of the cluster file. */
    public List<NodeConfig> getNodes(NodeKind kind) {
        return nodes.stream().filter(node -> node.kind() == kind).toList();
    }

    /** Returns the three replicas of {@code partition}. A replica's index in this list identifies it to its peers. */
    public List<NodeConfig> getReplicas(int partition) {
        return nodes.stream()
                .filter(node -> node.kind() == NodeKind.REPLICA && node.partition() == partition)
                .toList();
    }

    public int getFixShardCount() {
        return getNodes(NodeKind.FIX_GATEWAY).size() / NodeCounts.REPLICAS_PER_PARTITION;
    }

    /** Returns the nodes of {@code shard}. In the cluster file, every three consecutive FIX gateways are a shard. */
    public List<NodeConfig> getFixGateways(int shard) {
        int firstIndex = shard * NodeCounts.REPLICAS_PER_PARTITION;
        return getNodes(NodeKind.FIX_GATEWAY).subList(firstIndex, firstIndex + NodeCounts.REPLICAS_PER_PARTITION);
    }

    /** Returns the three nodes of each partition, and then of each FIX shard. */
    public List<List<NodeConfig>> listReplicaSets() {
        return Stream.concat(
                        IntStream.range(0, getPartitionCount()).mapToObj(this::getReplicas),
                        IntStream.range(0, getFixShardCount()).mapToObj(this::getFixGateways))
                .toList();
    }

    public int getFixShard(NodeConfig fixGateway) {
        List<String> names =
                getNodes(NodeKind.FIX_GATEWAY).stream().map(NodeConfig::name).toList();
        return names.indexOf(fixGateway.name()) / NodeCounts.REPLICAS_PER_PARTITION;
    }

    /** Returns the shard of a FIX account. A member's accounts share one, so its drop copies know its ClOrdIDs. */
    public int getFixShard(Account account) {
        return getMemberFixShard(account.member());
    }

    /** Returns the shard of the FIX accounts that {@code member} has or had. */
    public int getMemberFixShard(String member) {
        if (getFixShardCount() == 0) {
            throw new IllegalArgumentException("the cluster has no node of kind fix-gateway");
        }
        return Math.floorMod(member.hashCode(), getFixShardCount());
    }

    /** Returns the endpoints at which a FIX account can log on. */
    public List<Endpoint> getFixEndpoints(Account account) {
        return getFixGateways(getFixShard(account)).stream()
                .map(node -> node.getEndpoint(Service.FIX))
                .toList();
    }

    public List<Account> getAccounts(AccessProtocol protocol) {
        return accounts.stream()
                .filter(account -> account.protocol() == protocol)
                .toList();
    }

    /** Returns the rules of every member that has an account, by name, with the defaults for those without a row. */
    public Map<String, MemberRules> getMemberRules() {
        Map<String, MemberRules> rulesByMember = new LinkedHashMap<>();
        members.forEach(rules -> rulesByMember.put(rules.member(), rules));
        accounts.forEach(account -> rulesByMember.computeIfAbsent(account.member(), MemberRules::createDefault));
        return rulesByMember;
    }

    /** Returns the name of the replica set that {@code node} belongs to or follows, or an empty string. */
    public String getReplicaSetName(NodeConfig node) {
        if (node.kind() == NodeKind.FIX_GATEWAY) {
            return formatFixShardName(getFixShard(node));
        }
        return node.kind().hasPartition() ? formatPartitionName(node.partition()) : "";
    }

    public static String formatPartitionName(int partition) {
        return "partition-" + partition;
    }

    public static String formatFixShardName(int shard) {
        return "fix-shard-" + shard;
    }

    public NodeIdentity getNodeIdentity(NodeConfig node) {
        return new NodeIdentity(node.name(), day.toString(), getReplicaSetName(node));
    }

    /** Describes two symbols, or two members, whose names differ only in case, if there are any. */
    public Optional<String> findCaseConflict() {
        return Names.findSymbolConflict(List.of(), listSymbols())
                .or(() -> Names.findCaseConflict(
                        "member", List.of(), getMemberRules().keySet()));
    }

    /** Returns the recovery number whose ranges the day starts in. It is 0 unless the date has begun before. */
    public int getFirstRecoveryNumber() {
        return findFirstRecoveryNumber(startOfDayCommands);
    }

    static int findFirstRecoveryNumber(List<MarketCommand> startOfDayCommands) {
        return startOfDayCommands.stream()
                .filter(command -> command.action() == MarketCommand.Action.RENUMBER)
                .mapToInt(command -> Integer.parseInt(command.target()))
                .reduce(0, Math::max);
    }

    public List<String> listSymbols() {
        return listings.stream().map(Listing::symbol).toList();
    }

    /** Returns what {@code node} authenticates with when it connects to another node. */
    public Credentials getNodeCredentials(NodeConfig node) {
        return new Credentials(node.name(), clusterSecret);
    }

    @Override
    public String toString() {
        return "cluster of " + nodes.size() + " nodes on trading day " + tradingDay();
    }
}
