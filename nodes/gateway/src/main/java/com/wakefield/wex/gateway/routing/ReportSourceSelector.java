package com.wakefield.wex.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.HealthMeter;
import com.wakefield.wex.transport.liveness.LagDetector;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that sends one partition's reports to this gateway. That is a preferred backup, or a
 * <i>substitute</i> that has acknowledged an input for which the source was late. A replica that
 * {@linkplain LagDetector lags} for much longer is the source only if there is no other.
 */
public final class ReportSourceSelector {
    /** How long a source that is behind another replica may be silent, on a network without jitter. */
    private static final long MIN_SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(2);

    /** For how many such timeouts a source that makes progress may lag one acknowledgement of another replica. */
    private static final int LAG_TIMEOUT_FACTOR = 4;

    /**
     * A substitute stays at least this long, unless it is late too. Each further change within this time doubles the
     * timeouts: if the gateway's own network is the bottleneck, every source is late, and a change repeats reports.
     */
    private static final long MIN_SUBSTITUTE_DURATION_NS = MILLISECONDS.toNanos(100);

    /** This limit needs no input of the gateway's own, so it also protects members that only wait for fills. */
    private static final long MAX_LAG_NS = MILLISECONDS.toNanos(200);

    private static final Comparator<ReplicaLink> PREFERENCE =
            Comparator.comparing((ReplicaLink link) -> !isHealthy(link)).thenComparing(ReplicaLinks.PREFERENCE);

    private final EventLoop loop;
    private final int gatewayIndex;
    private final ReplicaLinks links;
    private final ReportRouter router;
    private final Timer lagTimer;
    private final LagDetector lagDetector = new LagDetector(MAX_LAG_NS);
    private @Nullable ReplicaLink substitute;
    private long substituteEndNs = Long.MIN_VALUE;
    private int recentChangeCount;
    private boolean wasPreferredCurrent;
    private long epoch;

    // The last input whose answer has arrived, and when the source last made such progress.
    private long answeredSequence;
    private long progressNs;

    private long expectedSequence;
    private long expectedSinceNs;

    /** Gateways with consecutive {@code gatewayIndex} values prefer different backups. */
    public ReportSourceSelector(EventLoop loop, int gatewayIndex, ReplicaLinks links, ReportRouter router) {
        this.loop = loop;
        this.gatewayIndex = gatewayIndex;
        this.links = links;
        this.router = router;
        this.lagTimer = loop.createTimer(this::replaceSourceIfLate);
        loop.createTimer(this::comparePositions).scheduleRepeating(Timeouts.DEFAULTS.checkIntervalNs());
    }

    /** Chooses among the serving replicas of {@code currentEpoch}. */
    public void select(long currentEpoch) {
        epoch = currentEpoch;
        List<ReplicaLink> candidates = links.findLinks(ReplicaRole.BACKUP, epoch);
        Collections.rotate(candidates, gatewayIndex);
        List<ReplicaLink> primaries = links.findLinks(ReplicaRole.PRIMARY, epoch);
        candidates.removeIf(backup -> !hasConfirmedHistory(backup, primaries));
        candidates.addAll(primaries);
        candidates.sort(PREFERENCE);
        if (substitute != null && !(candidates.contains(substitute) && isHealthy(substitute))) {
            substitute = null;
        }
        ReplicaLink source = substitute != null || candidates.isEmpty() ? substitute : candidates.get(0);
        if (source != null && source != router.getSource()) {
            expectedSinceNs =
                    loop.getNowNs() + source.getProber().getEstimator().getBaseRoundTripNs();
            progressNs = expectedSinceNs;
        }
        router.setSource(source, candidates);
        watchNewestAck();
    }

    /** {@code link} has acknowledged inputs, whose answers have arrived if it {@code isAnswered}. */
    public void onAck(ReplicaLink link, boolean isAnswered) {
        if (isAnswered && link.getAcknowledgedSequence() != answeredSequence) {
            answeredSequence = link.getAcknowledgedSequence();
            progressNs = loop.getNowNs();
        }
        // Another replica acknowledges less often than the source, so between its acknowledgements it looks late.
        if (substitute != null && link == router.getCandidates().get(0) && isCurrent(link)) {
            wasPreferredCurrent = true;
        }
        watchAck(link);
    }

    private static boolean isHealthy(ReplicaLink link) {
        return link.isResponsive() && !link.isLagging();
    }

    /**
     * A new history may have forked before reports that members have. Only a primary checks that, when a link opens,
     * and then halts the set.
     */
    private boolean hasConfirmedHistory(ReplicaLink backup, List<ReplicaLink> primaries) {
        return router.getHistoryIds().isEmpty()
                || backup.getHistoryIds().equals(router.getHistoryIds())
                || primaries.stream()
                        .anyMatch(primary -> primary.getHistoryIds().equals(backup.getHistoryIds()));
    }

    private void watchAck(ReplicaLink link) {
        ReplicaLink source = router.getSource();
        if (source != null
                && link != source
                && !lagTimer.isScheduled()
                && link.getAcknowledgedSequence() > answeredSequence) {
            expectedSequence = link.getAcknowledgedSequence();
            expectedSinceNs = Math.max(expectedSinceNs, link.getProgressNs());
            lagTimer.schedule(expectedSinceNs + getSilenceTimeoutNs(source) - loop.getNowNs());
        }
    }

    private void watchNewestAck() {
        List<ReplicaLink> candidates = router.getCandidates();
        for (int index = 0; index < candidates.size(); index++) {
            watchAck(candidates.get(index));
        }
    }

    private long getSilenceTimeoutNs(ReplicaLink source) {
        long jitterMarginNs = source.getProber().getEstimator().getJitterMarginNs();
        int doublingCount = loop.getNowNs() < substituteEndNs ? recentChangeCount - 1 : 0;
        return Math.max(MIN_SILENCE_TIMEOUT_NS, jitterMarginNs) << doublingCount;
    }

    private void replaceSourceIfLate() {
        ReplicaLink source = router.getSource();
        if (source == null || answeredSequence >= expectedSequence) {
            watchNewestAck();
            return;
        }
        long timeoutNs = getSilenceTimeoutNs(source);
        long deadlineNs = Math.min(
                Math.max(expectedSinceNs, progressNs) + timeoutNs, expectedSinceNs + LAG_TIMEOUT_FACTOR * timeoutNs);
        if (loop.getNowNs() < deadlineNs) {
            lagTimer.schedule(deadlineNs - loop.getNowNs());
            return;
        }
        for (ReplicaLink candidate : router.getCandidates()) {
            if (candidate != source && isHealthy(candidate) && candidate.getAcknowledgedSequence() > answeredSequence) {
                recentChangeCount = loop.getNowNs() < substituteEndNs ? recentChangeCount + 1 : 1;
                substitute = candidate;
                substituteEndNs = loop.getNowNs() + MIN_SUBSTITUTE_DURATION_NS;
                links.requestProbes();
                select(epoch);
                return;
            }
        }
    }

    private void comparePositions() {
        long newestPosition = 0;
        for (ReplicaLink link : router.getCandidates()) {
            newestPosition = Math.max(newestPosition, link.getAppliedPosition());
        }
        lagDetector.addSample(loop.getNowNs(), newestPosition);
        boolean hasChanged = false;
        for (ReplicaLink link : router.getCandidates()) {
            // The newest position falls after a recovery.
            boolean isBehind = link.getAppliedPosition() < newestPosition;
            boolean isLagging = isBehind && lagDetector.isBehindBy(link.getAppliedPosition(), MAX_LAG_NS);
            hasChanged |= isLagging != link.isLagging();
            link.setLagging(isLagging);
            if (isBehind) {
                link.getProber().requestProbe();
            }
        }
        if (substitute != null && loop.getNowNs() >= substituteEndNs && canReturnFrom(substitute)) {
            substitute = null;
            hasChanged = true;
        }
        wasPreferredCurrent = false;
        if (hasChanged) {
            select(epoch);
        }
    }

    /** A slow machine is current between its pauses, and each return to it would delay reports again. */
    private boolean canReturnFrom(ReplicaLink source) {
        ReplicaLink preferred = router.getCandidates().get(0);
        return (wasPreferredCurrent || isCurrent(preferred))
                && !HealthMeter.isSlower(preferred.getMachineDelayNs(), source.getMachineDelayNs());
    }

    /** Returns whether {@code link} has matched the last answered input about as early as the source. */
    private boolean isCurrent(ReplicaLink link) {
        return link.getAcknowledgedSequence() >= answeredSequence
                && link.getProgressNs() < progressNs + MIN_SILENCE_TIMEOUT_NS;
    }
}
