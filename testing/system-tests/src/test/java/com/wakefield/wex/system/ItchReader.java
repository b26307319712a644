package com.wakefield.wex.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.juncture.nasdaq.itch50.ITCH50;
import com.paritytrading.juncture.nasdaq.itch50.ITCH50Listener;
import com.paritytrading.juncture.nasdaq.itch50.ITCH50Parser;
import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;

/** Rebuilds a partition's resting orders, with Nassau for the session and Juncture for the messages. */
public final class ItchReader implements SoupBinTCPClientStatusListener, AutoCloseable {
    private final Credentials credentials;
    private final ITCH50Parser parser = new ITCH50Parser(createListener(this::applyMessage));
    private final Map<Long, Order> orders = new LinkedHashMap<>();
    private final Set<Long> matchNumbers = new HashSet<>();
    private final List<Long> brokenMatchNumbers = new ArrayList<>();
    private final List<String> auctionEvents = new ArrayList<>();
    private SoupBinTCPClient client;
    private String session = "";
    private long nextSequence = 1;
    private boolean snapshotEnded;
    private boolean sessionEnded;
    private boolean loginRejected;
    private String eventCodes = "";
    private long lastEventTimeNs;

    private record Order(long stock, byte side, long price, long shares) {}

    public ItchReader(Credentials credentials) {
        this.credentials = credentials;
    }

    /** Logs in at the next sequence number, replacing any earlier connection. */
    public void logIn(Endpoint endpoint) throws IOException {
        close();
        SocketChannel channel = SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()));
        channel.configureBlocking(false);
        client = new SoupBinTCPClient(channel, this::onMessage, this);
        SoupBinTCP.LoginRequest login = new SoupBinTCP.LoginRequest();
        login.setUsername(credentials.username());
        login.setPassword(credentials.password());
        login.setRequestedSession(session);
        login.setRequestedSequenceNumber(nextSequence);
        client.login(login);
    }

    /** Applies the messages that have arrived. If the connection has ended, logs in to {@code fallback}. */
    public void receiveMessages(Endpoint fallback) throws IOException {
        int length;
        try {
            do {
                client.keepAlive();
                length = client.receive();
            } while (length > 0);
        } catch (IOException connectionReset) {
            length = -1;
        }
        if (length < 0 && !sessionEnded) {
            logIn(fallback);
        }
    }

    /** Sends a heartbeat if one is due, without reading. Returns false if the connection has ended. */
    public boolean trySendHeartbeat() {
        try {
            client.keepAlive();
            return true;
        } catch (IOException connectionReset) {
            return false;
        }
    }

    public long getNextSequence() {
        return nextSequence;
    }

    public boolean hasSnapshotEnded() {
        return snapshotEnded;
    }

    public boolean hasSessionEnded() {
        return sessionEnded;
    }

    public boolean wasLoginRejected() {
        return loginRejected;
    }

    public String getEventCodes() {
        return eventCodes;
    }

    /** Returns the timestamp of the last system event. */
    public long getLastEventTimeNs() {
        return lastEventTimeNs;
    }

    public Set<Long> getMatchNumbers() {
        return matchNumbers;
    }

    public List<Long> getBrokenMatchNumbers() {
        return brokenMatchNumbers;
    }

    /** Returns the trading actions, bands, imbalances, and cross and hidden trades of {@code symbol}. */
    public List<String> listAuctionEvents(String symbol) {
        return auctionEvents.stream()
                .filter(event -> event.startsWith(symbol + " "))
                .map(event -> event.substring(symbol.length() + 1))
                .toList();
    }

    /** Returns the shares at each level, by {@link #formatLevelKey}. */
    public Map<String, Long> getLevelQuantities() {
        return orders.values().stream()
                .collect(Collectors.toMap(
                        order -> formatLevelKey(
                                decodeText(order.stock), order.side == ITCH50.BUY ? Side.BUY : Side.SELL, order.price),
                        Order::shares,
                        Long::sum));
    }

    public static String formatLevelKey(String symbol, Side side, long price) {
        return symbol + " " + side + " " + price;
    }

    @Override
    public void loginAccepted(SoupBinTCPClient source, SoupBinTCP.LoginAccepted accepted) {
        assertThat(accepted.getSequenceNumber()).isEqualTo(nextSequence);
        session = accepted.getSession();
    }

    @Override
    public void loginRejected(SoupBinTCPClient source, SoupBinTCP.LoginRejected rejected) {
        assertThat(rejected.getRejectReasonCode()).isEqualTo(SoupBinTCP.LOGIN_REJECT_CODE_SESSION_NOT_AVAILABLE);
        loginRejected = true;
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient source) throws IOException {
        throw new IOException("heartbeat timeout");
    }

    @Override
    public void endOfSession(SoupBinTCPClient source) {
        assertThat(eventCodes).as("system events before the end of the session").endsWith("C");
        sessionEnded = true;
    }

    @Override
    public void close() {
        CloseHelper.close(client);
    }

    public void onMessage(ByteBuffer message) throws IOException {
        // Juncture does not know GLIMPSE's end of snapshot.
        if (message.get(message.position()) == 'G') {
            nextSequence = Long.parseLong(
                    US_ASCII.decode(message).toString().substring(1).strip());
            snapshotEnded = true;
        } else if (message.get(message.position()) == 'Q') {
            recordCrossTrade(message.slice());
            nextSequence++;
        } else {
            parser.message(message);
            assertThat(message.remaining()).as("bytes after the last field").isZero();
            nextSequence++;
        }
    }

    private void applyMessage(Object message) {
        if (message instanceof ITCH50.SystemEvent event) {
            eventCodes += (char) event.eventCode;
            lastEventTimeNs = ((long) event.timestampHigh << Integer.SIZE) | event.timestampLow;
        } else if (message instanceof ITCH50.AddOrder add) {
            orders.put(add.orderReferenceNumber, new Order(add.stock, add.buySellIndicator, add.price, add.shares));
        } else if (message instanceof ITCH50.OrderExecuted executed) {
            reduceOrder(executed.orderReferenceNumber, executed.executedShares);
            assertThat(matchNumbers.add(executed.matchNumber)).isTrue();
        } else if (message instanceof ITCH50.OrderExecutedWithPrice executed) {
            reduceOrder(executed.orderReferenceNumber, executed.executedShares);
            assertThat(executed.printable).isEqualTo((byte) 'N');
        } else if (message instanceof ITCH50.BrokenTrade broken) {
            brokenMatchNumbers.add(broken.matchNumber);
        } else if (message instanceof ITCH50.OrderCancel cancel) {
            reduceOrder(cancel.orderReferenceNumber, cancel.canceledShares);
        } else if (message instanceof ITCH50.OrderDelete delete) {
            assertThat(orders.remove(delete.orderReferenceNumber)).isNotNull();
        } else if (message instanceof ITCH50.OrderReplace replace) {
            Order original = orders.remove(replace.originalOrderReferenceNumber);
            orders.put(
                    replace.newOrderReferenceNumber,
                    new Order(original.stock, original.side, replace.price, replace.shares));
        } else {
            recordAuctionEvent(message);
        }
    }

    private void recordAuctionEvent(Object message) {
        if (message instanceof ITCH50.StockTradingAction action) {
            auctionEvents.add("%s state %c %s"
                    .formatted(decodeText(action.stock), action.tradingState, decodeText(action.reason))
                    .strip());
        } else if (message instanceof ITCH50.LULDAuctionCollar bands) {
            auctionEvents.add("%s bands %d-%d"
                    .formatted(decodeText(bands.stock), bands.lowerAuctionCollarPrice, bands.upperAuctionCollarPrice));
        } else if (message instanceof ITCH50.Trade trade) {
            auctionEvents.add("%s hidden trade %d@%d".formatted(decodeText(trade.stock), trade.shares, trade.price));
        } else if (message instanceof ITCH50.RegSHORestriction restriction) {
            auctionEvents.add("%s short sales %c".formatted(decodeText(restriction.stock), restriction.regSHOAction));
        } else if (message instanceof ITCH50.NOII imbalance) {
            auctionEvents.add("%s imbalance %c %d@%d %c%d"
                    .formatted(
                            decodeText(imbalance.stock),
                            imbalance.crossType,
                            imbalance.pairedShares,
                            imbalance.nearPrice,
                            imbalance.imbalanceDirection,
                            imbalance.imbalanceShares));
        }
    }

    /** Juncture 1.0.0 reads four bytes of shares, where ITCH 5.0 has eight. These are the specification's offsets. */
    private void recordCrossTrade(ByteBuffer message) {
        assertThat(message.remaining()).isEqualTo(40);
        auctionEvents.add("%s cross %c %d@%d"
                .formatted(decodeText(message.getLong(19)), message.get(39), message.getLong(11), message.getInt(27)));
    }

    private static String decodeText(long bytes) {
        return new String(ByteBuffer.allocate(Long.BYTES).putLong(bytes).array(), US_ASCII).trim();
    }

    private void reduceOrder(long orderNumber, long shares) {
        orders.compute(
                orderNumber,
                (number, order) -> order.shares == shares
                        ? null
                        : new Order(order.stock, order.side, order.price, order.shares - shares));
    }

    /** Routes the listener's 22 methods, one per message type, to {@code consumer}. */
    private static ITCH50Listener createListener(Consumer<Object> consumer) {
        return (ITCH50Listener) Proxy.newProxyInstance(
                ItchReader.class.getClassLoader(),
                new Class<?>[] {ITCH50Listener.class},
                (proxy, method, arguments) -> {
                    consumer.accept(arguments[0]);
                    return null;
                });
    }
}
