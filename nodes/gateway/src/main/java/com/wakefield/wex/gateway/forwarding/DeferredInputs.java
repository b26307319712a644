package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.MarkInputEncoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What one partition must learn of logins from before protocol version 4, even after their connections have closed.
 * Such a client cannot name the IDs that were refused, and takes an accepted login's cancel on disconnect to apply in
 * all partitions. See journal/logins-and-resends.md.
 */
final class DeferredInputs {
    /** A mark interrupts the matcher's pipeline, so those of an overload share few entries. */
    private static final long MARK_DELAY_NS = MILLISECONDS.toNanos(100);

    private final InputForwarder forwarder;
    private final Timer markTimer;
    private final Map<LoginId, Long> refusedOrderIdsByLogin = new LinkedHashMap<>();
    private final Map<Integer, UnsafeBuffer> closedLoginsBySession = new LinkedHashMap<>();

    /** {@code onMarksDue} should call {@link #forwardInputs}. */
    DeferredInputs(EventLoop loop, InputForwarder forwarder, Runnable onMarksDue) {
        this.forwarder = forwarder;
        this.markTimer = loop.createTimer(onMarksDue);
    }

    void addRefusal(LoginId login, long orderId) {
        refusedOrderIdsByLogin.merge(login, orderId, Math::max);
        if (!markTimer.isScheduled()) {
            markTimer.schedule(MARK_DELAY_NS);
        }
    }

    /** {@code input} is a LoginInput, which this object changes and keeps instead of the session's earlier one. */
    void addClosedLogin(UnsafeBuffer input) {
        LoginInputDecoder login = new Frame().wrap(input, 0).decode(new LoginInputDecoder());
        new LoginInputEncoder().wrap(input, Frame.HEADER_LENGTH).loginFlags((short)
                (login.loginFlags() | LoginFlags.CLOSED));
        closedLoginsBySession.put(login.session(), input);
    }

    /** Requires a primary. Call this before forwarding a login, which makes the earlier login's mark ineffective. */
    void forwardInputs() {
        refusedOrderIdsByLogin.forEach((login, orderId) -> forwarder.forwardLogin(
                login.session(),
                Frame.encodeForVersion(
                        new MarkInputEncoder(),
                        ProtocolVersion.CURRENT,
                        mark -> mark.session(login.session())
                                .loginNumber(login.number())
                                .highestOrderId(orderId))));
        refusedOrderIdsByLogin.clear();
        closedLoginsBySession.forEach(forwarder::forwardLogin);
        closedLoginsBySession.clear();
    }
}
