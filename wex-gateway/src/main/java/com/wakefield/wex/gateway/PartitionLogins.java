package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HeldLoginEncoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/** What a gateway has to tell one partition's primary about its logins. */
final class PartitionLogins {
    private static final long NOT_SHARED = Long.MIN_VALUE;

    private static final class UnsentInput {
        private final UnsafeBuffer frame;
        private final long submissionNs;
        private long acceptanceNs = NOT_SHARED;
        private boolean closed;

        UnsentInput(UnsafeBuffer frame, long submissionNs) {
            this.frame = frame;
            this.submissionNs = submissionNs;
        }
    }

    private final EventLoop loop;
    private final Set<LoginId> connectedLogins = new LinkedHashSet<>();
    private final Map<LoginId, UnsentInput> unsentInputs = new LinkedHashMap<>();
    private final PartitionClient partition;

    PartitionLogins(EventLoop loop, PartitionClient partition) {
        this.loop = loop;
        this.partition = partition;
    }

    /** Tells this and every later primary whether a login is connected, for cancel on disconnect. */
    void setConnected(LoginId login, boolean connected) {
        if (connected ? connectedLogins.add(login) : connectedLogins.remove(login)) {
            sendPresence(login, connected);
        }
    }

    /** Forwards {@code input} as soon as a primary responds. */
    void submitInput(LoginId login, UnsafeBuffer input) {
        unsentInputs.put(login, new UnsentInput(input, loop.getNowNs()));
        forwardInputs();
    }

    /** Only a trading login has a grace period, and so needs copies at other gateways. */
    void onAccepted(LoginId login, boolean isTrading) {
        removePredecessors(login, loop.getNowNs());
        UnsentInput input = unsentInputs.get(login);
        if (input != null && isTrading) {
            input.acceptanceNs = loop.getNowNs();
        }
    }

    /** Sends another gateway the unsent logins that this one has accepted since {@code startNs}. */
    void shareInputs(Connection peer, long startNs) {
        for (UnsentInput input : unsentInputs.values()) {
            if (input.acceptanceNs != NOT_SHARED && input.acceptanceNs >= startNs) {
                UnsafeBuffer copy = copyWithAge(input);
                peer.append(new HeldLoginEncoder(), copy, 0, copy.capacity()).partition(partition.getIndex());
            }
        }
    }

    /** Forwards another gateway's login like a closed one. If both arrive, the second has no effect. */
    void addSharedInput(UnsafeBuffer frame, long arrivalNs) {
        LoginInputDecoder decoder = new Frame().wrap(frame, 0).decode(new LoginInputDecoder());
        LoginId login = new LoginId(decoder.session(), decoder.loginNumber(), decoder.loginToken(), decoder.clientId());
        UnsentInput input = new UnsentInput(frame, arrivalNs - MILLISECONDS.toNanos(decoder.closedAgeMs()));
        input.closed = true;
        removePredecessors(login, input.submissionNs);
        unsentInputs.put(login, input);
        forwardInputs();
    }

    /** Keeps the input of a login whose connection has closed, because it sets the session's grace period. */
    void retainInput(LoginId login) {
        UnsentInput input = unsentInputs.get(login);
        if (input != null) {
            input.closed = true;
        }
    }

    void withdrawInput(LoginId login) {
        unsentInputs.remove(login);
    }

    void onPrimaryLinkOpen() {
        connectedLogins.forEach(login -> sendPresence(login, true));
    }

    /**
     * A login does not wait for credit: until it is sequenced, older connections trade and its grace period runs. It
     * would fence their marks, so those go first.
     */
    void forwardInputs() {
        if (partition.hasResponsivePrimary()) {
            partition.getScheduler().forwardMarks();
            unsentInputs.forEach(this::forwardInput);
            unsentInputs.clear();
        }
    }

    /** Bounds the retained inputs: a closed login need not be sent once a later one of its session is accepted. */
    private void removePredecessors(LoginId login, long submissionNs) {
        unsentInputs
                .entrySet()
                .removeIf(entry -> entry.getValue().closed
                        && entry.getValue().submissionNs <= submissionNs
                        && entry.getKey().session() == login.session()
                        && entry.getKey().number() <= login.number());
    }

    private void forwardInput(LoginId login, UnsentInput input) {
        partition.forwardLogin(login.session(), input.closed ? copyWithAge(input) : input.frame);
    }

    private UnsafeBuffer copyWithAge(UnsentInput input) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[input.frame.capacity()]);
        copy.putBytes(0, input.frame, 0, copy.capacity());
        long ageMs = NANOSECONDS.toMillis(loop.getNowNs() - input.submissionNs);
        new LoginInputEncoder().wrap(copy, Frame.HEADER_LENGTH).closedAgeMs((int)
                Math.min(Integer.MAX_VALUE, ageMs + 1));
        return copy;
    }

    private void sendPresence(LoginId login, boolean connected) {
        ReplicaLink primary = partition.getPrimary();
        if (primary != null) {
            primary.getConnection()
                    .append(new LoginPresenceEncoder())
                    .loginToken(login.token())
                    .session(login.session())
                    .loginNumber(login.number())
                    .connected(Booleans.encode(connected));
        }
    }
}
