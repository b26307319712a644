package com.wakefield.wex.client.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ReturnRequestEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Endpoint;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The gateway that a session returns to after a failover: its first one, or the last to which the exchange has sent it.
 * The session names it to any other gateway, which watches its health for all such sessions and sends them back.
 */
public final class PreferredGateway {
    private @Nullable Endpoint endpoint;

    public PreferredGateway(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public void setEndpoint(Endpoint newEndpoint) {
        endpoint = newEndpoint;
    }

    /**
     * The session's connection to {@code gateway}, or its attempt to open one, has ended. A silent gateway is given up:
     * between its stalls it can look healthy to its peers.
     */
    public void onClose(Endpoint gateway, DisconnectReason reason) {
        if (reason == DisconnectReason.TIMEOUT && gateway.equals(endpoint)) {
            endpoint = null;
        }
    }

    /** {@code connection} leads to {@code gateway}. */
    public void onLoginAccepted(Connection connection, Endpoint gateway) {
        if (endpoint == null) {
            endpoint = gateway;
        } else if (!gateway.equals(endpoint)) {
            byte[] text = endpoint.toString().getBytes(UTF_8);
            connection.append(new ReturnRequestEncoder(), new UnsafeBuffer(text), 0, text.length);
        }
    }
}
