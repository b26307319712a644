package com.wakefield.wex.transport.auth;

import com.wakefield.wex.transport.Clock;
import java.time.Duration;

/**
 * The time for which a node may authenticate members with the passwords that it has. A command that revokes a password
 * and cannot reach a node waits for {@link #DURATION}. See
 * journal/bugs/367-resumed-gateway-accepts-revoked-password.md.
 */
public final class CredentialLease {
    /** From the start of a poll of the configuration. It outlasts the poll interval and two polls that time out. */
    public static final Duration DURATION = Duration.ofSeconds(15);

    public static final String EXPIRY_TEXT =
            "no replica has confirmed this node's passwords for " + DURATION.toSeconds() + " s; try another node";

    private final Clock clock;

    /** A process without a configuration service, such as a warm-up, never sets this. */
    private long endNs = Long.MAX_VALUE;

    public CredentialLease(Clock clock) {
        this.clock = clock;
    }

    /** Call this only after applying the configuration that is confirmed until {@code endNs}, a monotonic time. */
    public void setEndNs(long endNs) {
        this.endNs = endNs;
    }

    public boolean hasExpired() {
        return clock.getMonotonicNs() >= endNs;
    }
}
