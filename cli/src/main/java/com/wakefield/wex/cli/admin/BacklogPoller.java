package com.wakefield.wex.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.Backlogs;
import com.wakefield.wex.admin.DeliveryOperations.ItchReaderState;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnd;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnds;
import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.server.MaintenanceOperations.NodeState;
import com.wakefield.wex.transport.system.BlockingProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Asks the nodes which readers lack output of a day that has ended in every journal. */
final class BacklogPoller {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(2);

    /** A reader may have left logins at several gateways. */
    private static final Comparator<Backlog> MOST_CURRENT_FIRST =
            Comparator.comparing((Backlog backlog) -> !backlog.connected()).thenComparingLong(Backlog::count);

    private final AdminClient client;
    private final ClusterConfig config;
    private final StreamEnds streamEnds;
    private final List<NodeConfig> removedPublishers;

    private final Set<NodeConfig> failedPublishers = new HashSet<>();
    private final Set<String> reportedReaders = new HashSet<>();
    private final Set<Integer> unservedPartitions = new TreeSet<>();

    enum State {
        COMPLETE,
        /** Connected, or served by a running node, so waiting may help. */
        LAGGING,
        ABSENT
    }

    /** {@code reader} is an account or a set of nodes. {@code problem} applies unless it is complete. */
    record Delivery(String reader, State state, String problem) {}

    BacklogPoller(AdminClient client, int nextPartitionCount) {
        this.client = client;
        this.config = client.getConfig();
        this.removedPublishers = config.getNodes(NodeKind.PUBLISHER).stream()
                .filter(node -> node.partition() >= nextPartitionCount)
                .toList();
        List<Integer> sessions = new ArrayList<>(config.removedSessions().keySet());
        config.accounts().stream()
                .filter(account -> account.protocol().isTrading())
                .forEach(account -> sessions.add(account.session()));
        NodeReplies<StreamEnds> ends = new Primaries(client)
                .callPrimaries(DeliveryOperations.READ_STREAM_ENDS, new DeliveryOperations.Sessions(sessions));
        this.streamEnds = new StreamEnds(Primaries.requireAll(ends).values().stream()
                .flatMap(reply -> reply.ends().stream())
                // On a date that has begun again, every stream starts with a notice.
                .filter(end -> config.getFirstRecoveryNumber() == 0
                        || end.lastReportSequence() != Recoveries.moveCounter(1, config.getFirstRecoveryNumber()))
                .toList());
    }

    /** Returns the state of each known reader, or nothing if another command has begun the next day. */
    Optional<List<Delivery>> pollDeliveries() {
        List<NodeConfig> nodes = Stream.of(NodeKind.GATEWAY, NodeKind.FIX_GATEWAY, NodeKind.PUBLISHER)
                .flatMap(kind -> config.getNodes(kind).stream())
                .toList();
        Map<NodeConfig, Backlogs> replies = client.callNodes(nodes, DeliveryOperations.POLL_BACKLOGS, streamEnds)
                .replies();
        int dayCounter = config.day().dayCounter();
        if (replies.values().stream().anyMatch(reply -> reply.dayCounter() > dayCounter)) {
            return Optional.empty();
        }
        replies.values().removeIf(reply -> reply.dayCounter() < dayCounter);

        List<Delivery> deliveries = describeAccounts(replies);
        deliveries.forEach(delivery -> reportedReaders.add(delivery.reader()));
        deliveries.add(describeGateways(replies));
        for (int shard = 0; shard < config.getFixShardCount(); shard++) {
            deliveries.add(describeShard(shard, replies));
        }
        config.getNodes(NodeKind.PUBLISHER).stream()
                .collect(groupingBy(NodeConfig::partition))
                .values()
                .forEach(publishers -> deliveries.add(describeItchSession(publishers, replies)));
        deliveries.addAll(pollRemovedItchReaders());
        deliveries.addAll(pollCopies());
        return Optional.of(deliveries);
    }

    /**
     * Returns the usernames of the sessions and drop copies that have reports, and whose state no poll has returned.
     */
    List<String> listUnconfirmedReaders() {
        Set<Integer> sessions = findSessionsWithReports();
        Map<Integer, String> membersBySession = new HashMap<>(config.removedSessions());
        config.accounts().forEach(account -> membersBySession.put(account.session(), account.member()));
        membersBySession.keySet().retainAll(sessions);
        return config.accounts().stream()
                .filter(account -> switch (account.protocol()) {
                    case DROP_COPY, FIX_DROP_COPY -> membersBySession.containsValue(account.member());
                    default -> sessions.contains(account.session());
                })
                .map(account -> account.credentials().username())
                .filter(reader -> !reportedReaders.contains(reader))
                .toList();
    }

    /** Returns the partitions that the next day removes, and none of whose publishers has answered the last poll. */
    List<Integer> listUnservedPartitions() {
        return List.copyOf(unservedPartitions);
    }

    private Set<Integer> findSessionsWithReports() {
        return streamEnds.ends().stream().map(StreamEnd::session).collect(toSet());
    }

    private List<Delivery> pollCopies() {
        List<NodeConfig> nodes = Stream.of(NodeKind.REPLICA, NodeKind.FIX_GATEWAY)
                .flatMap(kind -> config.getNodes(kind).stream())
                .toList();
        Map<NodeConfig, NodeState> states = client.callNodes(
                        nodes, MaintenanceOperations.STATE, new Empty(), STATE_TIMEOUT)
                .replies();
        List<Delivery> deliveries = new ArrayList<>();
        for (int partition = 0; partition < config.getPartitionCount(); partition++) {
            deliveries.add(FullCopies.describeSet(
                    ClusterConfig.formatPartitionName(partition), config.getReplicas(partition), states));
        }
        for (int shard = 0; shard < config.getFixShardCount(); shard++) {
            deliveries.add(FullCopies.describeSet(
                    ClusterConfig.formatFixShardName(shard), config.getFixGateways(shard), states));
        }
        return deliveries;
    }

    /** No publisher serves the session of a removed partition on the next day. */
    private List<Delivery> pollRemovedItchReaders() {
        Map<String, List<ItchReaderState>> statesByReader = new TreeMap<>();
        Map<NodeConfig, DeliveryOperations.ItchReaders> replies = client.callNodes(
                        removedPublishers, DeliveryOperations.POLL_ITCH_READERS, new Empty())
                .replies();
        replies.forEach((node, reply) -> {
            for (ItchReaderState state : reply.readers()) {
                String reader = state.username() + " in the ITCH session of partition " + node.partition();
                statesByReader
                        .computeIfAbsent(reader, unused -> new ArrayList<>())
                        .add(state);
            }
        });
        removedPublishers.forEach(node -> unservedPartitions.add(node.partition()));
        replies.keySet().forEach(node -> unservedPartitions.remove(node.partition()));
        List<Delivery> deliveries = new ArrayList<>();
        statesByReader.forEach((reader, states) -> deliveries.add(describeItchReader(reader, states)));
        removedPublishers.forEach(node -> deliveries.add(describeRemovedPublisher(node, replies.keySet())));
        return deliveries;
    }

    /** The readers of a failed publisher count as lagging once, which gives them time to move to one that answers. */
    private Delivery describeRemovedPublisher(NodeConfig publisher, Set<NodeConfig> answeringPublishers) {
        State state = State.COMPLETE;
        if (!answeringPublishers.contains(publisher)) {
            boolean hasAlternative =
                    answeringPublishers.stream().anyMatch(other -> other.partition() == publisher.partition());
            state = hasAlternative && failedPublishers.add(publisher) ? State.LAGGING : State.ABSENT;
        }
        return new Delivery("the ITCH readers of " + publisher.name(), state, "no reply from that publisher");
    }

    private static Delivery describeItchReader(String reader, List<ItchReaderState> states) {
        if (states.stream().anyMatch(ItchReaderState::connected)) {
            return new Delivery(reader, State.LAGGING, "unconfirmed End of Session, connected");
        }
        State state = states.stream().anyMatch(ItchReaderState::complete) ? State.COMPLETE : State.ABSENT;
        return new Delivery(reader, state, "unconfirmed End of Session, not connected");
    }

    private List<Delivery> describeAccounts(Map<NodeConfig, Backlogs> replies) {
        Map<Integer, List<Backlog>> backlogsBySession = replies.entrySet().stream()
                .filter(reply -> reply.getKey().kind() != NodeKind.PUBLISHER)
                .flatMap(reply -> reply.getValue().backlogs().stream())
                .collect(groupingBy(Backlog::reader));
        Set<Integer> sessionsWithReports = findSessionsWithReports();
        List<Delivery> deliveries = new ArrayList<>();
        for (Account account : config.accounts()) {
            String reader = account.credentials().username();
            List<Backlog> backlogs = backlogsBySession.get(account.session());
            if (backlogs != null) {
                Backlog backlog = Collections.min(backlogs, MOST_CURRENT_FIRST);
                if (backlog.count() == 0
                        && !backlog.connected()
                        && !account.protocol().isFix()) {
                    // The count of a closed native login omits its socket's send queue, so it confirms nothing.
                    continue;
                }
                State state = backlog.connected() ? State.LAGGING : State.ABSENT;
                String problem = backlog.count() + (account.protocol().isFix() ? " unconfirmed" : " unsent")
                        + " reports, " + (backlog.connected() ? "connected" : "not connected");
                deliveries.add(new Delivery(reader, backlog.count() == 0 ? State.COMPLETE : state, problem));
            } else if (sessionsWithReports.contains(account.session())) {
                deliveries.add(new Delivery(reader, State.ABSENT, "no node that answers knows which reports it has"));
            }
        }
        return deliveries;
    }

    /** The members of a gateway that does not answer move to one that does. */
    private Delivery describeGateways(Map<NodeConfig, Backlogs> replies) {
        List<NodeConfig> silentGateways = new ArrayList<>(config.getNodes(NodeKind.GATEWAY));
        boolean hasAlternative = silentGateways.removeIf(replies::containsKey);
        State state = State.COMPLETE;
        if (!silentGateways.isEmpty()) {
            state = !hasAlternative && hasUnresponsiveNode(silentGateways, replies) ? State.LAGGING : State.ABSENT;
        }
        return new Delivery("native sessions", state, "no reply from " + NodeConfig.formatNames(silentGateways));
    }

    private Delivery describeShard(int shard, Map<NodeConfig, Backlogs> replies) {
        List<NodeConfig> nodes = config.getFixGateways(shard);
        State state = State.COMPLETE;
        if (selectReplies(nodes, replies).noneMatch(Backlogs::serving)) {
            state = hasUnresponsiveNode(nodes, replies) ? State.LAGGING : State.ABSENT;
        }
        return new Delivery("the sessions of FIX shard " + shard, state, "no primary answers");
    }

    /** One publisher is enough, because it serves the ended session on later days. */
    private static Delivery describeItchSession(List<NodeConfig> publishers, Map<NodeConfig, Backlogs> replies) {
        List<Backlog> backlogs = selectReplies(publishers, replies)
                .flatMap(reply -> reply.backlogs().stream())
                .toList();
        State state = State.COMPLETE;
        if (backlogs.stream().noneMatch(backlog -> backlog.count() == 0)) {
            state = !backlogs.isEmpty() || hasUnresponsiveNode(publishers, replies) ? State.LAGGING : State.ABSENT;
        }
        return new Delivery(
                "the ITCH session of partition " + publishers.get(0).partition(),
                state,
                "its end is not stored at " + NodeConfig.formatNames(publishers));
    }

    private static Stream<Backlogs> selectReplies(List<NodeConfig> nodes, Map<NodeConfig, Backlogs> replies) {
        return nodes.stream().map(replies::get).filter(Objects::nonNull);
    }

    /** The kernel accepts connections for a paused process, but not for one that is down. */
    private static boolean hasUnresponsiveNode(List<NodeConfig> nodes, Map<NodeConfig, Backlogs> replies) {
        return nodes.stream()
                .anyMatch(node -> !replies.containsKey(node)
                        && BlockingProbe.isListening(node.getEndpoint(Service.ADMIN), CONNECT_TIMEOUT_MS));
    }
}
