package com.wakefield.wex.gateway.routing;

import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.LinkProber;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's links to the replicas of one partition. There is a direct link to each. While none of those leads to a
 * responsive primary, there are also forwarded routes: links to the unresponsive replicas through the responsive ones.
 */
public final class ReplicaLinks {
    /** Responsive links first, and among those the shortest. */
    static final Comparator<ReplicaLink> PREFERENCE = Comparator.comparing((ReplicaLink link) -> !link.isResponsive())
            .thenComparing(link -> link.getRoute().size());

    private final Function<List<Integer>, ReplicaLink> linkFactory;
    private final List<ReplicaLink> directLinks;
    private final List<ReplicaLink> links = new ArrayList<>();
    private final Timer openTimer;
    private final Timer closeTimer;

    /** {@code linkFactory} gets a {@linkplain ReplicaLink#getRoute route}. */
    public ReplicaLinks(EventLoop loop, Function<List<Integer>, ReplicaLink> linkFactory) {
        this.linkFactory = linkFactory;
        this.directLinks = IntStream.range(0, NodeCounts.REPLICAS_PER_PARTITION)
                .mapToObj(index -> linkFactory.apply(List.of(index)))
                .toList();
        links.addAll(directLinks);
        this.openTimer = loop.createTimer(this::openForwardedRoutes);
        this.closeTimer = loop.createTimer(this::closeForwardedRoutes);
    }

    List<ReplicaLink> getLinks() {
        return links;
    }

    public LinkProber getDirectProber(int replicaIndex) {
        return directLinks.get(replicaIndex).getProber();
    }

    /** Returns the highest epoch of a serving replica, or 0. */
    long getEpoch() {
        return links.stream()
                .filter(link -> link.getRole() != ReplicaRole.RECOVERING)
                .mapToLong(ReplicaLink::getEpoch)
                .max()
                .orElse(0);
    }

    /**
     * Returns the preferred link to each replica that has {@code role} in {@code epoch}, in the order of the replicas.
     */
    List<ReplicaLink> findLinks(ReplicaRole role, long epoch) {
        List<ReplicaLink> found = new ArrayList<>();
        for (ReplicaLink directLink : directLinks) {
            links.stream()
                    .filter(link -> link.getIndex() == directLink.getIndex())
                    .filter(link -> link.getRole() == role && link.getEpoch() == epoch)
                    .min(PREFERENCE)
                    .ifPresent(found::add);
        }
        return found;
    }

    boolean hasResponsiveLink() {
        for (int index = 0; index < links.size(); index++) {
            if (links.get(index).isResponsive()) {
                return true;
            }
        }
        return false;
    }

    public void requestProbes() {
        links.forEach(link -> link.getProber().requestProbe());
    }

    /** Call this after each change of a link, with the link to the primary if there is one. */
    void updateForwardedRoutes(@Nullable ReplicaLink primary) {
        boolean hasPrimary = primary != null && primary.isResponsive();
        if (hasPrimary) {
            openTimer.cancel();
        } else if (!openTimer.isScheduled()) {
            // A failover after a crash takes less, and needs no forwarded route.
            openTimer.schedule(Timeouts.DEFAULTS.heartbeatIntervalNs());
        }
        if (!hasPrimary || !directLinks.contains(primary)) {
            closeTimer.cancel();
        } else if (links.size() > directLinks.size() && !closeTimer.isScheduled()) {
            // The primary must hear of the direct route first, or it would see the members as disconnected.
            closeTimer.schedule(Timeouts.DEFAULTS.lingerNs());
        }
    }

    private void openForwardedRoutes() {
        // A replica that is cut off too may not have been probed since.
        requestProbes();
        for (ReplicaLink firstHop : directLinks) {
            for (ReplicaLink target : directLinks) {
                if (firstHop.isResponsive() && !target.isResponsive()) {
                    openForwardedRoute(List.of(firstHop.getIndex(), target.getIndex()));
                    directLinks.stream()
                            .filter(secondHop -> secondHop != target && !secondHop.isResponsive())
                            .forEach(secondHop -> openForwardedRoute(
                                    List.of(firstHop.getIndex(), secondHop.getIndex(), target.getIndex())));
                }
            }
        }
    }

    private void openForwardedRoute(List<Integer> route) {
        if (links.stream().noneMatch(link -> link.getRoute().equals(route))) {
            links.add(linkFactory.apply(route));
        }
    }

    private void closeForwardedRoutes() {
        List<ReplicaLink> forwardedRoutes = links.subList(directLinks.size(), links.size());
        forwardedRoutes.forEach(ReplicaLink::close);
        forwardedRoutes.clear();
    }
}
