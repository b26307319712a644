package com.wakefield.wex.gateway.session;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.timing.TokenBucket;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;

/** Refuses the logins that would flood the journals or use up a session's login numbers. */
public final class LoginLimiter {
    static final int BURST_LOGIN_COUNT = 100;
    static final int LOGINS_PER_SECOND = 10;

    private static final long INITIAL_MAX_LOGIN_NUMBER = 2_000_000_000;
    private static final long LOGIN_NUMBERS_PER_SECOND = 100;

    private final EventLoop loop;
    private final long dayStartEpochSecond;
    private final Map<Integer, TokenBucket> bucketsBySession = new HashMap<>();

    public LoginLimiter(EventLoop loop, int tradingDay) {
        this.loop = loop;
        this.dayStartEpochSecond = LocalDate.parse(Integer.toString(tradingDay), BASIC_ISO_DATE)
                .atStartOfDay(ZoneOffset.UTC)
                .toEpochSecond();
    }

    /** Returns whether the login may proceed, and disconnects {@code connection} if it may not. */
    boolean admitLogin(Connection connection, int session, int loginNumber) {
        long maxLoginNumber = computeMaxLoginNumber();
        if (loginNumber > maxLoginNumber) {
            connection.disconnect(
                    DisconnectReason.LIMIT_EXCEEDED,
                    "loginNumber is " + loginNumber + ", expected at most " + maxLoginNumber);
        } else if (!tryTakeToken(session)) {
            connection.disconnect(
                    DisconnectReason.LIMIT_EXCEEDED,
                    "this account exceeds " + LOGINS_PER_SECOND + " logins per second");
        }
        return connection.isOpen();
    }

    /** The maximum rises with time. A session that had used a fixed maximum could never log in to cancel its orders. */
    private long computeMaxLoginNumber() {
        long elapsedSeconds = NANOSECONDS.toSeconds(loop.getClock().getWallClockNs()) - dayStartEpochSecond;
        return Math.min(
                Integer.MAX_VALUE - 1,
                INITIAL_MAX_LOGIN_NUMBER + LOGIN_NUMBERS_PER_SECOND * Math.max(0, elapsedSeconds));
    }

    private boolean tryTakeToken(int session) {
        return bucketsBySession
                .computeIfAbsent(session, unused -> new TokenBucket(LOGINS_PER_SECOND, BURST_LOGIN_COUNT))
                .tryTakeToken(loop.getNowNs());
    }
}
