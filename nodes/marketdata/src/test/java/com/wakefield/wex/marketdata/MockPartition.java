package com.wakefield.wex.marketdata;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import com.wakefield.wex.protocol.codec.WatchSavedPositionDecoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.UtcOffsets;
import com.wakefield.wex.protocol.trade.TradeFinder;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Three mock replicas that serve one in-memory journal, and the reference books of that journal. */
public final class MockPartition {
    public static final int TRADING_DAY = 20270108;
    public static final int ENTRIES_PER_MS = 20;

    private static final int SESSION = 1;

    private final List<ReportDecoder> fills = new ArrayList<>();
    private final List<Long> brokenMatchIds = new ArrayList<>();
    private final ReferenceExchange reference = new ReferenceExchange(this::recordFill);
    private final NavigableMap<Long, UnsafeBuffer> entries = new TreeMap<>();
    private final Map<BookKey, String> trueBooks = new HashMap<>();
    private final List<Long> symbols;
    private final List<Long> orderSymbols = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long endPosition;
    private int lastChecksum;
    private long timeNs = 1_799_418_600_000_000_000L;

    private record BookKey(long symbol, long sequence, int depth) {}

    /** Starts a day whose market is open. */
    public MockPartition(List<Listing> listings) {
        this(listings, ProtocolVersion.CURRENT);
        appendEntry(ControlInputs.encodeMarketHours(true), ProtocolVersion.CURRENT);
    }

    /** Starts a day up to its listings, with a first entry of {@code version}. */
    MockPartition(List<Listing> listings, int version) {
        symbols = listings.stream()
                .map(listing -> Symbols.encode(listing.symbol()))
                .toList();
        appendEntry(
                Frame.encodeForVersion(new StartDayInputEncoder(), version, input -> {
                    input.tradingDay(TRADING_DAY)
                            .maxOpenOrdersPerSession(1_000_000)
                            .rulesVersion(MarketRules.VERSION);
                    UtcOffsets.forZone(ClusterSettings.DEFAULTS.timeZone(), timeNs)
                            .encode(input);
                }),
                version);
        appendInput(
                new SessionRulesInputEncoder(), input -> input.session(SESSION).memberId(1));
        appendInput(new LoginInputEncoder(), input -> input.session(SESSION).loginNumber(1));
        for (long symbol : symbols) {
            appendInput(
                    new SymbolRulesInputEncoder(), input -> input.symbol(symbol).referencePrice(100_000));
            recordTrueBook(symbol);
        }
    }

    /** Serves each frame of {@code inputs} as an entry of {@code version}. */
    public MockPartition(DirectBuffer inputs, int version) {
        symbols = List.of();
        Frame input = new Frame();
        for (int offset = 0; offset < inputs.capacity(); offset += input.getLength()) {
            appendEntry(
                    new UnsafeBuffer(inputs, offset, input.wrap(inputs, offset).getLength()), version);
        }
    }

    public void enterOrder(long symbol, Side side, int quantity, int price) {
        appendOrder(
                symbol,
                request -> request.action(Action.ENTER)
                        .orderId(assignOrderId(symbol))
                        .side(side)
                        .quantity(quantity)
                        .price(price));
    }

    /**
     * Appends one of {@link ControlInputs}, and records the books of the original symbols and of {@code newSymbols}.
     */
    public void appendControlInput(DirectBuffer input, Long... newSymbols) {
        appendEntry(input, ProtocolVersion.CURRENT);
        Stream.concat(symbols.stream(), Stream.of(newSymbols)).forEach(this::recordTrueBook);
    }

    /** Breaks the day's trade of {@code tradeIndex}, from 0. */
    void breakTrade(int tradeIndex) {
        long matchId = fills.get(2 * tradeIndex).matchId();
        TradeFinder finder = new TradeFinder(matchId, brokenMatchIds);
        fills.forEach(finder::onReport);
        appendControlInput(finder.findBreak().orElseThrow().encodeInput());
        brokenMatchIds.add(matchId);
    }

    /** Appends an enter, a replace, a cancel or a partial cancel. Some of them sweep several levels. */
    public void appendRandomOrder() {
        int quantity = 100 * random.nextInt(1, 10);
        int priceOffset = 100 * random.nextInt(-3, 15);
        if (orderSymbols.isEmpty() || random.nextBoolean()) {
            boolean buy = random.nextBoolean();
            enterOrder(
                    symbols.get(random.nextInt(symbols.size())),
                    buy ? Side.BUY : Side.SELL,
                    quantity,
                    100_000 + (buy ? -priceOffset : priceOffset));
            return;
        }
        int targetId = 1 + random.nextInt(Math.max(0, orderSymbols.size() - 200), orderSymbols.size());
        long symbol = orderSymbols.get(targetId - 1);
        if (random.nextBoolean()) {
            appendOrder(
                    symbol,
                    request -> request.action(Action.CANCEL)
                            .firstOrderId(targetId)
                            .quantity(random.nextBoolean() ? 0 : 100));
        } else {
            appendOrder(
                    symbol,
                    request -> request.action(Action.REPLACE)
                            .orderId(assignOrderId(symbol))
                            .firstOrderId(targetId)
                            .quantity(quantity)
                            .price(100_000 + priceOffset));
        }
    }

    /** Returns the book after the whole input that ended at {@code sequence}, or null if no input ended there. */
    String findTrueBook(long symbol, long sequence, int depth) {
        return trueBooks.get(new BookKey(symbol, sequence, depth));
    }

    public long getSequence(long symbol) {
        return reference.findBook(symbol).getSymbolSequence();
    }

    /** Sets the time of the following entries. */
    void setTime(Instant time) {
        timeNs = SECONDS.toNanos(time.getEpochSecond());
    }

    /** Returns the entry at {@code position}, or no bytes if none starts there. */
    DirectBuffer readEntry(long position) {
        return entries.getOrDefault(position, new UnsafeBuffer(new byte[0]));
    }

    public long getEndPosition() {
        return endPosition;
    }

    private void recordFill(ReportDecoder report) {
        if (report.reportType() == ReportType.FILLED) {
            fills.add(new Frame()
                    .wrap(new UnsafeBuffer(Reports.copyFrame(report)), 0)
                    .decode(new ReportDecoder()));
        }
    }

    private long assignOrderId(long symbol) {
        orderSymbols.add(symbol);
        return orderSymbols.size();
    }

    private void appendOrder(long symbol, Consumer<RequestEncoder> fields) {
        // Without the fields that are 0 in a journal.
        appendEntry(
                Frame.encodeForVersion(
                        new OrderInputEncoder(),
                        3,
                        input -> fields.accept(
                                input.session(SESSION).loginNumber(1).request().symbol(symbol))),
                ProtocolVersion.CURRENT);
        recordTrueBook(symbol);
    }

    private <T extends MessageEncoderFlyweight> void appendInput(T encoder, Consumer<T> fields) {
        DirectBuffer input = Frame.allocate(encoder);
        fields.accept(encoder);
        appendEntry(input, ProtocolVersion.CURRENT);
    }

    private void appendEntry(DirectBuffer input, int version) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + input.capacity()]);
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity(), LITTLE_ENDIAN);
        entry.putByte(LogRecord.VERSION_OFFSET, (byte) version);
        entry.putLong(LogRecord.POSITION_OFFSET, endPosition, LITTLE_ENDIAN);
        entry.putLong(LogRecord.EPOCH_OFFSET, 1, LITTLE_ENDIAN);
        entry.putLong(LogRecord.TIMESTAMP_OFFSET, timeNs + endPosition, LITTLE_ENDIAN);
        entry.putBytes(LogRecord.HEADER_LENGTH, input, 0, input.capacity());
        entry.putInt(LogRecord.PREVIOUS_CHECKSUM_OFFSET, lastChecksum, LITTLE_ENDIAN);
        lastChecksum = Arrays.hashCode(entry.byteArray());
        entry.putInt(LogRecord.CHECKSUM_OFFSET, lastChecksum, LITTLE_ENDIAN);
        new LogRecord().wrap(entry, 0).forEachInput(new Frame(), reference);
        entries.put(endPosition, entry);
        endPosition += entry.capacity();
    }

    private void recordTrueBook(long symbol) {
        ReferenceBook source = reference.findBook(symbol);
        if (source.isInAuction()) {
            return;
        }
        for (int depth : List.of(Book.TOP_DEPTH, Book.MAX_DEPTH)) {
            Book book = new Book(symbol);
            book.setLastEvent(source.getSymbolSequence(), 0);
            book.setStatus(TradingStatus.of(source.getStatus()));
            book.setHaltReason(source.getHaltReason());
            book.setShortSaleRestricted(source.isShortSaleRestricted());
            book.setBands(source.getBand(Side.SELL), source.getBand(Side.BUY));
            book.getImbalance().copyFrom(reference.computeImbalance(source));
            book.setTrades(
                    source.getVolume(),
                    source.getTradeCount(),
                    source.getLastTradePrice(),
                    source.getLastTradeQuantity());
            Map.of(Side.BUY, book.getBids(), Side.SELL, book.getAsks())
                    .forEach((side, levels) -> source.getLevels(side).stream()
                            .limit(depth)
                            .forEach(level ->
                                    levels.addLevel(level.getPrice(), level.getQuantity(), level.getOrderCount())));
            trueBooks.put(new BookKey(symbol, book.getSequence(), depth), book.toString());
        }
    }

    /** Serves the journal to publishers at up to {@link #ENTRIES_PER_MS}. */
    public final class MockReplica implements Acceptor, ConnectionHandler {
        private final Set<Connection> connections = new LinkedHashSet<>();
        private final Map<Connection, Long> positions = new LinkedHashMap<>();
        private ReplicaRole role;
        private long epoch = 1;
        private long lastSubscribedPosition = -1;
        private long highestSeenEpoch;
        private long maxSavedPosition = Long.MAX_VALUE;

        public MockReplica(EventLoop loop, NodeConfig node, ReplicaRole role) {
            this.role = role;
            loop.listen(node.getEndpoint(Service.LINK), ConnectionOptions.INTERNAL, this);
            loop.createTimer(() -> positions.replaceAll(this::sendEntries)).scheduleRepeating(MILLISECONDS.toNanos(1));
            loop.createTimer(() -> connections.forEach(this::sendSavedPosition))
                    .scheduleRepeating(MILLISECONDS.toNanos(50));
        }

        int getSubscriberCount() {
            return positions.size();
        }

        /** Returns the highest epoch of an entry that a publisher has claimed to have seen since the previous call. */
        long takeHighestSeenEpoch() {
            long result = highestSeenEpoch;
            highestSeenEpoch = 0;
            return result;
        }

        long getLastSubscribedPosition() {
            return lastSubscribedPosition;
        }

        /** Makes this replica responsive but without new entries, like a backup that is cut off from its primary. */
        void stopReplicating() {
            maxSavedPosition = endPosition;
        }

        public void setEpoch(long epoch) {
            this.epoch = epoch;
            connections.forEach(this::onOpen);
        }

        void setRole(ReplicaRole role) {
            this.role = role;
            connections.forEach(this::onOpen);
        }

        @Override
        public String findPassword(String username) {
            return TestClusters.SECRET;
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            connections.add(connection);
            return this;
        }

        @Override
        public void onOpen(Connection connection) {
            connection
                    .append(new ReplicaStatusEncoder())
                    .epoch(epoch)
                    .tradingDay(TRADING_DAY)
                    .partition(0)
                    .role(role);
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == LinkProbeDecoder.TEMPLATE_ID) {
                connection.append(new LinkProbeReplyEncoder());
                return;
            }
            if (frame.getType() == SubscribeJournalDecoder.TEMPLATE_ID) {
                lastSubscribedPosition =
                        frame.decode(new SubscribeJournalDecoder()).position();
                highestSeenEpoch = Math.max(
                        highestSeenEpoch,
                        frame.decode(new SubscribeJournalDecoder()).seenEpoch());
                positions.put(connection, lastSubscribedPosition);
            } else {
                highestSeenEpoch = Math.max(
                        highestSeenEpoch,
                        frame.decode(new WatchSavedPositionDecoder()).seenEpoch());
            }
            sendSavedPosition(connection);
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            connections.remove(connection);
            positions.remove(connection);
        }

        private long getSavedPosition() {
            return Math.min(endPosition, maxSavedPosition);
        }

        private void sendSavedPosition(Connection connection) {
            if (role != ReplicaRole.RECOVERING) {
                connection.append(new SavedEntriesEncoder()).savedPosition(getSavedPosition());
            }
        }

        private long sendEntries(Connection connection, long startPosition) {
            long position = startPosition;
            for (int count = 0;
                    count < ENTRIES_PER_MS && position < getSavedPosition() && role != ReplicaRole.RECOVERING;
                    count++) {
                UnsafeBuffer entry = entries.get(position);
                if (entry == null) {
                    connection.disconnect(DisconnectReason.PROTOCOL_ERROR, "no entry starts at position " + position);
                    break;
                }
                connection
                        .append(new SavedEntriesEncoder(), entry, 0, entry.capacity())
                        .savedPosition(getSavedPosition());
                position += entry.capacity();
            }
            return position;
        }
    }
}
