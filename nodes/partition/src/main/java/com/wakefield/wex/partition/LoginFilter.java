package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseEncoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;

/** Makes a primary journal without effect a login that must not take the session from another client. */
final class LoginFilter {
    private final Replica<PartitionState> replica;
    private final DisconnectMonitor disconnectMonitor;
    private final LoginInputEncoder staleEncoder = new LoginInputEncoder();
    private final Frame staleInput = new Frame().wrap(Frame.allocate(staleEncoder), 0);

    LoginFilter(Replica<PartitionState> replica, DisconnectMonitor disconnectMonitor) {
        this.replica = replica;
        this.disconnectMonitor = disconnectMonitor;
    }

    /** Returns {@code input}, which holds {@code login} and came on {@code link}, or an input with login number 0. */
    Frame filterInput(Frame input, LoginInputDecoder login, Connection link) {
        if (followsTakeover(login) || refuseIfInUse(login, link)) {
            staleEncoder.session(login.session());
            return staleInput;
        }
        return input;
    }

    private boolean followsTakeover(LoginInputDecoder login) {
        if (login.openingLoginNumber() == 0) {
            return false;
        }
        PartitionState state = replica.getDrainedStateMachine();
        // A restore lowers the login numbers, but starts a history.
        return (state.getEngine().getLoginNumber(login.session()) > login.openingLoginNumber()
                        || state.getStreamHistories().hasLoginAfter(login.session(), login.openingHistoryId()))
                && state.getClientLogins().getFirstLogin(login.session()).clientId() != login.clientId();
    }

    /** Only the primary knows which logins are connected, so no session status can show this refusal. */
    private boolean refuseIfInUse(LoginInputDecoder login, Connection link) {
        if (!LoginFlags.rejectsIfInUse(login.loginFlags())) {
            return false;
        }
        boolean isInUse = disconnectMonitor.hasOtherClient(login);
        if (!isInUse && !disconnectMonitor.isAwaitingGateways()) {
            return false;
        }
        link.append(new SessionInUseEncoder()).loginToken(login.loginToken()).isCertain(Booleans.encode(isInUse));
        return true;
    }
}
