package com.wakefield.wex.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.LinkAckDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks one partition's epoch, the link that leads to its primary, and whether that primary responds. */
public final class PrimaryLocator {
    private static final long ROUTE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(2);

    /** Receives the results of {@link #onLinkChange}. */
    public interface Listener {
        /** An operator has recovered the partition, so its journal may lack acknowledged inputs and logins. */
        void onRecovery();

        /** {@code newPrimary} is null unless the primary, its route or its epoch has changed. */
        void onLinksUpdated(long epoch, @Nullable ReplicaLink newPrimary);
    }

    private final EventLoop loop;
    private final ReplicaLinks links;
    private final Listener listener;
    private final Timer routeTimer;
    private @Nullable ReplicaLink primary;
    private long epoch;

    /** The newest epoch that has had a primary or has begun a recovery. */
    private long minEpoch;

    private long seenEpoch;
    private long seenPosition;
    private List<Long> seenHistoryIds = List.of();
    private int gatewayCount;
    private Reachability reachability = Reachability.UNKNOWN;
    private long responsivenessChangeNs;

    public PrimaryLocator(EventLoop loop, ReplicaLinks links, Listener listener) {
        this.loop = loop;
        this.links = links;
        this.listener = listener;
        this.routeTimer = loop.createTimer(this::changeRouteIfBetter);
        this.responsivenessChangeNs = loop.getNowNs();
    }

    public @Nullable ReplicaLink getPrimary() {
        return primary;
    }

    public ReplicaLinks getLinks() {
        return links;
    }

    public boolean hasPrimary() {
        return primary != null;
    }

    public boolean hasResponsivePrimary() {
        return primary != null && primary.isResponsive();
    }

    public boolean hasResponsiveReplica() {
        return links.hasResponsiveLink();
    }

    public Reachability getReachability() {
        return reachability;
    }

    /** Applies until a primary responds. */
    public void setReachability(Reachability reachability) {
        this.reachability = reachability;
    }

    /** Returns for how long a primary has responded without interruption. */
    public long getReachedDurationNs() {
        return hasResponsivePrimary() ? loop.getNowNs() - responsivenessChangeNs : 0;
    }

    /** Returns for how long no primary has responded. */
    public long getOutageDurationNs() {
        return hasResponsivePrimary() ? 0 : loop.getNowNs() - responsivenessChangeNs;
    }

    /** Returns how many gateways the primary had at the last contact, or 0 if that is unknown. */
    public int getGatewayCount() {
        return gatewayCount;
    }

    /** Returns the newest entry that a replica has acknowledged to this gateway. */
    public ObservedEntry getObservedEntry() {
        return new ObservedEntry(seenEpoch, seenPosition, seenHistoryIds);
    }

    public void onGatewayCount(ReplicaLink link, int count) {
        if (link == primary) {
            gatewayCount = count;
        }
    }

    /**
     * Advances the observed entry. An entry of another history replaces it only after a primary has verified it, as
     * {@code confirmedHistoryIds} shows. Otherwise, a restored primary would be asked about one of its own entries.
     */
    public void onAck(ReplicaLink link, LinkAckDecoder ack, List<Long> confirmedHistoryIds) {
        advanceObservedEntry(ack.appliedEpoch(), ack.appliedPosition(), link.getHistoryIds(), confirmedHistoryIds);
    }

    void advanceObservedEntry(long entryEpoch, long position, List<Long> historyIds, List<Long> confirmedHistoryIds) {
        if (position > seenPosition
                && (seenPosition == 0 || historyIds.equals(seenHistoryIds) || historyIds.equals(confirmedHistoryIds))) {
            seenEpoch = entryEpoch;
            seenPosition = position;
            seenHistoryIds = historyIds;
        }
    }

    /** Call this when a link's role, epoch or responsiveness has changed. */
    public void onLinkChange() {
        updateLinks(false);
    }

    /**
     * A primary that is late is late on every route, and each change of route resends the window. So another route must
     * first answer a probe that is newer than the outage. A timer checks that, after all sockets have been read.
     */
    private void changeRouteIfBetter() {
        ReplicaLink preferred = findPreferredPrimaryLink();
        if (preferred == null || preferred == primary || !preferred.isResponsive()) {
            return;
        }
        if (preferred.getProber().getAnsweredSentNs() > responsivenessChangeNs) {
            updateLinks(true);
        } else {
            preferred.getProber().requestProbe();
            routeTimer.schedule(ROUTE_CHECK_INTERVAL_NS);
        }
    }

    private @Nullable ReplicaLink findPreferredPrimaryLink() {
        return links.findLinks(ReplicaRole.PRIMARY, epoch).stream().findAny().orElse(null);
    }

    private boolean isPrimaryLate() {
        return primary != null
                && !primary.isResponsive()
                && primary.getRole() == ReplicaRole.PRIMARY
                && primary.getEpoch() == epoch;
    }

    private void updateLinks(boolean leavesLateRoute) {
        long previousEpoch = epoch;
        ReplicaLink previousPrimary = primary;
        // A backup can announce the epoch of a failed election, and then forget it together with its disk.
        epoch = Math.max(Math.max(minEpoch, seenEpoch), links.getEpoch());
        if (previousEpoch != 0 && Recoveries.getRecoveryNumber(epoch) > Recoveries.getRecoveryNumber(previousEpoch)) {
            minEpoch = epoch;
            seenEpoch = 0;
            seenPosition = 0;
            listener.onRecovery();
            links.getLinks().forEach(link -> link.getConnection().close());
        }
        if (leavesLateRoute || !isPrimaryLate()) {
            primary = findPreferredPrimaryLink();
        } else {
            routeTimer.schedule(0);
        }
        if (primary != null) {
            minEpoch = epoch;
        }
        links.updateForwardedRoutes(primary);
        updateReachability();
        listener.onLinksUpdated(epoch, primary != previousPrimary || epoch != previousEpoch ? primary : null);
    }

    private void updateReachability() {
        if (hasResponsivePrimary() != (reachability == Reachability.REACHED)) {
            reachability = hasResponsivePrimary() ? Reachability.REACHED : Reachability.UNKNOWN;
            responsivenessChangeNs = loop.getNowNs();
        }
    }
}
