package com.wakefield.wex.load.client;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.RequestDecoder;

/** A session or drop copy of the native protocol. */
public record NativeSessionClient(TradingSession session) implements SessionClient {
    @Override
    public boolean isLoggedIn() {
        return session.isLoggedIn();
    }

    @Override
    public long getNextRequestId() {
        return session.getNextRequestId();
    }

    @Override
    public long getHighestOrderId() {
        return session.getHighestOrderId();
    }

    @Override
    public int getUnansweredCount() {
        return session.getUnansweredCount();
    }

    @Override
    public void sendRequest(RequestDecoder request, Attributes attributes) {
        session.send(request, attributes);
    }

    @Override
    public long getMaxOrderDelayNs() {
        return session.isLoggedIn() ? session.getMaxOrderDelayNs() : 0;
    }

    @Override
    public void close() {
        session.close();
    }
}
