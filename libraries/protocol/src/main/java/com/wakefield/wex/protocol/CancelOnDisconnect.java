package com.wakefield.wex.protocol;

/** The grace period of cancel on disconnect, where 0 means off. */
public final class CancelOnDisconnect {
    public static final int OFF = 0;
    public static final int MAX_GRACE_PERIOD_MS = 3_600_000;

    private CancelOnDisconnect() {}

    public static boolean isValidGracePeriod(int gracePeriodMs) {
        return gracePeriodMs >= OFF && gracePeriodMs <= MAX_GRACE_PERIOD_MS;
    }

    /**
     * Returns {@code gracePeriodMs}, which a peer has sent.
     *
     * @throws ProtocolException if it is out of range
     */
    public static int checkGracePeriodMs(int gracePeriodMs) {
        if (!isValidGracePeriod(gracePeriodMs)) {
            throw new ProtocolException(
                    "cancelOnDisconnectMs is " + gracePeriodMs + ", expected 0 to " + MAX_GRACE_PERIOD_MS);
        }
        return gracePeriodMs;
    }
}
