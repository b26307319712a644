package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.admin.DeliveryOperations.ItchReaderState;
import com.wakefield.wex.admin.DeliveryOperations.ItchReaders;
import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.quota.Quota;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import com.wakefield.wex.transport.node.ClientDrain;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves SoupBinTCP sessions on one port. Each reader has its own cursor, and at most one batch of unsent bytes. */
final class SoupServer implements Agent {

    /** Bounds the time that readers who are behind take from the live feeds in each event loop iteration. */
    private static final int MAX_BACKLOG_BATCHES_PER_ITERATION = 4;

    private final CurrentSession currentSession;
    private final Quota readerQuota;
    private final CursorFactory cursorFactory;
    private final List<Function<String, @Nullable CursorFactory>> otherSessionFinders = new ArrayList<>();
    private final Map<String, ItchReaderState> closedReadersByUsername = new HashMap<>();
    private final Network.Listener listener;
    /** In the order of their next turn. */
    private final ArrayDeque<SoupConnection> readers = new ArrayDeque<>();

    private final UnauthenticatedConnections<SoupConnection> unauthenticated =
            new UnauthenticatedConnections<>(SoupConnection::disconnect);

    private List<Account> accounts;

    /** Opens the stream for a login. */
    @FunctionalInterface
    interface CursorFactory {
        /** Returns null if {@code requestedSequence} cannot be served yet. */
        @Nullable
        PacketCursor tryOpenCursor(long requestedSequence);

        /** Returns the cause if it is certain that the login cannot continue at that sequence, and otherwise null. */
        default @Nullable String findRefusal(String requestedName, long requestedSequence) {
            return null;
        }

        /** Returns the name for Login Accepted. */
        default String resolveName(String requestedName) {
            return requestedName;
        }
    }

    /** The session of this trading day. */
    interface CurrentSession {
        String getName();

        /** See {@link CursorFactory#findRefusal}. */
        @Nullable
        String findRefusal(String name, long requestedSequence);
    }

    SoupServer(
            EventLoop loop,
            ClusterConfig cluster,
            NodeConfig node,
            Service service,
            int maxReaderCount,
            CurrentSession currentSession,
            CursorFactory cursorFactory) {
        this.currentSession = currentSession;
        this.accounts = cluster.getAccounts(AccessProtocol.ITCH);
        this.readerQuota = new Quota(maxReaderCount);
        this.cursorFactory = cursorFactory;
        this.listener = loop.getNetwork()
                .listen(
                        node.getEndpoint(service),
                        socket -> unauthenticated.add(new SoupConnection(loop, socket, this)));
    }

    @Override
    public int doWork(long nowNs) {
        int backlogCount = 0;
        boolean hasBacklog = false;
        // A connection removes itself when it closes, so each moves to the end before it sends.
        for (int remaining = readers.size(); remaining > 0; remaining--) {
            SoupConnection reader = readers.remove();
            readers.add(reader);
            if (!reader.hasBacklog() || ++backlogCount <= MAX_BACKLOG_BATCHES_PER_ITERATION) {
                reader.sendPackets();
            }
            hasBacklog |= reader.hasBacklog();
        }
        if (backlogCount > MAX_BACKLOG_BATCHES_PER_ITERATION) {
            readers.add(readers.remove());
        }
        return hasBacklog ? 1 : 0;
    }

    CurrentSession getCurrentSession() {
        return currentSession;
    }

    /** Makes the readers log in again, since only that tells them the new name. */
    void onSessionRenamed() {
        List.copyOf(readers).stream()
                .filter(reader -> isInCurrentSession(reader) && reader.isLoginAccepted())
                .forEach(reader -> reader.disconnect(SessionRefusal.REPLACED.formatCause(currentSession.getName())));
    }

    boolean hasReaders() {
        return !readers.isEmpty();
    }

    Quota getReaderQuota() {
        return readerQuota;
    }

    /** {@code finder} returns null for the name of any other session. */
    void addOtherSession(Function<String, @Nullable CursorFactory> finder) {
        otherSessionFinders.add(finder);
    }

    /** A name that is not of an ended session may be of a history that this publisher has yet to reach. */
    CursorFactory findCursorFactory(String sessionName) {
        return otherSessionFinders.stream()
                .filter(finder -> !sessionName.equals(currentSession.getName()))
                .<CursorFactory>flatMap(finder -> Stream.ofNullable(finder.apply(sessionName)))
                .findFirst()
                .orElse(cursorFactory);
    }

    /** Returns the account with a login's credentials, ignoring case as SoupBinTCP requires, or null. */
    @Nullable
    Account findAccount(String username, String password) {
        return accounts.stream()
                .filter(account -> account.credentials().username().equalsIgnoreCase(username)
                        && MessageDigest.isEqual(
                                normalizePassword(account.credentials().password()), normalizePassword(password)))
                .findFirst()
                .orElse(null);
    }

    void setAccounts(List<Account> accounts) {
        this.accounts = accounts;
        for (SoupConnection reader : List.copyOf(readers)) {
            if (!accounts.contains(reader.getAccount())) {
                reader.disconnect(FeedLimits.ACCOUNT_CHANGED);
            }
        }
    }

    void addReader(SoupConnection connection) {
        unauthenticated.remove(connection);
        readers.add(connection);
    }

    void removeConnection(SoupConnection connection) {
        unauthenticated.remove(connection);
        if (readers.remove(connection) && isInCurrentSession(connection)) {
            ItchReaderState state = connection.getReaderState();
            closedReadersByUsername.put(state.username(), state);
        }
    }

    ItchReaders listReaders() {
        List<ItchReaderState> states = new ArrayList<>(closedReadersByUsername.values());
        readers.stream().filter(this::isInCurrentSession).forEach(reader -> states.add(reader.getReaderState()));
        return new ItchReaders(states);
    }

    boolean isInCurrentSession(SoupConnection reader) {
        return reader.readsFrom(cursorFactory);
    }

    void startDrain(ClientDrain drain) {
        listener.close();
        drain.disconnectClients(readers, SoupConnection::disconnect);
    }

    /** Disconnects the readers of this day's session. */
    void disconnectAll(String cause) {
        List.copyOf(readers).stream()
                .filter(this::isInCurrentSession)
                .forEach(connection -> connection.disconnect(cause));
    }

    private static byte[] normalizePassword(String password) {
        return password.toUpperCase(Locale.ROOT).getBytes(UTF_8);
    }
}
