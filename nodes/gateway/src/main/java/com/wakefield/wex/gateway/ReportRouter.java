package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.NodeCounts;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentDecoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsEncoder;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Passes one partition's reports to the member connections that read them. Live and replayed reports, from any number
 * of replicas, take the same path: a stream accepts only its next report, and a stream that is behind causes a replay.
 *
 * <p>A replica can be current and yet unable to read its old reports. So a session whose replay does not advance is
 * subscribed at all replicas until that replay ends.
 */
final class ReportRouter {
    private static final long PROGRESS_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int STALLED_CHECK_COUNT = 2;

    /** While other replays advance, this one is probably queued behind them, and more sources would only add load. */
    private static final int QUEUED_CHECK_COUNT = 20;

    private final Int2ObjectHashMap<Subscription> subscriptionsBySession = new Int2ObjectHashMap<>();
    private final SubscribeReportsEncoder subscribeEncoder = new SubscribeReportsEncoder();
    private final UnsubscribeReportsEncoder unsubscribeEncoder = new UnsubscribeReportsEncoder();
    private List<ReplicaLink> sources = List.of();
    private List<ReplicaLink> candidates = List.of();

    private static final class Subscription {
        private final int session;
        private final int[] pendingReplayCounts = new int[NodeCounts.REPLICAS_PER_PARTITION];
        private ReportStream[] streams = {};
        private boolean usesAllCandidates;
        private long replaySequence;
        private int stalledCheckCount;

        Subscription(int session) {
            this.session = session;
        }

        /** Returns the first report that a stream is waiting for and can take, or 0. */
        long findReplaySequence() {
            long sequence = 0;
            for (ReportStream stream : streams) {
                if (stream.needsReplay() && (sequence == 0 || stream.getNextSequence() < sequence)) {
                    sequence = stream.getNextSequence();
                }
            }
            return sequence;
        }
    }

    ReportRouter(EventLoop loop) {
        loop.createTimer(this::checkReplayProgress).scheduleRepeating(PROGRESS_CHECK_INTERVAL_NS);
    }

    List<ReplicaLink> getCandidates() {
        return candidates;
    }

    List<ReplicaLink> getSources() {
        return sources;
    }

    boolean hasSubscriptions() {
        return !subscriptionsBySession.isEmpty();
    }

    /** {@code newCandidates} has one link to each serving replica, and includes {@code newSources}. */
    void setSources(List<ReplicaLink> newSources, List<ReplicaLink> newCandidates) {
        List<ReplicaLink> oldSources = sources;
        List<ReplicaLink> oldCandidates = candidates;
        sources = newSources;
        candidates = newCandidates;
        boolean hasNewSources = !newSources.equals(oldSources);
        for (Subscription subscription : subscriptionsBySession.values()) {
            if (hasNewSources || subscription.usesAllCandidates) {
                moveSubscription(subscription, subscription.usesAllCandidates ? oldCandidates : oldSources, oldSources);
            }
        }
    }

    void addStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.computeIfAbsent(stream.getSession(), Subscription::new);
        subscription.streams = ArrayUtil.add(subscription.streams, stream);
        getSources(subscription).forEach(source -> subscribe(source, subscription, stream));
    }

    void removeStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.get(stream.getSession());
        subscription.streams = ArrayUtil.remove(subscription.streams, stream);
        if (subscription.streams.length == 0) {
            subscriptionsBySession.remove(stream.getSession());
            getSources(subscription).forEach(source -> unsubscribe(source, subscription));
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

    /** Asks for a status of the stream's session that is newer than the last. */
    void requestStatus(ReportStream stream) {
        stream.requestNewerStatus();
        resumeStream(stream);
    }

    void onReport(ReplicaLink source, Frame frame, ReportDecoder report) {
        Subscription subscription = subscriptionsBySession.get(report.session());
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                boolean isDone = stream.offer(frame, report.reportSequence());
                stream.onLinkProgress(source.getConnection(), report.reportSequence(), false);
                if (!isDone) {
                    requestReplays(source, subscription);
                }
            }
        }
    }

    void onClockStep(ClockStepDecoder step) {
        Subscription subscription = subscriptionsBySession.get(step.session());
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                stream.onClockStep(step);
            }
        }
    }

    void onSegment(StreamSegmentDecoder segment) {
        Subscription subscription = subscriptionsBySession.get(segment.session());
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                stream.onSegment(segment);
            }
        }
    }

    void onReportsSkipped(ReplicaLink source, int session) {
        Subscription subscription = subscriptionsBySession.get(session);
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                stream.onReportsSkipped(source.getConnection());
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
            stream.onLinkProgress(source.getConnection(), status.lastReportSequence(), true);
        }
        requestReplaysFromAllSources(subscription);
    }

    private List<ReplicaLink> getSources(Subscription subscription) {
        return subscription.usesAllCandidates ? candidates : sources;
    }

    /** Hedges are frequent on a busy host, so this does not allocate. */
    private void moveSubscription(Subscription subscription, List<ReplicaLink> oldLinks, List<ReplicaLink> oldSources) {
        List<ReplicaLink> newLinks = getSources(subscription);
        for (int index = 0; index < oldLinks.size(); index++) {
            if (!newLinks.contains(oldLinks.get(index))) {
                unsubscribe(oldLinks.get(index), subscription);
            }
        }
        for (int index = 0; index < newLinks.size(); index++) {
            ReplicaLink link = newLinks.get(index);
            // A subscription also makes a new source repeat the acknowledgement that was ignored before.
            if (!oldLinks.contains(link) || (sources.contains(link) && !oldSources.contains(link))) {
                for (ReportStream stream : subscription.streams) {
                    subscribe(link, subscription, stream);
                }
            }
        }
        requestReplaysFromAllSources(subscription);
    }

    private void checkReplayProgress() {
        boolean hasSourceProgress = false;
        for (Subscription subscription : subscriptionsBySession.values()) {
            long previousSequence = subscription.replaySequence;
            subscription.replaySequence = subscription.findReplaySequence();
            boolean isUnchanged = subscription.replaySequence == previousSequence;
            subscription.stalledCheckCount =
                    isUnchanged && previousSequence != 0 ? subscription.stalledCheckCount + 1 : 0;
            hasSourceProgress |= !isUnchanged && previousSequence != 0 && !subscription.usesAllCandidates;
        }
        int maxCheckCount = hasSourceProgress ? QUEUED_CHECK_COUNT : STALLED_CHECK_COUNT;
        for (Subscription subscription : subscriptionsBySession.values()) {
            if (subscription.usesAllCandidates
                    ? subscription.replaySequence == 0
                    : subscription.stalledCheckCount >= maxCheckCount) {
                List<ReplicaLink> oldLinks = getSources(subscription);
                subscription.usesAllCandidates = !subscription.usesAllCandidates;
                moveSubscription(subscription, oldLinks, sources);
            }
        }
    }

    private void requestReplaysFromAllSources(Subscription subscription) {
        List<ReplicaLink> links = getSources(subscription);
        for (int index = 0; index < links.size(); index++) {
            requestReplays(links.get(index), subscription);
        }
    }

    private void requestReplays(ReplicaLink source, Subscription subscription) {
        if (subscription.pendingReplayCounts[source.getIndex()] == 0
                && getSources(subscription).contains(source)) {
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
                .nextReportSequence(stream.getReplaySequence())
                .maxReportCount(stream.getMaxReplayCount())
                .segmentCount(stream.getHistory().size());
    }

    private void unsubscribe(ReplicaLink source, Subscription subscription) {
        subscription.pendingReplayCounts[source.getIndex()] = 0;
        if (source.getConnection().isOpen()) {
            source.getConnection().append(unsubscribeEncoder).session(subscription.session);
        }
    }
}
