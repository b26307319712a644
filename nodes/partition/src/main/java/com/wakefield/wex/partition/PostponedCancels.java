package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the {@code DisconnectInput}s of a new primary that no gateway has reached, because the first gateway may bring
 * a login that it accepted during the outage. Nothing can trade until then. Each input is journaled before the first
 * request or login that is newer than it, so only an older login can make it ineffective.
 */
final class PostponedCancels {
    private static final Logger LOG = LoggerFactory.getLogger(PostponedCancels.class);

    /** How long the first gateway has to forward its held logins. */
    private static final long HELD_LOGIN_TIMEOUT_NS = MILLISECONDS.toNanos(250);

    private record Cancel(int session, long dueNs, DirectBuffer input) {}

    private final EventLoop loop;
    private final Sequencer sequencer;
    private final ArrayDeque<Cancel> cancels = new ArrayDeque<>();
    private long releaseNs = Long.MAX_VALUE;

    PostponedCancels(EventLoop loop, Sequencer sequencer) {
        this.loop = loop;
        this.sequencer = sequencer;
    }

    void onServingRoleChange() {
        cancels.clear();
        releaseNs = Long.MAX_VALUE;
    }

    void onGatewayConnected() {
        releaseNs = Math.min(releaseNs, loop.getNowNs() + HELD_LOGIN_TIMEOUT_NS);
    }

    boolean isEmpty() {
        return cancels.isEmpty();
    }

    /** Journals {@code input} now or later. This and the following methods require a replica that can append. */
    void submitCancel(int session, DirectBuffer input) {
        cancels.add(new Cancel(session, loop.getNowNs(), input));
        poll();
        if (!cancels.isEmpty()) {
            LOG.info("the cancel for session {} waits for a gateway, whose held logins can avert it", session);
        }
    }

    /** Returns whether {@code session} had a postponed cancel. */
    boolean withdrawCancel(int session) {
        return cancels.removeIf(cancel -> cancel.session() == session);
    }

    void poll() {
        if (loop.getNowNs() >= releaseNs) {
            journalCancels(loop.getNowNs());
        }
    }

    /** Call this before a gateway's {@code input} is journaled. */
    void onGatewayInput(Frame input) {
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            journalCancels(loop.getNowNs());
        } else if (input.getType() == LoginInputDecoder.TEMPLATE_ID) {
            journalCancels(loop.getNowNs()
                    - MILLISECONDS.toNanos(input.decode(new LoginInputDecoder()).closedAgeMs()));
        }
    }

    private void journalCancels(long maxDueNs) {
        while (!cancels.isEmpty() && cancels.element().dueNs() <= maxDueNs) {
            sequencer.appendOwnInput(cancels.remove().input());
        }
    }
}
