package com.wakefield.wex.transport.system;

import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Tests an endpoint on the calling thread, for commands and for a node whose event loop has not started. */
public final class BlockingProbe {
    private BlockingProbe() {}

    /** Returns whether {@code endpoint} accepts a TCP connection within {@code timeoutMs}. */
    public static boolean isListening(Endpoint endpoint, int timeoutMs) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMs);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
