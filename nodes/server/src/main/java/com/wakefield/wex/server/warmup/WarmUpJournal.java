package com.wakefield.wex.server.warmup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LinkProbeDecoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusEncoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalDecoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.packing.OrderPacker;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Stands in for a replica: it serves one publisher an endless journal of random orders. */
final class WarmUpJournal implements Acceptor, ConnectionHandler {
    private static final int SESSION = 1;
    private static final int MAX_ORDERS_PER_ENTRY = 128;
    private static final int RECENT_ORDER_COUNT = 1 << 16;
    private static final int LEVEL_COUNT = 64;

    private final ClusterConfig config;
    private final SplittableRandom random = new SplittableRandom(1);
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.MAX_LENGTH]);
    private final OrderInputEncoder orderInput = new OrderInputEncoder();
    private final Frame order = new Frame();
    private final UnsafeBuffer orderBuffer = Frame.allocate(orderInput);
    private final OrderPacker packer = new OrderPacker();
    private final long[] symbols;

    /** The first IDs of orders that may be open, or 0. An order's index determines its symbol and side. */
    private final long[] recentOrderIds = new long[RECENT_ORDER_COUNT];

    private @Nullable Connection publisher;
    private int entryLength = LogRecord.HEADER_LENGTH;
    private long position;
    private long orderId;

    WarmUpJournal(EventLoop loop, ClusterConfig config) {
        this.config = config;
        this.symbols = config.listings().stream()
                .mapToLong(listing -> Symbols.encode(listing.symbol()))
                .toArray();
        appendInput(new StartDayInputEncoder())
                .tradingDay(config.tradingDay())
                .maxOpenOrdersPerSession(Integer.MAX_VALUE)
                .rulesVersion(MarketRules.VERSION);
        appendInput(new SessionRulesInputEncoder()).session(SESSION).memberId(1);
        appendInput(new LoginInputEncoder()).session(SESSION).loginNumber(1);
        for (Listing listing : config.listings()) {
            appendInput(new SymbolRulesInputEncoder())
                    .symbol(Symbols.encode(listing.symbol()))
                    .referencePrice(listing.referencePrice());
        }
        loop.listen(config.getReplicas(0).get(0).getEndpoint(Service.LINK), ConnectionOptions.INTERNAL, this);
    }

    /** Sends one entry, if the publisher has subscribed and keeps up. */
    void sendEntry(long timestampNs) {
        if (publisher == null || publisher.isWriteBlocked()) {
            return;
        }
        for (int count = random.nextInt(MAX_ORDERS_PER_ENTRY); count > 0; count--) {
            encodeOrder(random.nextInt(RECENT_ORDER_COUNT));
            packer.tryAdd(order.wrap(orderBuffer, 0));
        }
        Frame orders = packer.finishFrame();
        entry.putBytes(entryLength, orders.getBuffer(), orders.getOffset(), orders.getLength());
        entryLength += orders.getLength();
        entry.putInt(LogRecord.LENGTH_OFFSET, entryLength, LITTLE_ENDIAN);
        entry.putLong(LogRecord.POSITION_OFFSET, position, LITTLE_ENDIAN);
        entry.putLong(LogRecord.TIMESTAMP_OFFSET, timestampNs, LITTLE_ENDIAN);
        position += entryLength;
        publisher.append(new SavedEntriesEncoder(), entry, 0, entryLength).savedPosition(position);
        entry.setMemory(0, entryLength, (byte) 0);
        entryLength = LogRecord.HEADER_LENGTH;
    }

    @Override
    public String findPassword(String username) {
        return config.clusterSecret();
    }

    @Override
    public ConnectionHandler accept(Connection connection, String username) {
        connection
                .append(new ReplicaStatusEncoder())
                .epoch(1)
                .tradingDay(config.tradingDay())
                .partition(0)
                .role(ReplicaRole.BACKUP);
        return this;
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() == SubscribeJournalDecoder.TEMPLATE_ID) {
            publisher = connection;
        } else if (frame.getType() == LinkProbeDecoder.TEMPLATE_ID) {
            connection.append(new LinkProbeReplyEncoder());
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {}

    private void encodeOrder(int orderIndex) {
        int listingIndex = orderIndex / 2 % symbols.length;
        int referencePrice = config.listings().get(listingIndex).getReferenceTickPrice();
        int priceOffset = random.nextInt(-8, LEVEL_COUNT) * Prices.getTickSize(referencePrice);
        boolean isBuy = orderIndex % 2 == 0;
        orderBuffer.setMemory(Frame.HEADER_LENGTH, OrderInputEncoder.BLOCK_LENGTH, (byte) 0);
        RequestEncoder request = orderInput.session(SESSION).loginNumber(1).request();
        request.symbol(symbols[listingIndex]).firstOrderId(recentOrderIds[orderIndex]);
        if (recentOrderIds[orderIndex] != 0 && random.nextInt(3) > 0) {
            request.action(Action.CANCEL);
            recentOrderIds[orderIndex] = 0;
            return;
        }
        request.orderId(++orderId)
                .quantity(100 * random.nextInt(1, 9))
                .price(referencePrice + (isBuy ? -priceOffset : priceOffset));
        if (recentOrderIds[orderIndex] == 0) {
            request.action(Action.ENTER)
                    .side(isBuy ? Side.BUY : Side.SELL)
                    .orderType(OrderType.LIMIT)
                    .timeInForce(TimeInForce.DAY);
            recentOrderIds[orderIndex] = orderId;
        } else {
            request.action(Action.REPLACE);
        }
    }

    private <T extends MessageEncoderFlyweight> T appendInput(T encoder) {
        Frame.encode(encoder, entry, entryLength, 0);
        entryLength += Frame.HEADER_LENGTH + encoder.sbeBlockLength();
        return encoder;
    }
}
