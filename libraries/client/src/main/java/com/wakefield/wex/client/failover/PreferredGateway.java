package com.wakefield.wex.client.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.GatewayOfferDecoder;
import com.wakefield.wex.protocol.codec.GatewayQueryEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway that a session returns to after a failover: its first one, or the last to which the exchange has sent it.
 * While the session is logged in elsewhere, this asks that gateway now and then whether it reaches every partition.
 */
public final class PreferredGateway implements ConnectionHandler {
    private static final ConnectionOptions OPTIONS =
            new ConnectionOptions(1024, 64 * 1024, MILLISECONDS.toNanos(500), SECONDS.toNanos(2));

    private final EventLoop loop;
    private final Credentials credentials;
    private final Consumer<Endpoint> recoveryListener;
    private final Timer queryTimer;
    private Endpoint endpoint;
    private @Nullable Connection connection;
    private int partitionCount;
    private int offerCount;

    /** {@code recoveryListener} gets the preferred gateway when the session should move there. */
    public PreferredGateway(
            EventLoop loop, Credentials credentials, Endpoint endpoint, Consumer<Endpoint> recoveryListener) {
        this.loop = loop;
        this.credentials = credentials;
        this.endpoint = endpoint;
        this.recoveryListener = recoveryListener;
        this.queryTimer = loop.createTimer(this::startQuery);
    }

    public void setEndpoint(Endpoint newEndpoint) {
        stopQueries();
        endpoint = newEndpoint;
    }

    public void onLoginAccepted(Endpoint currentGateway, int currentPartitionCount) {
        partitionCount = currentPartitionCount;
        if (!currentGateway.equals(endpoint)) {
            scheduleQuery();
        }
    }

    /** Call this when the login ends. */
    public void stopQueries() {
        queryTimer.cancel();
        closeConnection();
    }

    @Override
    public void onOpen(Connection opened) {
        for (int partition = 0; partition < partitionCount; partition++) {
            opened.append(new GatewayQueryEncoder()).partition(partition);
        }
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        if (frame.getType() == GatewayOfferDecoder.TEMPLATE_ID && ++offerCount == partitionCount) {
            closeConnection();
            recoveryListener.accept(endpoint);
        }
    }

    @Override
    public void onClose(Connection closed, DisconnectReason reason, String message) {}

    /** The random delay spreads the logins of a gateway's sessions. */
    private void scheduleQuery() {
        long maxDelayNs = Timeouts.DEFAULTS.maxMoveIntervalNs();
        queryTimer.schedule(loop.getRandom().nextLong(maxDelayNs / 2, maxDelayNs));
    }

    private void startQuery() {
        closeConnection();
        offerCount = 0;
        connection = loop.connect(endpoint, OPTIONS, credentials, this);
        scheduleQuery();
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}
