package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each session, the first login that its current client has had in this partition. Any lower login number was
 * another client's here, even if a gateway accepted it from this client while the partition was down.
 */
final class ClientLogins {
    private static final long NO_CLIENT_ID = 0;
    private static final FirstLogin NO_LOGIN = new FirstLogin(NO_CLIENT_ID, 0);

    // The entry lengths of two tables that only a partition snapshot of version 4 has.
    private static final int LOGIN_TIME_LENGTH = 12;
    private static final int STALE_LOGIN_LENGTH = 24;

    record FirstLogin(long clientId, int loginNumber) {}

    private final Map<Integer, FirstLogin> loginsBySession = new TreeMap<>();

    /** Call this for each login that has become the current one of its session. */
    void onLogin(LoginInputDecoder login) {
        if (login.clientId() == NO_CLIENT_ID) {
            loginsBySession.remove(login.session());
        } else if (getFirstLogin(login.session()).clientId() != login.clientId()) {
            loginsBySession.put(login.session(), new FirstLogin(login.clientId(), login.loginNumber()));
        }
    }

    /** Both fields are 0 if the current login of {@code session} has no client ID. */
    FirstLogin getFirstLogin(int session) {
        return loginsBySession.getOrDefault(session, NO_LOGIN);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(loginsBySession.size());
        for (Map.Entry<Integer, FirstLogin> entry : loginsBySession.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue().clientId());
            output.writeInt(entry.getValue().loginNumber());
        }
    }

    void readFrom(DataInput input, int snapshotVersion) throws IOException {
        if (snapshotVersion == 4) {
            skipTable(input, LOGIN_TIME_LENGTH);
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            loginsBySession.put(input.readInt(), new FirstLogin(input.readLong(), input.readInt()));
        }
        if (snapshotVersion == 4) {
            skipTable(input, STALE_LOGIN_LENGTH);
        }
    }

    private static void skipTable(DataInput input, int entryLength) throws IOException {
        input.readFully(new byte[input.readInt() * entryLength]);
    }
}
