package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each session, the time of its current login, and the first login that its current client has had in this
 * partition. Any lower login number was another client's here, even if a gateway accepted it from this client while the
 * partition was down.
 */
final class ClientLogins {
    private static final long NO_CLIENT_ID = 0;
    private static final FirstLogin NO_LOGIN = new FirstLogin(NO_CLIENT_ID, 0);

    record FirstLogin(long clientId, int loginNumber) {}

    private final Map<Integer, FirstLogin> loginsBySession = new TreeMap<>();
    private final Map<Integer, Long> loginTimestampsBySession = new TreeMap<>();

    /** Call this for each login that has become the current one of its session. */
    void onLogin(LoginInputDecoder login, long timestampNs) {
        loginTimestampsBySession.put(login.session(), timestampNs - MILLISECONDS.toNanos(login.closedAgeMs()));
        FirstLogin first = loginsBySession.get(login.session());
        if (login.clientId() == NO_CLIENT_ID) {
            loginsBySession.remove(login.session());
        } else if (first == null || first.clientId() != login.clientId()) {
            loginsBySession.put(login.session(), new FirstLogin(login.clientId(), login.loginNumber()));
        }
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
    }

    void readFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            loginTimestampsBySession.put(input.readInt(), input.readLong());
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            loginsBySession.put(input.readInt(), new FirstLogin(input.readLong(), input.readInt()));
        }
    }
}
