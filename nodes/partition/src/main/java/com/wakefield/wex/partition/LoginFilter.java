package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.partition.history.StreamHistories;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseEncoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import org.agrona.collections.Int2ObjectHashMap;

/** Makes a primary journal without effect a login that must not take the session from another client. */
final class LoginFilter {
    private record SequencedLogin(int number, long clientId) {}

    private final Replica<PartitionState> replica;
    private final DisconnectMonitor disconnectMonitor;

    /** The highest login of each session in this epoch, which may not be applied yet. */
    private final Int2ObjectHashMap<SequencedLogin> sequencedLoginsBySession = new Int2ObjectHashMap<>();

    private final LoginInputEncoder staleEncoder = new LoginInputEncoder();
    private final Frame staleInput = new Frame().wrap(Frame.allocate(staleEncoder), 0);

    LoginFilter(Replica<PartitionState> replica, DisconnectMonitor disconnectMonitor) {
        this.replica = replica;
        this.disconnectMonitor = disconnectMonitor;
    }

    /** Returns {@code input}, which holds {@code login} and came on {@code link}, or an input with login number 0. */
    Frame filterInput(Frame input, LoginInputDecoder login, Connection link) {
        if (followsTakeover(login)
                || (LoginFlags.isClosed(login.loginFlags()) && disconnectMonitor.hasOtherClient(login))
                || refuseIfInUse(login, link)
                || requestRepeat(login, link)) {
            staleEncoder.session(login.session());
            return staleInput;
        }
        return input;
    }

    /** Call this for each login that the sequencer has taken. */
    void onLoginSequenced(LoginInputDecoder login) {
        SequencedLogin previous = sequencedLoginsBySession.get(login.session());
        if (login.loginNumber() > (previous == null ? 0 : previous.number())) {
            sequencedLoginsBySession.put(login.session(), new SequencedLogin(login.loginNumber(), login.clientId()));
        }
    }

    /** A primary starts with every entry applied. */
    void onServingRoleChange() {
        sequencedLoginsBySession.clear();
    }

    /** A restore lowers the login numbers, but starts a history. */
    private boolean followsTakeover(LoginInputDecoder login) {
        if (login.openingLoginNumber() == 0) {
            return false;
        }
        StreamHistories histories = replica.getDrainedStateMachine().getStreamHistories();
        int session = login.session();
        SequencedLogin current = findCurrentLogin(session);
        boolean isUnapplied =
                current.number() > replica.getDrainedStateMachine().getEngine().getLoginNumber(session);
        boolean isOfNewestHistory = isUnapplied || !histories.needsLoginRenewal(session);
        return current.clientId() != login.clientId()
                && (current.number() > login.openingLoginNumber()
                        || (isOfNewestHistory && histories.isEarlierHistory(login.openingHistoryId())));
    }

    private SequencedLogin findCurrentLogin(int session) {
        PartitionState state = replica.getDrainedStateMachine();
        int appliedNumber = state.getEngine().getLoginNumber(session);
        SequencedLogin sequenced = sequencedLoginsBySession.get(session);
        boolean isUnapplied = sequenced != null && sequenced.number() > appliedNumber;
        return isUnapplied
                ? requireNonNull(sequenced)
                : new SequencedLogin(
                        appliedNumber,
                        state.getClientLogins().getFirstLogin(session).clientId());
    }

    /**
     * A login can close while it is delayed on its link, and must not end a successor with a lower number. So it
     * displaces a connected client only once its gateway has repeated it.
     */
    private boolean requestRepeat(LoginInputDecoder login, Connection link) {
        if (login.loginNumber() == 0 || !disconnectMonitor.hasOtherClient(login)) {
            return false;
        }
        int currentNumber = findCurrentLogin(login.session()).number();
        if (login.loginNumber() <= currentNumber || login.displacedLoginNumber() == currentNumber) {
            return false;
        }
        link.append(new SessionInUseEncoder()).loginToken(login.loginToken()).currentLoginNumber(currentNumber);
        return true;
    }

    /**
     * Only the primary knows which logins are connected, so no session status can show this refusal. It is final only
     * for the current login's sake: one that is still pending may be refused too.
     */
    private boolean refuseIfInUse(LoginInputDecoder login, Connection link) {
        if (!LoginFlags.rejectsIfInUse(login.loginFlags())) {
            return false;
        }
        if (!disconnectMonitor.hasOtherClient(login) && !disconnectMonitor.isAwaitingGateways()) {
            return false;
        }
        boolean isInUse = disconnectMonitor.hasOtherClient(
                login, replica.getDrainedStateMachine().getEngine().getLoginToken(login.session()));
        link.append(new SessionInUseEncoder()).loginToken(login.loginToken()).isCertain(Booleans.encode(isInUse));
        return true;
    }
}
