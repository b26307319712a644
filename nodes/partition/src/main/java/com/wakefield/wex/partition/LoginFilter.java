package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.replication.Replica;
import org.agrona.collections.Int2ObjectHashMap;

/** Makes a primary journal without effect a login that another client's has overtaken while it was on its way. */
final class LoginFilter {
    private record Arrival(long loginToken, long clientId, long timeNs) {}

    private final Replica<PartitionState> replica;
    private final LoginInputEncoder staleEncoder = new LoginInputEncoder();
    private final Frame staleInput = new Frame().wrap(Frame.allocate(staleEncoder), 0);

    /** The last login of each session that arrived while its connection was open. It may not be applied yet. */
    private final Int2ObjectHashMap<Arrival> arrivalsBySession = new Int2ObjectHashMap<>();

    LoginFilter(Replica<PartitionState> replica) {
        this.replica = replica;
    }

    /** Returns {@code input}, which holds {@code login}, or an input with login number 0. */
    Frame filterInput(Frame input, LoginInputDecoder login, long nowNs, long wallClockNs) {
        if (followsTakeover(login) || hasSuccessor(login, nowNs, wallClockNs)) {
            staleEncoder.session(login.session());
            return staleInput;
        }
        if (login.closedAgeMs() == 0 && login.loginNumber() != 0) {
            arrivalsBySession.put(login.session(), new Arrival(login.loginToken(), login.clientId(), nowNs));
        }
        return input;
    }

    private boolean followsTakeover(LoginInputDecoder login) {
        if (login.openingLoginNumber() == 0) {
            return false;
        }
        PartitionState state = replica.getDrainedStateMachine();
        return state.getEngine().getLoginNumber(login.session()) > login.openingLoginNumber()
                && state.getClientLogins().getFirstLogin(login.session()).clientId() != login.clientId();
    }

    private boolean hasSuccessor(LoginInputDecoder login, long nowNs, long wallClockNs) {
        if (login.closedAgeMs() == 0) {
            return false;
        }
        Arrival arrival = arrivalsBySession.get(login.session());
        ClientLogins logins = replica.getStateMachine().getClientLogins();
        return (arrival != null
                        && arrival.loginToken() != login.loginToken()
                        && isSuccessor(login, arrival.clientId(), nowNs - arrival.timeNs()))
                || isSuccessor(
                        login,
                        logins.getFirstLogin(login.session()).clientId(),
                        wallClockNs - logins.getLoginTimestampNs(login.session()));
    }

    private static boolean isSuccessor(LoginInputDecoder login, long otherClientId, long otherAgeNs) {
        return (otherClientId != login.clientId() || otherClientId == 0)
                && otherAgeNs < MILLISECONDS.toNanos(login.closedAgeMs());
    }
}
