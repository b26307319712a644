package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each session, the time of its current login, and the first login that its current client has had in this
 * partition. Any lower login number was another client's here, even if a gateway accepted it from this client while the
 * partition was down. Such a login cannot become the current one, but it can still set the grace period.
 */
final class ClientLogins {
    private static final long NO_CLIENT_ID = 0;
    private static final FirstLogin NO_LOGIN = new FirstLogin(NO_CLIENT_ID, 0);

    record FirstLogin(long clientId, int loginNumber) {}

    /** An accepted login that is newer than the current one, and whose number proved stale after it had closed. */
    record StaleLogin(long loginToken, long timestampNs, int gracePeriodMs) {}

    private final NavigableMap<Integer, StaleLogin> staleLoginsBySession = new TreeMap<>();
    private final Map<Integer, FirstLogin> loginsBySession = new TreeMap<>();
    private final Map<Integer, Long> loginTimestampsBySession = new TreeMap<>();

    /** Call this for each login that has become the current one of its session. */
    void onLogin(LoginInputDecoder login, long timestampNs) {
        long loginTimestampNs = computeLoginTimestampNs(login, timestampNs);
        loginTimestampsBySession.put(login.session(), loginTimestampNs);
        StaleLogin stale = staleLoginsBySession.get(login.session());
        if (stale != null && (login.closedAgeMs() == 0 || stale.timestampNs() <= loginTimestampNs)) {
            staleLoginsBySession.remove(login.session());
        }
        FirstLogin first = loginsBySession.get(login.session());
        if (login.clientId() == NO_CLIENT_ID) {
            loginsBySession.remove(login.session());
        } else if (first == null || first.clientId() != login.clientId()) {
            loginsBySession.put(login.session(), new FirstLogin(login.clientId(), login.loginNumber()));
        }
    }

    /** Call this for each other login. */
    void onStaleLogin(LoginInputDecoder login, long timestampNs) {
        if (replacesGracePeriod(login, timestampNs)) {
            staleLoginsBySession.put(
                    login.session(),
                    new StaleLogin(
                            login.loginToken(),
                            computeLoginTimestampNs(login, timestampNs),
                            login.cancelOnDisconnectMs()));
        }
    }

    /**
     * Returns whether {@code login}, if it is stale and journaled at {@code timestampNs}, sets the grace period. A
     * client's own lower number is an earlier login, whatever its age says.
     */
    boolean replacesGracePeriod(LoginInputDecoder login, long timestampNs) {
        int session = login.session();
        StaleLogin previous = staleLoginsBySession.get(session);
        return login.closedAgeMs() != 0
                && (login.clientId() == NO_CLIENT_ID
                        || login.clientId() != getFirstLogin(session).clientId())
                && computeLoginTimestampNs(login, timestampNs) - MILLISECONDS.toNanos(login.ageUncertaintyMs())
                        > (previous == null ? getLoginTimestampNs(session) : previous.timestampNs());
    }

    @Nullable
    StaleLogin findStaleLogin(int session) {
        return staleLoginsBySession.get(session);
    }

    /** Returns the lowest session above {@code previousSession} that has a {@link StaleLogin}, or -1. */
    int findNextStaleLoginSession(int previousSession) {
        Integer session = staleLoginsBySession.isEmpty() ? null : staleLoginsBySession.higherKey(previousSession);
        return session == null ? -1 : session;
    }

    /** Both fields are 0 if the current login of {@code session} has no client ID. */
    FirstLogin getFirstLogin(int session) {
        return loginsBySession.getOrDefault(session, NO_LOGIN);
    }

    /** Returns the wall-clock time of the current login of {@code session}, or 0 if it is unknown. */
    long getLoginTimestampNs(int session) {
        return loginTimestampsBySession.getOrDefault(session, 0L);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(loginTimestampsBySession.size());
        for (Map.Entry<Integer, Long> entry : loginTimestampsBySession.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        }
        output.writeInt(loginsBySession.size());
        for (Map.Entry<Integer, FirstLogin> entry : loginsBySession.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue().clientId());
            output.writeInt(entry.getValue().loginNumber());
        }
        output.writeInt(staleLoginsBySession.size());
        for (Map.Entry<Integer, StaleLogin> entry : staleLoginsBySession.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue().loginToken());
            output.writeLong(entry.getValue().timestampNs());
            output.writeInt(entry.getValue().gracePeriodMs());
        }
    }

    void readFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            loginTimestampsBySession.put(input.readInt(), input.readLong());
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            loginsBySession.put(input.readInt(), new FirstLogin(input.readLong(), input.readInt()));
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            staleLoginsBySession.put(
                    input.readInt(), new StaleLogin(input.readLong(), input.readLong(), input.readInt()));
        }
    }

    private static long computeLoginTimestampNs(LoginInputDecoder login, long entryTimestampNs) {
        return entryTimestampNs - MILLISECONDS.toNanos(login.closedAgeMs());
    }
}
