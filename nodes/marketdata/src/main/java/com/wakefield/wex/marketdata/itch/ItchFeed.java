package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.admin.DeliveryOperations.ItchReaders;
import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.OrderBook;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.ClientDrain;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's order-by-order feed and its GLIMPSE snapshots. The messages are a pure function of the journal, so
 * every publisher of the partition has the same bytes at the same sequence numbers.
 */
public final class ItchFeed implements AutoCloseable {
    // One account can have 32 and 8.
    private static final int MAX_ITCH_READERS = 40;
    private static final int MAX_GLIMPSE_READERS = 10;

    /** A name can lack the year and the month's first digit, so a more distant date may as well be a past one. */
    private static final int MAX_LOST_DAY_COUNT = 31;

    private final MatchingEngine engine;
    private final Disk disk;
    private final ItchBlocks format;
    private final ItchLog log;
    private final ItchEncoder encoder;
    private final TradeChannel trades;
    private final EarlierSessions earlierSessions;
    private final DayAnnouncer announcer;
    private final GlimpseSnapshots snapshots;
    private final SoupServer itchServer;
    private final SoupServer glimpseServer;
    private final InputHandler controlInputListener = this::onControlInput;
    private final SessionNames sessionNames;
    private final int firstRecoveryNumber;
    private int recoveryNumber;
    private boolean current;
    private boolean hasEnded;
    private boolean isEndRecorded;

    /** Receives the events of the feed's file. */
    public interface StorageListener {
        /** While {@code backlogged}, the disk is far behind, and each further entry takes memory. */
        void onBacklogChange(boolean backlogged);

        /** A reader was disconnected, because stored messages are damaged or unreadable. */
        void onReadFailure(RuntimeException failure);
    }

    /**
     * Continues the feed from {@code start}, which must correspond to the state of {@code engine}. Every further entry
     * must go through {@link #applyEntry}.
     */
    public ItchFeed(
            EventLoop loop,
            Disk disk,
            ClusterConfig cluster,
            NodeConfig node,
            MatchingEngine engine,
            ItchCheckpoint start,
            StorageListener listener) {
        this.engine = engine;
        this.disk = disk;
        this.format = new ItchBlocks(cluster.day(), node.partition());
        this.log = new ItchLog(loop, disk, node.name(), format, start.getPosition(), listener);
        this.encoder = new ItchEncoder(engine.getBooks(), log);
        this.announcer = new DayAnnouncer(engine, encoder, start);
        this.snapshots = new GlimpseSnapshots(loop, node.name(), engine, log, announcer);
        this.sessionNames = start.copySessionNames();
        this.firstRecoveryNumber = cluster.getFirstRecoveryNumber();
        this.recoveryNumber = firstRecoveryNumber;
        CurrentSession session = new CurrentSession();
        this.itchServer =
                new SoupServer(loop, cluster, node, Service.ITCH, MAX_ITCH_READERS, session, this::tryOpenLog);
        this.glimpseServer = new SoupServer(
                loop, cluster, node, Service.GLIMPSE, MAX_GLIMPSE_READERS, session, sequence -> tryOpenSnapshot());
        this.trades = new TradeChannel(
                new ItchLog(
                        loop,
                        disk,
                        ItchFile.Names.TRADES,
                        node.name() + "-trades",
                        format,
                        start.getTradesPosition(),
                        TradeChannel.ignoreBacklog(listener)),
                engine.getBooks(),
                encoder,
                session::getName,
                () -> current,
                this::classifyRefusal);
        earlierSessions = new EarlierSessions(format, log.getReadWorker(), session::getName, trades::getName);
        itchServer.addOtherSession(earlierSessions::findCursorFactory);
        itchServer.addOtherSession(trades::findCursorFactory);
        loop.addAgent(itchServer);
        loop.addAgent(glimpseServer);
        engine.setBookListener(new BookChanges());
    }

    /** Returns whether a publisher has already run on {@code disk} during this trading day. */
    public static boolean hasLog(Disk disk) {
        return disk.exists(ItchFile.NAME);
    }

    /** Also serves the earlier sessions that have ended in {@code directories}. This blocks. */
    public void serveEarlierSessions(List<Disk> directories) {
        earlierSessions.addEndedSessions(directories);
    }

    /** Only the end of its journal tells the name of {@code session}, so a login with any name of its day waits. */
    public void serveUnfinishedSession(UnfinishedSession session, Runnable onLogin) {
        earlierSessions.addUnfinishedSession(session, onLogin);
    }

    /**
     * Keeps the last {@code length} bytes of the log in memory throughout a surge. Call this before the first entry.
     */
    public void setDeferredLength(long length) {
        log.setDeferredLength(length);
    }

    /** Applies {@code entry} to the matcher and appends the resulting messages. */
    public void applyEntry(LogRecord entry) {
        if (sessionNames.onEntry(entry, log.getNextSequence(), format, engine.getRecoveryNumber())) {
            itchServer.onSessionRenamed();
            glimpseServer.onSessionRenamed();
            trades.disconnectReaders();
        }
        log.setJournalPosition(entry.getPosition());
        announcer.setTimestamp(entry.getTimestampNs());
        engine.onEntry(entry, controlInputListener);
    }

    /** Sets whether the matcher is at the end of the journal. Logins wait while it is not. */
    public void setCurrent(boolean current) {
        this.current = current;
        endSessionIfDue();
    }

    /** Makes the readers move to another publisher, because ITCH cannot mark data as stale. An ended day has none. */
    public void disconnectReaders() {
        if (!announcer.getState().hasEnded()) {
            itchServer.disconnectAll("this publisher is not current");
            trades.disconnectReaders();
        }
    }

    /** Returns whether the day has ended, and its end is not yet stored or a reader has yet to disconnect. */
    public boolean isSendingEndOfDay() {
        return announcer.getState().hasEnded() && (itchServer.hasReaders() || !isEndRecorded);
    }

    /** Returns whether the whole session is stored, so that this publisher can serve it on later days. */
    public boolean isEndRecorded() {
        return isEndRecorded;
    }

    public ItchReaders listReaders() {
        return itchServer.listReaders();
    }

    /** Replaces the ITCH accounts, and disconnects the readers whose account is not among them. */
    public void setAccounts(List<Account> accounts) {
        itchServer.setAccounts(accounts);
        glimpseServer.setAccounts(accounts);
    }

    /** Call this before the first entry is applied. {@code epochRecoveryNumber} does not include the day's first. */
    public void setRecoveryNumber(int epochRecoveryNumber) {
        recoveryNumber = firstRecoveryNumber + epochRecoveryNumber;
    }

    /** Stops listening for ITCH readers, and passes them to {@code drain}. */
    public void startDrain(ClientDrain drain) {
        itchServer.startDrain(drain);
    }

    /** Returns the present state. It can be resumed from once a later {@link #sync} has completed. */
    public ItchCheckpoint createCheckpoint() {
        return new ItchCheckpoint(
                log.flush(),
                trades.getLog().flush(),
                announcer.getState(),
                announcer.getTradingStates(),
                announcer.getRoundLots(),
                announcer.getAnnouncements(),
                sessionNames);
    }

    /** Makes the messages before {@code checkpoint} durable, and then runs {@code onComplete}. */
    public void sync(ItchCheckpoint checkpoint, Runnable onComplete) {
        trades.getLog().sync(checkpoint.getTradesPosition(), () -> log.sync(checkpoint.getPosition(), onComplete));
    }

    @Override
    public void close() {
        log.close();
        trades.close();
    }

    private void onControlInput(long timestampNs, Frame input) {
        announcer.onControlInput(timestampNs, input);
        endSessionIfDue();
    }

    private void endSessionIfDue() {
        if (announcer.getState().hasEnded() && !hasEnded) {
            hasEnded = true;
            log.endSession();
            trades.getLog().endSession();
            ItchLog.Position end = log.flush();
            log.sync(
                    end,
                    () -> log.getReadWorker()
                            .execute(
                                    new EndedSession(
                                            disk,
                                            format,
                                            itchServer.getCurrentSession().getName(),
                                            end,
                                            !engine.hasUsedOrderIds(),
                                            sessionNames.copyResumeLimits())::writeFile,
                                    () -> isEndRecorded = true));
        }
    }

    /**
     * Returns why a current publisher cannot continue {@code name}. A date that this history has skipped, or has yet to
     * reach after a recovery, is that of a lost day.
     */
    private SessionRefusal classifyRefusal(String name) {
        if (SessionNames.hasDate(name, format)) {
            return SessionRefusal.REPLACED;
        }
        LocalDate date = ClusterDay.parseDate(format.day().tradingDay());
        LocalDate start =
                earlierSessions.findPreviousDate().filter(date::isAfter).orElse(date);
        LocalDate end = engine.getRecoveryNumber() > 0 && !hasEnded ? date.plusDays(MAX_LOST_DAY_COUNT) : date;
        return SessionNames.hasDateBetween(name, start, end, format.partition())
                ? SessionRefusal.LOST_DAY
                : SessionRefusal.OTHER_DAY;
    }

    private @Nullable PacketCursor tryOpenLog(long requestedSequence) {
        if (!current || requestedSequence > log.getNextSequence()) {
            return null;
        }
        return log.openCursor(requestedSequence == 0 ? log.getNextSequence() : requestedSequence);
    }

    private @Nullable PacketCursor tryOpenSnapshot() {
        return current ? snapshots.openCursor() : null;
    }

    private final class CurrentSession implements SoupServer.CurrentSession {
        @Override
        public String getName() {
            return sessionNames.formatName(format, recoveryNumber);
        }

        @Override
        public @Nullable String findRefusal(String name, long requestedSequence) {
            boolean mayResume = !current
                    || name.isEmpty()
                    || name.equals(getName())
                    || sessionNames.canResume(name, requestedSequence);
            return mayResume ? null : classifyRefusal(name).formatCause(getName());
        }
    }

    private final class BookChanges extends ItchBookListener {
        private static final int ALL_SHARES = Integer.MAX_VALUE;

        BookChanges() {
            super(encoder, announcer);
        }

        @Override
        public void onOrderAdded(int listingIndex, long exchangeOrderId, Side side, int price, int quantity) {
            super.onOrderAdded(listingIndex, exchangeOrderId, side, price, quantity);
            snapshots.recordOrder(listingIndex, exchangeOrderId, side, price, quantity);
        }

        @Override
        public void onOrderExecuted(int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
            super.onOrderExecuted(listingIndex, exchangeOrderId, price, quantity, matchId);
            trades.startMessage().writeTrade(listingIndex, price, quantity, matchId);
            snapshots.recordRemoval(exchangeOrderId, quantity);
        }

        @Override
        public void onOrderExecutedInAuction(
                int listingIndex, long exchangeOrderId, int price, int quantity, long matchId) {
            super.onOrderExecutedInAuction(listingIndex, exchangeOrderId, price, quantity, matchId);
            snapshots.recordRemoval(exchangeOrderId, quantity);
        }

        @Override
        public void onHiddenOrderExecuted(int listingIndex, int price, int quantity, long matchId) {
            super.onHiddenOrderExecuted(listingIndex, price, quantity, matchId);
            trades.startMessage().writeTrade(listingIndex, price, quantity, matchId);
        }

        @Override
        public void onAuction(OrderBook book, AuctionType type, int price, long quantity, long lastMatchId) {
            super.onAuction(book, type, price, quantity, lastMatchId);
            trades.startMessage()
                    .writeCrossTrade(
                            book.getListingIndex(),
                            type,
                            price,
                            quantity,
                            announcer.getAnnouncements().getMatchNumber(lastMatchId));
        }

        @Override
        public void onTradeBroken(OrderBook book, long matchId) {
            trades.startMessage()
                    .writeBrokenTrade(
                            book.getListingIndex(), announcer.getAnnouncements().getMatchNumber(matchId));
            super.onTradeBroken(book, matchId);
        }

        @Override
        public void onOrderReduced(int listingIndex, long exchangeOrderId, int canceledQuantity) {
            super.onOrderReduced(listingIndex, exchangeOrderId, canceledQuantity);
            snapshots.recordRemoval(exchangeOrderId, canceledQuantity);
        }

        @Override
        public void onOrderDeleted(int listingIndex, long exchangeOrderId) {
            super.onOrderDeleted(listingIndex, exchangeOrderId);
            snapshots.recordRemoval(exchangeOrderId, ALL_SHARES);
        }

        @Override
        public void onOrderReplaced(
                int listingIndex,
                long previousExchangeOrderId,
                long exchangeOrderId,
                Side side,
                int price,
                int quantity) {
            super.onOrderReplaced(listingIndex, previousExchangeOrderId, exchangeOrderId, side, price, quantity);
            snapshots.recordRemoval(previousExchangeOrderId, ALL_SHARES);
            snapshots.recordOrder(listingIndex, exchangeOrderId, side, price, quantity);
        }
    }
}
