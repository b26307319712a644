package com.wakefield.wex.load.client;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.RequestDecoder;

/** What a {@code LoadSession} needs of an order entry protocol. {@link TradingSession} documents the methods. */
public interface SessionClient {
    boolean isLoggedIn();

    long getNextRequestId();

    long getHighestOrderId();

    int getUnansweredCount();

    void sendRequest(RequestDecoder request, Attributes attributes);

    /** Returns 0 while not logged in, or if the protocol states no deadlines. */
    default long getMaxOrderDelayNs() {
        return 0;
    }

    void close();
}
