package com.wakefield.wex.server.warmup;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.MessageReader;
import com.wakefield.wex.fix.message.MessageWriter;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** FIX sessions that enter, replace and cancel orders. They reset their sequence numbers at each logon. */
final class FixWarmUpClients implements WarmUpClients {
    private static final int RECENT_ORDER_COUNT = 512;
    private static final int MAX_UNANSWERED_COUNT = 100;
    private static final int HEARTBEAT_INTERVAL_SECONDS = 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MessageWriter writer = new MessageWriter();
    private final EventLoop loop;
    private final ClusterConfig config;
    private final List<Session> sessions = new ArrayList<>();
    private long reportCount;

    FixWarmUpClients(EventLoop loop, ClusterConfig config) {
        this.loop = loop;
        this.config = config;
        config.getAccounts(AccessProtocol.FIX).forEach(account -> sessions.add(new Session(account)));
    }

    @Override
    public int sendBurst() {
        sessions.replaceAll(session -> session.connection.isClosed() ? new Session(session.account) : session);
        return sessions.stream().mapToInt(Session::sendRequests).sum();
    }

    @Override
    public long getReportCount() {
        return reportCount;
    }

    private final class Session implements ByteConnection.Handler {
        private final Account account;
        private final ByteConnection connection;
        private final MessageReader reader = new MessageReader();

        /** The ClOrdIDs of orders that may be open. An order's index determines its symbol and side. */
        private final @Nullable String[] recentClOrdIds = new String[RECENT_ORDER_COUNT];

        private long sentCount;
        private long receivedCount;

        Session(Account account) {
            this.account = account;
            Socket socket =
                    loop.getNetwork().connect(config.getFixEndpoints(account).get(0));
            connection = new ByteConnection(loop, socket, this, 64 * 1024);
            startMessage(FIX44MsgTypes.Logon);
            writer.addInteger(FIX44Tags.EncryptMethod, 0);
            writer.addInteger(FIX44Tags.HeartBtInt, HEARTBEAT_INTERVAL_SECONDS);
            writer.addBoolean(FIX44Tags.ResetSeqNumFlag, true);
            writer.addString(FIX44Tags.Password, account.credentials().password());
            connection.appendBytes(writer.finishMessage());
        }

        @Override
        public void onInput(ByteBuffer input) {
            reader.read(input, this::countMessage);
        }

        @Override
        public void onClose() {}

        int sendRequests() {
            boolean canSend = receivedCount > 0 && sentCount - receivedCount < MAX_UNANSWERED_COUNT;
            int count = canSend ? random.nextInt(1 << random.nextInt(7)) : 0;
            for (int index = 0; index < count; index++) {
                formatRequest(random.nextInt(RECENT_ORDER_COUNT));
                connection.appendBytes(writer.finishMessage());
            }
            connection.flush();
            return count;
        }

        private void formatRequest(int orderIndex) {
            String target = recentClOrdIds[orderIndex];
            boolean isCancel = target != null && random.nextInt(5) > 0;
            char amendType = isCancel ? FIX44MsgTypes.OrderCancelRequest : FIX44MsgTypes.OrderCancelReplaceRequest;
            startMessage(target == null ? FIX44MsgTypes.NewOrderSingle : amendType);
            // The gateway stores random IDs and counters differently.
            String clOrdId =
                    random.nextBoolean() ? Long.toHexString(random.nextLong()) : "order-" + (reportCount + sentCount);
            recentClOrdIds[orderIndex] = isCancel ? null : clOrdId;
            Listing listing =
                    config.listings().get(orderIndex / 2 % config.listings().size());
            writer.addString(FIX44Tags.ClOrdID, clOrdId);
            writer.addString(FIX44Tags.Symbol, listing.symbol());
            writer.addChar(FIX44Tags.Side, orderIndex % 2 == 0 ? SideValues.Buy : SideValues.Sell);
            if (target != null) {
                writer.addString(FIX44Tags.OrigClOrdID, target);
            }
            if (!isCancel) {
                int price = listing.getReferenceTickPrice();
                writer.addPrice(FIX44Tags.Price, price + random.nextInt(8) * Prices.getTickSize(price));
                writer.addInteger(FIX44Tags.OrderQty, 100L * random.nextInt(1, 9));
                writer.addChar(FIX44Tags.OrdType, OrdTypeValues.Limit);
                writer.addChar(FIX44Tags.TimeInForce, TimeInForceValues.Day);
            }
        }

        private void startMessage(char msgType) {
            writer.startMessage(
                    msgType,
                    account.credentials().username(),
                    MessageWriter.EXCHANGE_COMP_ID,
                    ++sentCount,
                    loop.getClock().getWallClockNs());
        }

        private void countMessage(Fields message) {
            receivedCount++;
            reportCount += message.hasField(WexTags.SYMBOL_SEQUENCE) ? 1 : 0;
        }
    }
}
