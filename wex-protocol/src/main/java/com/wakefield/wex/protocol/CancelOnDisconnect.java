package com.wakefield.wex.protocol;

import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The grace period of cancel on disconnect, where 0 means off. It is the optional payload of {@code Login} and
 * {@code LoginInput}, so the clients and journals that lack it stay valid.
 */
public final class CancelOnDisconnect {
    public static final int OFF = 0;
    public static final int MAX_GRACE_PERIOD_MS = 3_600_000;

    private CancelOnDisconnect() {}

    public static boolean isValidGracePeriod(int gracePeriodMs) {
        return gracePeriodMs >= OFF && gracePeriodMs <= MAX_GRACE_PERIOD_MS;
    }

    /** Like {@link Frame#allocate}, with {@code gracePeriodMs} as the payload unless it is {@link #OFF}. */
    public static UnsafeBuffer allocateLogin(MessageEncoderFlyweight encoder, int gracePeriodMs) {
        if (gracePeriodMs == OFF) {
            return Frame.allocate(encoder);
        }
        byte[] payload = new byte[Integer.BYTES];
        new UnsafeBuffer(payload).putInt(0, gracePeriodMs, ByteOrder.LITTLE_ENDIAN);
        return Frame.allocate(encoder, payload);
    }

    /**
     * Returns the grace period of {@code login}, or {@link #OFF}.
     *
     * @throws ProtocolException if it is out of range
     */
    public static int decodeGracePeriodMs(Frame login, MessageDecoderFlyweight decoder) {
        if (login.getPayloadLength(decoder) < Integer.BYTES) {
            return OFF;
        }
        int gracePeriodMs = login.getBuffer().getInt(login.getPayloadOffset(decoder), ByteOrder.LITTLE_ENDIAN);
        if (!isValidGracePeriod(gracePeriodMs)) {
            throw new ProtocolException(
                    "cancelOnDisconnectMs is " + gracePeriodMs + ", expected 0 to " + MAX_GRACE_PERIOD_MS);
        }
        return gracePeriodMs;
    }
}
