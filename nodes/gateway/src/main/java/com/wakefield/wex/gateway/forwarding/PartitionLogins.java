package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.gateway.routing.PrimaryLocator;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a gateway tells one partition's primary about its logins. */
public final class PartitionLogins {
    /** Receives the primary's refusal of a login that would displace another. */
    public interface SessionInUseListener {
        void onSessionInUse(SessionInUseDecoder refusal);
    }

    /** A mark interrupts the matcher's pipeline, so those of an overload share few entries. */
    private static final long MARK_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final PrimaryLocator locator;
    private final InputForwarder forwarder;
    private final Map<LoginId, SessionInUseListener> connectedLogins = new LinkedHashMap<>();
    private final Map<LoginId, DirectBuffer> unsentInputs = new LinkedHashMap<>();

    private final Map<Integer, UnsafeBuffer> closedLoginsBySession = new LinkedHashMap<>();
    private final Set<HeldRefusals> heldRefusals = new LinkedHashSet<>();
    private final Timer refusalTimer;

    PartitionLogins(EventLoop loop, PrimaryLocator locator, InputForwarder forwarder) {
        this.loop = loop;
        this.refusalTimer = loop.createTimer(this::pollRefusals);
        this.locator = locator;
        this.forwarder = forwarder;
    }

    /** Tells this and every later primary that a login is connected, until {@link #closeLogin}. */
    public void addConnectedLogin(LoginId login, SessionInUseListener listener) {
        connectedLogins.put(login, listener);
        sendPresence(login, true);
    }

    /** Forwards {@code input} as soon as a primary responds. */
    public void submitInput(LoginId login, DirectBuffer input) {
        unsentInputs.put(login, input);
        forwardInputs();
    }

    /** Withdraws an unconfirmed login as far as possible, because it could fence a successor with a lower number. */
    public void closeLogin(LoginId login, boolean isConfirmed) {
        if (connectedLogins.remove(login) != null) {
            sendPresence(login, false);
        }
        if (unsentInputs.remove(login) == null && !isConfirmed) {
            forwarder.disableForwardedLogin(login.token());
        }
        forwardInputs();
    }

    /**
     * Changes and forwards the LoginInput {@code input} although its login has closed. A client from before protocol
     * version 4 takes an accepted login's cancel on disconnect to apply in all partitions.
     */
    public void submitClosedLogin(UnsafeBuffer input) {
        LoginInputDecoder login = new Frame().wrap(input, 0).decode(new LoginInputDecoder());
        new LoginInputEncoder().wrap(input, Frame.HEADER_LENGTH).loginFlags((short)
                (login.loginFlags() | LoginFlags.CLOSED));
        closedLoginsBySession.put(login.session(), input);
        forwardInputs();
    }

    /** Polls {@code refusals} until none remain. */
    void watchRefusals(HeldRefusals refusals) {
        heldRefusals.add(refusals);
        if (!refusalTimer.isScheduled()) {
            refusalTimer.schedule(0);
        }
    }

    void onSessionInUse(SessionInUseDecoder refusal) {
        connectedLogins.entrySet().stream()
                .filter(entry -> entry.getKey().token() == refusal.loginToken())
                .findAny()
                .ifPresent(entry -> entry.getValue().onSessionInUse(refusal));
    }

    void onPrimaryLinkOpen() {
        connectedLogins.keySet().forEach(login -> sendPresence(login, true));
    }

    /** A login does not wait for credit: until it is sequenced, older connections trade and its grace period runs. */
    void forwardInputs() {
        if (locator.hasResponsivePrimary()) {
            closedLoginsBySession.forEach(forwarder::forwardLogin);
            closedLoginsBySession.clear();
            unsentInputs.forEach((login, input) -> forwarder.forwardLogin(login.session(), input));
            unsentInputs.clear();
        }
    }

    private void pollRefusals() {
        heldRefusals.removeIf(refusals -> !refusals.pollRefusals(loop.getNowNs()));
        if (!heldRefusals.isEmpty()) {
            refusalTimer.schedule(MARK_INTERVAL_NS);
        }
    }

    private void sendPresence(LoginId login, boolean connected) {
        ReplicaLink primary = locator.getPrimary();
        if (primary != null) {
            primary.getConnection()
                    .append(new LoginPresenceEncoder())
                    .loginToken(login.token())
                    .session(login.session())
                    .loginNumber(login.number())
                    .clientId(login.clientId())
                    .connected(Booleans.encode(connected));
        }
    }
}
