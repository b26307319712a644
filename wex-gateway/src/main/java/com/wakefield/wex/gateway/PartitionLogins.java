package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/** What a gateway has to tell one partition's primary about its logins. */
final class PartitionLogins {
    private record UnsentInput(UnsafeBuffer frame, long submissionNs, boolean isClosed) {}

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
        unsentInputs.put(login, new UnsentInput(input, loop.getNowNs(), false));
        forwardInputs();
    }

    /** Bounds the retained inputs: a closed login need not be sent once a later one of its session is accepted. */
    void onAccepted(LoginId login) {
        unsentInputs
                .entrySet()
                .removeIf(entry -> entry.getValue().isClosed()
                        && entry.getKey().session() == login.session()
                        && entry.getKey().number() <= login.number());
    }

    /** Keeps the input of a login whose connection has closed, because it sets the session's grace period. */
    void retainInput(LoginId login) {
        unsentInputs.computeIfPresent(
                login, (unused, input) -> new UnsentInput(input.frame(), input.submissionNs(), true));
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

    private void forwardInput(LoginId login, UnsentInput input) {
        if (input.isClosed()) {
            long ageMs = NANOSECONDS.toMillis(loop.getNowNs() - input.submissionNs());
            new LoginInputEncoder().wrap(input.frame(), Frame.HEADER_LENGTH).closedAgeMs((int)
                    Math.min(Integer.MAX_VALUE, ageMs + 1));
        }
        partition.forwardLogin(login.session(), input.frame());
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
