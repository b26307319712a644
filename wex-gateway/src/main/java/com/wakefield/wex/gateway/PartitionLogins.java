package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;

/** What a gateway has to tell one partition's primary about its logins. */
final class PartitionLogins {
    private final Set<LoginId> connectedLogins = new LinkedHashSet<>();
    private final Map<LoginId, DirectBuffer> unsentInputs = new LinkedHashMap<>();
    private final PartitionClient partition;

    PartitionLogins(PartitionClient partition) {
        this.partition = partition;
    }

    /** Tells this and every later primary whether a login is connected, for cancel on disconnect. */
    void setConnected(LoginId login, boolean connected) {
        if (connected ? connectedLogins.add(login) : connectedLogins.remove(login)) {
            sendPresence(login, connected);
        }
    }

    /** Forwards {@code input} as soon as a primary responds. */
    void submitInput(LoginId login, DirectBuffer input) {
        unsentInputs.put(login, input);
        forwardInputs();
    }

    /** An accepted login is never withdrawn, so the earlier ones of its session need not be sent. */
    void onAccepted(LoginId login) {
        if (unsentInputs.containsKey(login)) {
            unsentInputs
                    .keySet()
                    .removeIf(other -> other.session() == login.session()
                            && other.number() <= login.number()
                            && !other.equals(login));
        }
    }

    void withdrawInput(LoginId login) {
        unsentInputs.remove(login);
    }

    void onPrimaryLinkOpen() {
        connectedLogins.forEach(login -> sendPresence(login, true));
    }

    /** A login does not wait for credit: until it is sequenced, older connections trade and its grace period runs. */
    void forwardInputs() {
        if (partition.hasResponsivePrimary()) {
            unsentInputs.forEach((login, input) -> partition.forwardLogin(login.session(), input));
            unsentInputs.clear();
        }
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
