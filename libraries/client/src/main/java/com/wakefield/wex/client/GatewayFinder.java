package com.wakefield.wex.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.EnableGatewayQueriesEncoder;
import com.wakefield.wex.protocol.codec.GatewayOfferDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Passes the queries of a session's gateway on to the other gateways, while the session stays logged in. A gateway
 * cannot tell whether a silent peer has failed or is behind a network split, but a member may reach both.
 */
public final class GatewayFinder {
    private static final ConnectionOptions OPTIONS =
            new ConnectionOptions(1024, 64 * 1024, MILLISECONDS.toNanos(500), SECONDS.toNanos(2));

    private final EventLoop loop;
    private final Credentials credentials;
    private final Consumer<Endpoint> offerListener;
    private final Timer lingerTimer;
    private final Map<Endpoint, Connection> connections = new LinkedHashMap<>();
    private List<Endpoint> otherGateways = List.of();

    /** {@code offerListener} gets the gateway to which the session should move. */
    public GatewayFinder(EventLoop loop, Credentials credentials, Consumer<Endpoint> offerListener) {
        this.loop = loop;
        this.credentials = credentials;
        this.offerListener = offerListener;
        this.lingerTimer = loop.createTimer(this::stopQueries);
    }

    /** Call this for each new {@code connection} of the session, which leads to {@code currentGateway}. */
    public void enableQueries(Connection connection, Endpoint currentGateway, List<Endpoint> gateways) {
        otherGateways = gateways.stream()
                .filter(gateway -> !gateway.equals(currentGateway))
                .toList();
        if (!otherGateways.isEmpty()) {
            connection.append(new EnableGatewayQueriesEncoder());
        }
    }

    /** A gateway that is not connected yet gets the next query, because this one may be obsolete by then. */
    public void forwardQuery(Frame query) {
        lingerTimer.schedule(Timeouts.DEFAULTS.lingerNs());
        for (Endpoint gateway : otherGateways) {
            Connection connection = connections.computeIfAbsent(
                    gateway, unused -> loop.connect(gateway, OPTIONS, credentials, new OfferHandler(gateway)));
            if (connection.isOpen()) {
                connection.appendFrames(query.getBuffer(), query.getOffset(), query.getLength());
            }
        }
    }

    public void stopQueries() {
        lingerTimer.cancel();
        connections.values().forEach(Connection::close);
        connections.clear();
    }

    private final class OfferHandler implements ConnectionHandler {
        private final Endpoint gateway;
        private long firstOfferNs = Long.MAX_VALUE;

        OfferHandler(Endpoint gateway) {
            this.gateway = gateway;
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() != GatewayOfferDecoder.TEMPLATE_ID) {
                throw frame.createUnexpectedTypeException();
            }
            firstOfferNs = Math.min(firstOfferNs, loop.getNowNs());
            // Gateways notice a partition's return at different times, so the first offers are no reason to move.
            if (loop.getNowNs() - firstOfferNs >= Timeouts.DEFAULTS.settlingTimeNs()) {
                stopQueries();
                offerListener.accept(gateway);
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            connections.remove(gateway, connection);
        }
    }
}
