package com.wakefield.wex.gateway;

import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsEncoder;
import java.util.List;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Passes one partition's reports to the member connections that read them. Live and replayed reports, from any number
 * of replicas, take the same path: a stream accepts only its next report, and a stream that is behind causes a replay.
 */
final class ReportRouter {
    private final Int2ObjectHashMap<Subscription> subscriptionsBySession = new Int2ObjectHashMap<>();
    private final SubscribeReportsEncoder subscribeEncoder = new SubscribeReportsEncoder();
    private final UnsubscribeReportsEncoder unsubscribeEncoder = new UnsubscribeReportsEncoder();
    private List<ReplicaLink> sources = List.of();

    private static final class Subscription {
        private final int session;
        private final int[] pendingReplayCounts = new int[NodeCounts.REPLICAS_PER_PARTITION];
        private ReportStream[] streams = {};

        Subscription(int session) {
            this.session = session;
        }
    }

    List<ReplicaLink> getSources() {
        return sources;
    }

    boolean hasSubscriptions() {
        return !subscriptionsBySession.isEmpty();
    }

    void setSources(List<ReplicaLink> newSources) {
        if (newSources.equals(sources)) {
            return;
        }
        List<ReplicaLink> removedSources =
                sources.stream().filter(source -> !newSources.contains(source)).toList();
        List<ReplicaLink> addedSources =
                newSources.stream().filter(source -> !sources.contains(source)).toList();
        sources = newSources;
        // Hedges are frequent on a busy host, so nothing here allocates per session.
        for (ReplicaLink source : removedSources) {
            subscriptionsBySession.values().forEach(subscription -> unsubscribe(source, subscription));
        }
        for (ReplicaLink source : addedSources) {
            for (Subscription subscription : subscriptionsBySession.values()) {
                for (ReportStream stream : subscription.streams) {
                    subscribe(source, subscription, stream);
                }
            }
        }
        subscriptionsBySession.values().forEach(this::requestReplaysFromAllSources);
    }

    void addStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.computeIfAbsent(stream.getSession(), Subscription::new);
        subscription.streams = ArrayUtil.add(subscription.streams, stream);
        sources.forEach(source -> subscribe(source, subscription, stream));
    }

    void removeStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.get(stream.getSession());
        subscription.streams = ArrayUtil.remove(subscription.streams, stream);
        if (subscription.streams.length == 0) {
            subscriptionsBySession.remove(stream.getSession());
            sources.forEach(source -> unsubscribe(source, subscription));
        }
    }

    void disconnectMembers(String cause) {
        for (Subscription subscription : subscriptionsBySession.values()) {
            for (ReportStream stream : subscription.streams) {
                stream.disconnectMember(cause);
            }
        }
    }

    /** Restarts the replay of a stream whose member has resumed reading. */
    void resumeStream(ReportStream stream) {
        requestReplaysFromAllSources(subscriptionsBySession.get(stream.getSession()));
    }

    void onReport(ReplicaLink source, Frame frame, ReportDecoder report) {
        Subscription subscription = subscriptionsBySession.get(report.session());
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                if (!stream.offer(frame, report.reportSequence())) {
                    requestReplays(source, subscription);
                }
            }
        }
    }

    void onSessionStatus(ReplicaLink source, SessionStatusDecoder status) {
        Subscription subscription = subscriptionsBySession.get(status.session());
        if (subscription == null) {
            return;
        }
        if (Booleans.decode(status.endsReplay()) && subscription.pendingReplayCounts[source.getIndex()] > 0) {
            subscription.pendingReplayCounts[source.getIndex()]--;
        }
        for (ReportStream stream : subscription.streams) {
            stream.onStatus(status);
        }
        requestReplaysFromAllSources(subscription);
    }

    private void requestReplaysFromAllSources(Subscription subscription) {
        for (int index = 0; index < sources.size(); index++) {
            requestReplays(sources.get(index), subscription);
        }
    }

    private void requestReplays(ReplicaLink source, Subscription subscription) {
        if (subscription.pendingReplayCounts[source.getIndex()] == 0 && sources.contains(source)) {
            for (ReportStream stream : subscription.streams) {
                if (stream.needsReplay()) {
                    subscribe(source, subscription, stream);
                }
            }
        }
    }

    private void subscribe(ReplicaLink source, Subscription subscription, ReportStream stream) {
        subscription.pendingReplayCounts[source.getIndex()]++;
        source.getConnection()
                .append(subscribeEncoder)
                .session(subscription.session)
                .nextReportSequence(stream.getReplaySequence());
    }

    private void unsubscribe(ReplicaLink source, Subscription subscription) {
        subscription.pendingReplayCounts[source.getIndex()] = 0;
        if (source.getConnection().isOpen()) {
            source.getConnection().append(unsubscribeEncoder).session(subscription.session);
        }
    }
}
