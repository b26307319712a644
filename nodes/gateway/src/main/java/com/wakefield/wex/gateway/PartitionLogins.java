package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LoginInputs;
import com.wakefield.wex.protocol.codec.HeldLoginEncoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** What a gateway has to tell one partition's primary about its logins. */
final class PartitionLogins {
    private static final long NOT_SHARED = Long.MIN_VALUE;
    private static final long NOT_FORWARDED = Long.MAX_VALUE;

    private static final class UnsavedInput {
        private final UnsafeBuffer frame;
        private final long submissionNs;
        private long acceptanceNs = NOT_SHARED;
        private long linkSequence = NOT_FORWARDED;
        private HeldLoginFile.@Nullable Entry fileEntry;
        private boolean closed;

        UnsavedInput(UnsafeBuffer frame, long submissionNs) {
            this.frame = frame;
            this.submissionNs = submissionNs;
        }
    }

    private final EventLoop loop;
    private final Set<LoginId> connectedLogins = new LinkedHashSet<>();
    private final Map<LoginId, UnsavedInput> unsavedInputs = new LinkedHashMap<>();
    private final Map<Integer, Integer> highestLoginNumbersBySession = new HashMap<>();
    private final PartitionClient partition;
    private final HeldLoginFile file;

    PartitionLogins(EventLoop loop, PartitionClient partition, HeldLoginFile file) {
        this.loop = loop;
        this.partition = partition;
        this.file = file;
        file.listEntries(partition.getIndex(), LoginInputDecoder.TEMPLATE_ID).forEach(this::restoreInput);
    }

    /** Returns the highest login number of {@code session} that the partition has reported, or 0. */
    int getHighestLoginNumber(int session) {
        return highestLoginNumbersBySession.getOrDefault(session, 0);
    }

    void recordLoginNumber(int session, int loginNumber) {
        highestLoginNumbersBySession.merge(session, loginNumber, Math::max);
    }

    /** Tells this and every later primary whether a login is connected, for cancel on disconnect. */
    void setConnected(LoginId login, boolean connected) {
        if (connected ? connectedLogins.add(login) : connectedLogins.remove(login)) {
            sendPresence(login, connected);
        }
    }

    /** Forwards {@code input} as soon as a primary responds. */
    void submitInput(LoginId login, UnsafeBuffer input) {
        unsavedInputs.put(login, new UnsavedInput(input, loop.getNowNs()));
        forwardInputs();
    }

    /**
     * Adds {@code login} to the file and returns true, unless the partition has saved it. {@code onWritten} then runs
     * after the file's next write.
     */
    boolean tryStoreInput(LoginId login, Runnable onWritten) {
        UnsavedInput input = unsavedInputs.get(login);
        if (input != null) {
            storeInput(input);
            file.runAfterWrite(onWritten);
        }
        return input != null;
    }

    /** Only a trading login has a grace period, and so needs copies at other gateways. */
    void onAccepted(LoginId login, boolean isTrading) {
        removePredecessors(login, loop.getNowNs());
        UnsavedInput input = unsavedInputs.get(login);
        if (input != null && isTrading) {
            input.acceptanceNs = loop.getNowNs();
        }
    }

    /** Sends another gateway the unsaved logins that this one has accepted since {@code startNs}. */
    void shareInputs(Connection peer, long startNs, long clockUncertaintyNs) {
        for (UnsavedInput input : unsavedInputs.values()) {
            if (input.acceptanceNs != NOT_SHARED && input.acceptanceNs >= startNs) {
                UnsafeBuffer copy = new UnsafeBuffer(copyWithAge(input));
                new LoginInputEncoder()
                        .wrap(copy, Frame.HEADER_LENGTH)
                        .ageUncertaintyMs(
                                decodeInput(copy).ageUncertaintyMs() + (int) NANOSECONDS.toMillis(clockUncertaintyNs));
                peer.append(new HeldLoginEncoder(), copy, 0, copy.capacity()).partition(partition.getIndex());
            }
        }
    }

    /** Forwards another gateway's login like a closed one. If both arrive, the second has no effect. */
    void addSharedInput(UnsafeBuffer frame, long sendTimeNs) {
        LoginInputDecoder decoder = decodeInput(frame);
        LoginId login = LoginId.fromInput(decoder);
        if (!unsavedInputs.containsKey(login)) {
            UnsavedInput input = new UnsavedInput(frame, sendTimeNs - MILLISECONDS.toNanos(decoder.closedAgeMs()));
            input.closed = true;
            removePredecessors(login, input.submissionNs);
            unsavedInputs.put(login, input);
            storeInput(input);
            forwardInputs();
        }
    }

    /**
     * Keeps the input of a login whose connection has closed, because it sets the session's grace period. One that was
     * forwarded is forwarded again: if its number is stale, only the closed form has that effect.
     */
    void retainInput(LoginId login) {
        UnsavedInput input = unsavedInputs.get(login);
        if (input != null) {
            input.closed = true;
            input.linkSequence = NOT_FORWARDED;
        }
    }

    void withdrawInput(LoginId login) {
        UnsavedInput input = unsavedInputs.remove(login);
        if (input != null) {
            removeFileEntry(input);
        }
    }

    /** Call this after each acknowledgement of the link. */
    void removeSavedInputs() {
        if (!unsavedInputs.isEmpty()) {
            removeInputs((login, input) -> partition.isAcknowledged(input.linkSequence));
        }
    }

    /** The link's sequence numbers start again, after a recovery that has canceled all orders. */
    void onLinkReset() {
        highestLoginNumbersBySession.clear();
        removeInputs((login, input) -> input.linkSequence != NOT_FORWARDED);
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
            partition.getHeldMarks().forwardMarks();
            unsavedInputs.forEach(this::forwardInput);
        }
    }

    /** Bounds the retained inputs: a closed login need not be sent once a later one of its session is accepted. */
    private void removePredecessors(LoginId login, long submissionNs) {
        removeInputs((other, input) -> input.closed
                && input.submissionNs <= submissionNs
                && other.session() == login.session()
                && other.number() <= login.number());
    }

    private void removeInputs(BiPredicate<LoginId, UnsavedInput> filter) {
        unsavedInputs.entrySet().removeIf(entry -> {
            boolean isRemoved = filter.test(entry.getKey(), entry.getValue());
            if (isRemoved) {
                removeFileEntry(entry.getValue());
            }
            return isRemoved;
        });
    }

    private void storeInput(UnsavedInput input) {
        long timestampNs = loop.getClock().getWallClockNs() - (loop.getClock().getMonotonicNs() - input.submissionNs);
        input.fileEntry = new HeldLoginFile.Entry(partition.getIndex(), timestampNs, input.frame);
        file.addEntry(input.fileEntry);
    }

    /** The login's connection has closed with the previous process. Its copy goes to the other gateways again. */
    private void restoreInput(HeldLoginFile.Entry entry) {
        long ageNs = Math.max(0, loop.getClock().getWallClockNs() - entry.timestampNs());
        // The loop has not run yet, so its own time precedes the warm-up.
        UnsavedInput input = new UnsavedInput(entry.frame(), loop.getClock().getMonotonicNs() - ageNs);
        input.acceptanceNs = loop.getNowNs();
        input.fileEntry = entry;
        input.closed = true;
        unsavedInputs.put(LoginId.fromInput(decodeInput(entry.frame())), input);
    }

    private void removeFileEntry(UnsavedInput input) {
        if (input.fileEntry != null) {
            file.removeEntry(input.fileEntry);
        }
    }

    private static LoginInputDecoder decodeInput(UnsafeBuffer frame) {
        return new Frame().wrap(frame, 0).decode(new LoginInputDecoder());
    }

    private void forwardInput(LoginId login, UnsavedInput input) {
        if (input.linkSequence == NOT_FORWARDED) {
            input.linkSequence =
                    partition.forwardLogin(login.session(), input.closed ? copyWithAge(input) : input.frame);
        }
    }

    private DirectBuffer copyWithAge(UnsavedInput input) {
        long ageMs = NANOSECONDS.toMillis(loop.getNowNs() - input.submissionNs);
        return LoginInputs.copyWithAge(new Frame().wrap(input.frame, 0), ageMs + 1)
                .getBuffer();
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
