package com.wakefield.wex.gateway.balancing;

import com.wakefield.wex.transport.Endpoint;
import java.util.BitSet;
import java.util.Map;

/** What a {@link SessionBalancer} needs of its own gateway. */
public interface LocalGateway {
    /** Returns whether it has a primary in every partition, and is not draining. */
    boolean isReady();

    /** Returns the number of requests since its start. */
    long getRequestCount();

    /** Returns the number of orders that it has refused for their wait in a member's socket. */
    long getSocketRefusalCount();

    /** Returns the number of {@code OrderCredit} messages that it has sent. */
    long getCreditCount();

    Map<Integer, Long> countRequestsBySession();

    int getLoginCount();

    /** Returns the median of the last round trips to the replicas, which one slow or nearby replica does not change. */
    long measureRoundTripNs();

    /** Makes the next results of {@link #measureRoundTripNs} current. */
    void requestProbes();

    /** Returns the sessions whose logins understand {@code MoveSession}, and have not had one. */
    BitSet findMovableSessions();

    void redirectSessions(BitSet sessions, Endpoint target);
}
