package com.wakefield.wex.client;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;
import java.util.function.Consumer;

/**
 * How a {@link TradingSession} logs in.
 *
 * @param gateways tried in order; any gateway serves any session. The one after the current gets a standby connection
 * @param tradingDay YYYYMMDD, or {@link #CURRENT_DAY}; the exchange refuses a login for another day
 * @param replayStart where the streams without a resume position start
 * @param resumePositions from {@link TradingSession#getStreamPositions} of an earlier process. Those of another trading
 *     day are ignored, and this day's reports are delivered from its start
 * @param cancelOnDisconnectMs the exchange cancels the session's orders once it has been disconnected for this long; 0
 *     for the member's setting, which is off by default
 * @param maxOrderAgeMs an enter or replace that has waited this long for a login is not sent
 * @param highestSentOrderId see {@link #withHighestSentOrderId}; 0 by default
 * @param loginFlags the sum of {@link LoginFlags}; none by default
 */
public record SessionOptions(
        List<Endpoint> gateways,
        Credentials credentials,
        int tradingDay,
        ReplayStart replayStart,
        List<StreamPosition> resumePositions,
        int cancelOnDisconnectMs,
        int maxOrderAgeMs,
        long highestSentOrderId,
        int loginFlags) {
    /** Longer than a move to another gateway takes after a closed connection. */
    public static final int DEFAULT_MAX_ORDER_AGE_MS = 1_000;

    /** The session learns the day from its first gateway, and keeps it. Do not resend another process's orders so. */
    public static final int CURRENT_DAY = 0;

    public SessionOptions {
        if (maxOrderAgeMs < 0) {
            throw new IllegalArgumentException("maxOrderAgeMs " + maxOrderAgeMs + " is negative");
        }
        if (highestSentOrderId < 0) {
            throw new IllegalArgumentException("highestSentOrderId " + highestSentOrderId + " is negative");
        }
        if (highestSentOrderId > 0 && tradingDay == CURRENT_DAY) {
            throw new IllegalArgumentException("highestSentOrderId needs the tradingDay on which that ID was sent");
        }
        if (!LoginFlags.isValid(loginFlags)) {
            throw new IllegalArgumentException("loginFlags " + loginFlags + " has undefined bits");
        }
        gateways = List.copyOf(gateways);
        resumePositions = List.copyOf(resumePositions);
        if (!CancelOnDisconnect.isValidGracePeriod(cancelOnDisconnectMs)) {
            throw new IllegalArgumentException("cancelOnDisconnectMs " + cancelOnDisconnectMs + " must be from 0 to "
                    + CancelOnDisconnect.MAX_GRACE_PERIOD_MS);
        }
    }

    /** Creates options for a process that continues no other's order IDs, and that displaces any other login. */
    public SessionOptions(
            List<Endpoint> gateways,
            Credentials credentials,
            int tradingDay,
            ReplayStart replayStart,
            List<StreamPosition> resumePositions,
            int cancelOnDisconnectMs,
            int maxOrderAgeMs) {
        this(
                gateways,
                credentials,
                tradingDay,
                replayStart,
                resumePositions,
                cancelOnDisconnectMs,
                maxOrderAgeMs,
                0,
                LoginFlags.NONE);
    }

    /** Creates options with {@link #DEFAULT_MAX_ORDER_AGE_MS}. */
    public SessionOptions(
            List<Endpoint> gateways,
            Credentials credentials,
            int tradingDay,
            ReplayStart replayStart,
            List<StreamPosition> resumePositions,
            int cancelOnDisconnectMs) {
        this(
                gateways,
                credentials,
                tradingDay,
                replayStart,
                resumePositions,
                cancelOnDisconnectMs,
                DEFAULT_MAX_ORDER_AGE_MS);
    }

    /** Creates options that leave cancel on disconnect to the member's setting. */
    public SessionOptions(
            List<Endpoint> gateways,
            Credentials credentials,
            int tradingDay,
            ReplayStart replayStart,
            List<StreamPosition> resumePositions) {
        this(gateways, credentials, tradingDay, replayStart, resumePositions, CancelOnDisconnect.OFF);
    }

    /** Creates options that deliver every report of the day, so that a restarted program misses no fill. */
    public SessionOptions(List<Endpoint> gateways, Credentials credentials, int tradingDay) {
        this(gateways, credentials, tradingDay, ReplayStart.START_OF_DAY, List.of());
    }

    /** Like {@link #SessionOptions(List, Credentials, int)}, for the {@link #CURRENT_DAY}. */
    public SessionOptions(List<Endpoint> gateways, Credentials credentials) {
        this(gateways, credentials, CURRENT_DAY);
    }

    /**
     * Returns a copy with cancel on disconnect. An idle session leaves a silent gateway after 2 s, so allow 5 s or
     * more.
     */
    public SessionOptions withCancelOnDisconnectMs(int gracePeriodMs) {
        return copyWith(copy -> copy.cancelOnDisconnectMs = gracePeriodMs);
    }

    public SessionOptions withMaxOrderAgeMs(int ageMs) {
        return copyWith(copy -> copy.maxOrderAgeMs = ageMs);
    }

    /**
     * Returns a copy for a standby or restarted process. {@code orderId} is the highest ID that the session's earlier
     * processes may have sent on {@link #tradingDay}, or any upper bound. No enter or replace up to it takes effect for
     * the first time, so this process can resend theirs to learn the outcome. Its new orders need higher IDs.
     */
    public SessionOptions withHighestSentOrderId(long orderId) {
        return copyWith(copy -> copy.highestSentOrderId = orderId);
    }

    public SessionOptions withLoginFlags(int flags) {
        return copyWith(copy -> copy.loginFlags = flags);
    }

    public SessionOptions withTradingDay(int day) {
        return copyWith(copy -> copy.tradingDay = day);
    }

    /** Returns a copy that resumes from {@code positions}, and starts the other streams at {@code start}. */
    public SessionOptions withReplay(ReplayStart start, List<StreamPosition> positions) {
        return copyWith(copy -> {
            copy.replayStart = start;
            copy.resumePositions = positions;
        });
    }

    private SessionOptions copyWith(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy(this);
        change.accept(copy);
        return new SessionOptions(
                gateways,
                credentials,
                copy.tradingDay,
                copy.replayStart,
                copy.resumePositions,
                copy.cancelOnDisconnectMs,
                copy.maxOrderAgeMs,
                copy.highestSentOrderId,
                copy.loginFlags);
    }

    private static final class MutableCopy {
        int tradingDay;
        ReplayStart replayStart;
        List<StreamPosition> resumePositions;
        int cancelOnDisconnectMs;
        int maxOrderAgeMs;
        long highestSentOrderId;
        int loginFlags;

        MutableCopy(SessionOptions options) {
            tradingDay = options.tradingDay;
            replayStart = options.replayStart;
            resumePositions = options.resumePositions;
            cancelOnDisconnectMs = options.cancelOnDisconnectMs;
            maxOrderAgeMs = options.maxOrderAgeMs;
            highestSentOrderId = options.highestSentOrderId;
            loginFlags = options.loginFlags;
        }
    }
}
