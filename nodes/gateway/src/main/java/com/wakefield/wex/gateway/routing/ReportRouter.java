package com.wakefield.wex.gateway.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ClockStepDecoder;
import com.wakefield.wex.protocol.codec.RegisterSessionEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StartLiveReportsEncoder;
import com.wakefield.wex.protocol.codec.StopLiveReportsEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentDecoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.ArrayUtil;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes one partition's reports to the member connections that read them. Live and replayed reports, from any number
 * of replicas, take the same path: a stream accepts only its next report, and a stream that is behind causes a replay.
 *
 * <p>Every replica knows this gateway's sessions, and one, the <i>source</i>, sends their live reports. A new source
 * continues at the journal position that the old one had reached. So a change costs work only for the <i>tracked</i>
 * sessions: those that await a status or a replay, and those that a drop copy merges.
 *
 * <p>A replica can be current and yet unable to read its old reports. So a replay that does not advance is requested
 * from all replicas.
 */
public final class ReportRouter {
    private static final long PROGRESS_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int STALLED_CHECK_COUNT = 2;

    /** While other replays advance, this one is probably queued behind them, and more sources would only add load. */
    private static final int QUEUED_CHECK_COUNT = 20;

    private final Int2ObjectHashMap<Subscription> subscriptionsBySession = new Int2ObjectHashMap<>();
    private final Set<Subscription> trackedSubscriptions = new LinkedHashSet<>();
    private final List<Connection> connections = new ArrayList<>();
    private final RegisterSessionEncoder registerEncoder = new RegisterSessionEncoder();
    private final SubscribeReportsEncoder subscribeEncoder = new SubscribeReportsEncoder();
    private final UnsubscribeReportsEncoder unsubscribeEncoder = new UnsubscribeReportsEncoder();
    private List<ReplicaLink> candidates = List.of();
    private @Nullable ReplicaLink source;

    /** The source, from its echo of {@link #startNumber}. Its earlier messages can precede a gap. */
    private @Nullable ReplicaLink liveSource;

    private long startNumber;
    private List<Long> historyIds = List.of();

    /**
     * The live frames of the entries before this journal position have arrived, for each session that is not tracked.
     */
    private long livePosition;

    private static final class Subscription {
        private final int session;
        private final int[] pendingReplayCounts = new int[NodeCounts.REPLICAS_PER_PARTITION];
        private ReportStream[] streams = {};
        private boolean awaitsStatus;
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

        boolean needsTracking() {
            boolean isNeeded = awaitsStatus || usesAllCandidates;
            for (int count : pendingReplayCounts) {
                isNeeded |= count > 0;
            }
            for (ReportStream stream : streams) {
                isNeeded |= stream.isMerged() || stream.needsReplay();
            }
            return isNeeded;
        }
    }

    public ReportRouter(EventLoop loop) {
        loop.createTimer(this::checkReplayProgress).scheduleRepeating(PROGRESS_CHECK_INTERVAL_NS);
    }

    List<ReplicaLink> getCandidates() {
        return candidates;
    }

    @Nullable
    ReplicaLink getSource() {
        return source;
    }

    /** Returns the histories of the latest source. */
    public List<Long> getHistoryIds() {
        return historyIds;
    }

    /** Returns how often a replica has become the source. */
    public long getSourceChangeCount() {
        return startNumber;
    }

    /** Registers all sessions on a new connection to a replica. */
    void onLinkOpen(Connection connection) {
        connections.removeIf(Connection::isClosed);
        connections.add(connection);
        subscriptionsBySession.forEachInt(
                (session, subscription) -> connection.append(registerEncoder).session(session));
    }

    /** {@code newCandidates} has one link to each serving replica, and includes {@code newSource}. */
    void setSource(@Nullable ReplicaLink newSource, List<ReplicaLink> newCandidates) {
        ReplicaLink oldSource = source;
        List<ReplicaLink> oldCandidates = candidates;
        source = newSource;
        candidates = newCandidates;
        boolean hasNewHistory = newSource != null && !newSource.getHistoryIds().equals(historyIds);
        if (hasNewHistory) {
            // After a cold election, each login has to be renewed, which its next status causes.
            historyIds = requireNonNull(newSource).getHistoryIds();
            subscriptionsBySession.values().forEach(this::awaitStatus);
        }
        for (ReplicaLink link : oldCandidates) {
            if (!newCandidates.contains(link) || (link == oldSource && link != newSource)) {
                stopReports(link);
            }
        }
        if (newSource != oldSource || hasNewHistory) {
            liveSource = null;
            if (newSource != null) {
                startLiveReports(newSource);
            }
        }
        for (Subscription subscription : trackedSubscriptions) {
            if (subscription.usesAllCandidates) {
                requestReplays(subscription);
            }
        }
    }

    void onLiveReportsStarted(ReplicaLink link, long echoedStartNumber) {
        if (link == source && echoedStartNumber == startNumber) {
            liveSource = link;
        }
    }

    /**
     * {@code link} has applied the entries before {@code appliedPosition}. Returns whether their reports have arrived,
     * or no session reads any.
     */
    public boolean onAck(ReplicaLink link, long appliedPosition) {
        if (link == liveSource) {
            livePosition = appliedPosition;
        }
        return link == liveSource || subscriptionsBySession.isEmpty();
    }

    public void addStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.get(stream.getSession());
        if (subscription == null) {
            subscription = new Subscription(stream.getSession());
            subscriptionsBySession.put(stream.getSession(), subscription);
            connections.forEach(connection -> connection.append(registerEncoder).session(stream.getSession()));
        }
        subscription.streams = ArrayUtil.add(subscription.streams, stream);
        awaitStatus(subscription);
        if (source != null) {
            subscribe(source, subscription, stream);
        }
    }

    public void removeStream(ReportStream stream) {
        Subscription subscription = subscriptionsBySession.get(stream.getSession());
        subscription.streams = ArrayUtil.remove(subscription.streams, stream);
        if (subscription.streams.length == 0) {
            subscriptionsBySession.remove(stream.getSession());
            trackedSubscriptions.remove(subscription);
            connections.forEach(
                    connection -> connection.append(unsubscribeEncoder).session(stream.getSession()));
        }
    }

    /** A recovered journal uses positions again, and may lack reports that the members have. */
    public void disconnectMembers(String cause) {
        livePosition = 0;
        for (Subscription subscription : subscriptionsBySession.values()) {
            for (ReportStream stream : subscription.streams) {
                stream.disconnectMember(cause);
            }
        }
    }

    /** Restarts the replay of a stream whose member has resumed reading. */
    public void resumeStream(ReportStream stream) {
        requestReplays(subscriptionsBySession.get(stream.getSession()));
    }

    /** Asks for a status of the stream's session that is newer than the last. */
    public void requestStatus(ReportStream stream) {
        stream.requestNewerStatus();
        resumeStream(stream);
    }

    void onReport(ReplicaLink link, Frame frame, ReportDecoder report) {
        Subscription subscription = subscriptionsBySession.get(report.session());
        if (subscription != null) {
            for (ReportStream stream : subscription.streams) {
                boolean isDone = stream.offer(frame, report.reportSequence());
                stream.onLinkProgress(link.getConnection(), report.reportSequence(), false);
                if (!isDone) {
                    requestReplays(subscription);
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

    void onReportsSkipped(ReplicaLink link, int session) {
        Subscription subscription = subscriptionsBySession.get(session);
        if (subscription != null) {
            if (link == source) {
                awaitStatus(subscription);
            }
            for (ReportStream stream : subscription.streams) {
                stream.onReportsSkipped(link.getConnection());
            }
        }
    }

    void onSessionStatus(ReplicaLink link, SessionStatusDecoder status) {
        Subscription subscription = subscriptionsBySession.get(status.session());
        if (subscription == null) {
            return;
        }
        if (Booleans.decode(status.endsReplay()) && subscription.pendingReplayCounts[link.getIndex()] > 0) {
            subscription.pendingReplayCounts[link.getIndex()]--;
        }
        boolean isLive = link == liveSource;
        if (isLive) {
            subscription.awaitsStatus = false;
            // The source can be behind the previous one, which never had this session.
            livePosition = Math.min(livePosition, status.appliedPosition());
        }
        for (ReportStream stream : subscription.streams) {
            stream.onStatus(status);
            stream.onLinkProgress(link.getConnection(), status.lastReportSequence(), isLive);
        }
        requestReplays(subscription);
        if (!subscription.needsTracking()) {
            trackedSubscriptions.remove(subscription);
        }
    }

    private void startLiveReports(ReplicaLink link) {
        link.getConnection()
                .append(new StartLiveReportsEncoder())
                .position(livePosition)
                .startNumber(++startNumber);
        for (Subscription subscription : trackedSubscriptions) {
            if (subscription.needsTracking()) {
                subscription.awaitsStatus = true;
                for (ReportStream stream : subscription.streams) {
                    subscribe(link, subscription, stream);
                }
            }
        }
    }

    private void stopReports(ReplicaLink link) {
        if (link.getConnection().isOpen()) {
            link.getConnection().append(new StopLiveReportsEncoder());
        }
        for (Subscription subscription : trackedSubscriptions) {
            subscription.awaitsStatus |= subscription.pendingReplayCounts[link.getIndex()] > 0 && link == liveSource;
            subscription.pendingReplayCounts[link.getIndex()] = 0;
            for (ReportStream stream : subscription.streams) {
                stream.onReportsSkipped(link.getConnection());
            }
        }
    }

    private void awaitStatus(Subscription subscription) {
        subscription.awaitsStatus = true;
        trackedSubscriptions.add(subscription);
    }

    private void checkReplayProgress() {
        boolean hasSourceProgress = false;
        for (Subscription subscription : trackedSubscriptions) {
            long previousSequence = subscription.replaySequence;
            subscription.replaySequence = subscription.findReplaySequence();
            boolean isUnchanged = subscription.replaySequence == previousSequence;
            subscription.stalledCheckCount =
                    isUnchanged && previousSequence != 0 ? subscription.stalledCheckCount + 1 : 0;
            hasSourceProgress |= !isUnchanged && previousSequence != 0 && !subscription.usesAllCandidates;
        }
        int maxCheckCount = hasSourceProgress ? QUEUED_CHECK_COUNT : STALLED_CHECK_COUNT;
        for (Subscription subscription : trackedSubscriptions) {
            if (subscription.replaySequence == 0) {
                subscription.usesAllCandidates = false;
            } else if (subscription.stalledCheckCount >= maxCheckCount) {
                subscription.usesAllCandidates = true;
                requestReplays(subscription);
            }
        }
        trackedSubscriptions.removeIf(subscription -> !subscription.needsTracking());
    }

    private void requestReplays(Subscription subscription) {
        if (subscription.findReplaySequence() == 0) {
            return;
        }
        trackedSubscriptions.add(subscription);
        for (int index = 0; index < candidates.size(); index++) {
            ReplicaLink link = candidates.get(index);
            if ((link == source || subscription.usesAllCandidates)
                    && subscription.pendingReplayCounts[link.getIndex()] == 0) {
                for (ReportStream stream : subscription.streams) {
                    if (stream.needsReplay()) {
                        subscribe(link, subscription, stream);
                    }
                }
            }
        }
    }

    private void subscribe(ReplicaLink link, Subscription subscription, ReportStream stream) {
        subscription.pendingReplayCounts[link.getIndex()]++;
        link.getConnection()
                .append(subscribeEncoder)
                .session(subscription.session)
                .nextReportSequence(stream.getReplaySequence())
                .maxReportCount(stream.getMaxReplayCount())
                .segmentCount(stream.getHistory().size());
    }
}
