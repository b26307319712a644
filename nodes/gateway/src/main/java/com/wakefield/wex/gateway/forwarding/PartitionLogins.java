package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.gateway.routing.PrimaryLocator;
import com.wakefield.wex.gateway.routing.ReplicaLink;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.protocol.codec.SessionInUseDecoder;
import com.wakefield.wex.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a gateway tells one partition's primary about its logins. */
public final class PartitionLogins {
    /** Receives the primary's refusal of a login that would displace another. */
    public interface SessionInUseListener {
        void onSessionInUse(SessionInUseDecoder refusal);
    }

    private final PrimaryLocator locator;
    private final InputForwarder forwarder;
    private final Map<LoginId, SessionInUseListener> connectedLogins = new LinkedHashMap<>();
    private final Map<LoginId, DirectBuffer> unsentInputs = new LinkedHashMap<>();

    private final DeferredInputs deferredInputs;

    PartitionLogins(EventLoop loop, PrimaryLocator locator, InputForwarder forwarder) {
        this.deferredInputs = new DeferredInputs(loop, forwarder, this::forwardInputs);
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

    /** Forwards {@code input} although its login has closed. See {@link DeferredInputs}. */
    public void submitClosedLogin(UnsafeBuffer input) {
        deferredInputs.addClosedLogin(input);
        forwardInputs();
    }

    /** Makes a later copy of a refused order get BUSY. See {@link DeferredInputs}. */
    void submitRefusal(LoginId login, long orderId) {
        deferredInputs.addRefusal(login, orderId);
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
            deferredInputs.forwardInputs();
            unsentInputs.forEach((login, input) -> forwarder.forwardLogin(login.session(), input));
            unsentInputs.clear();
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
