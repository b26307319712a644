package com.wakefield.wex.gateway.session;

import com.wakefield.wex.gateway.forwarding.LoginId;
import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;

/**
 * A login input with number 0, which has no effect. A replica that has applied it has all that preceded it, and the
 * primary refuses it if the login's flags would refuse the login.
 */
final class LoginProbe {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final PartitionClient partition;
    private final LoginId id;
    private final int loginFlags;
    private long linkSequence = UNKNOWN;
    private long position = UNKNOWN;

    LoginProbe(PartitionClient partition, LoginId login, int loginFlags) {
        this.partition = partition;
        this.id = new LoginId(login.session(), 0, login.token(), login.clientId());
        this.loginFlags = loginFlags;
    }

    /** Forwards the input as soon as a primary responds, and returns whether it has been applied. */
    boolean poll() {
        if (linkSequence == UNKNOWN && partition.hasResponsivePrimary()) {
            linkSequence = partition
                    .getForwarder()
                    .forwardLogin(id.session(), id.encodeInput(input -> input.loginFlags((short) loginFlags)));
        } else if (position == UNKNOWN && partition.getForwarder().isAcknowledged(linkSequence)) {
            position = partition.getLocator().getObservedEntry().position();
        }
        return position != UNKNOWN;
    }

    /** Like {@link #poll}, but waits for the primary's own acknowledgement, which follows any refusal. */
    boolean pollPrimary() {
        ReplicaLink primary = partition.getLocator().getPrimary();
        return poll() && primary != null && primary.getAcknowledgedSequence() >= linkSequence;
    }

    boolean precedes(SessionStatusDecoder status) {
        return status.appliedPosition() >= position;
    }
}
