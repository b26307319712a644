package com.wakefield.wex.marketdata.itch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.admin.DeliveryOperations.ItchReaderState;
import com.wakefield.wex.admin.DeliveryOperations.ItchReaders;
import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.marketdata.quota.Quota;
import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.ClientDrain;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Network;
import com.wakefield.wex.transport.UnauthenticatedConnections;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves SoupBinTCP sessions on one port. Each reader has its own cursor, and at most one batch of unsent bytes. */
final class SoupServer implements Agent {

    private static final String SESSION_LETTERS = "PQRSTUVWXYZABCDEFGHIJKLMNO";

    /** Bounds the time that readers who are behind take from the live feeds in each event loop iteration. */
    private static final int MAX_BACKLOG_BATCHES_PER_ITERATION = 4;

    private final int tradingDay;
    private final int partition;
    private final int firstRecoveryNumber;
    private final Quota readerQuota;
    private final CursorFactory cursorFactory;
    private final Map<String, CursorFactory> endedSessionsByName = new HashMap<>();
    private final Map<String, ItchReaderState> closedReadersByUsername = new HashMap<>();
    private final Network.Listener listener;
    /** In the order of their next turn. */
    private final ArrayDeque<SoupConnection> readers = new ArrayDeque<>();

    private final UnauthenticatedConnections<SoupConnection> unauthenticated =
            new UnauthenticatedConnections<>(SoupConnection::disconnect);
    private int recoveryNumber;

    private List<Account> accounts;

    /** Opens the stream for a login. */
    @FunctionalInterface
    interface CursorFactory {
        /** Returns null if {@code requestedSequence} cannot be served yet. */
        @Nullable
        PacketCursor tryOpenCursor(long requestedSequence);
    }

    SoupServer(
            EventLoop loop,
            ClusterConfig cluster,
            NodeConfig node,
            Service service,
            int maxReaderCount,
            CursorFactory cursorFactory) {
        this.tradingDay = cluster.tradingDay();
        this.partition = node.partition();
        this.firstRecoveryNumber = cluster.getFirstRecoveryNumber();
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

    String getSessionName() {
        return formatSessionName(tradingDay, firstRecoveryNumber + recoveryNumber, partition);
    }

    /** {@code recoveryNumber} includes the day's first. */
    static String formatSessionName(int tradingDay, int recoveryNumber, int partition) {
        char letter = SESSION_LETTERS.charAt(recoveryNumber % SESSION_LETTERS.length());
        return String.format(Locale.ROOT, "%06d%c%03d", tradingDay % 1_000_000, letter, partition);
    }

    static List<String> listSessionNames(int tradingDay, int partition) {
        return IntStream.range(0, SESSION_LETTERS.length())
                .mapToObj(recoveryNumber -> formatSessionName(tradingDay, recoveryNumber, partition))
                .toList();
    }

    void startSession(int recoveryNumber) {
        this.recoveryNumber = recoveryNumber;
        disconnectAll("the current session is " + getSessionName());
    }

    boolean hasReaders() {
        return !readers.isEmpty();
    }

    Quota getReaderQuota() {
        return readerQuota;
    }

    void addEndedSession(String name, CursorFactory factory) {
        endedSessionsByName.put(name, factory);
    }

    @Nullable
    CursorFactory findCursorFactory(String sessionName) {
        return sessionName.equals(getSessionName()) ? cursorFactory : endedSessionsByName.get(sessionName);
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
        return !endedSessionsByName.containsKey(reader.getSessionName());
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
