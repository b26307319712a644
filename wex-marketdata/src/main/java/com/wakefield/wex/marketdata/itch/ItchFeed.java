package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.MarketStatus;
import com.wakefield.wex.transport.ClientDrain;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's order-by-order feed and its GLIMPSE snapshots. The messages are a pure function of the journal, so
 * every publisher of the partition has the same bytes at the same sequence numbers.
 */
public final class ItchFeed implements AutoCloseable {
    private static final int MAX_ITCH_READERS = 32;
    private static final int MAX_GLIMPSE_READERS = 4;

    private final MatchingEngine engine;
    private final ItchLog log;
    private final ItchEncoder encoder;
    private final GlimpseSnapshots snapshots;
    private final SoupServer itchServer;
    private final SoupServer glimpseServer;
    private final InputHandler controlInputListener = (timestampNs, input) -> announceReferenceData();
    private int announcedTradingDay;
    private int announcedBookCount;
    private boolean announcedOpen = true;
    private boolean current;

    /** Creates the feed of {@code engine}, whose every entry must from now on go through {@link #applyEntry}. */
    public ItchFeed(EventLoop loop, Disk disk, ClusterConfig cluster, NodeConfig node, MatchingEngine engine) {
        this.engine = engine;
        this.log = new ItchLog(disk, loop.createWorker(node.name() + "-itch"));
        this.encoder = new ItchEncoder(engine.getBooks(), log);
        this.snapshots = new GlimpseSnapshots(loop, node.name(), engine, log);
        this.itchServer = new SoupServer(loop, cluster, node, Service.ITCH, MAX_ITCH_READERS, this::tryOpenLog);
        this.glimpseServer = new SoupServer(
                loop, cluster, node, Service.GLIMPSE, MAX_GLIMPSE_READERS, sequence -> tryOpenSnapshot());
        loop.addAgent(itchServer);
        loop.addAgent(glimpseServer);
        engine.setBookListener(encoder);
    }

    /** Returns whether a publisher has already run on {@code disk} during this trading day. */
    public static boolean hasLog(Disk disk) {
        return disk.exists(ItchLog.FILE_NAME);
    }

    /** Applies {@code entry} to the matcher and appends the resulting messages. */
    public void applyEntry(LogRecord entry) {
        encoder.setTimestamp(entry.getTimestampNs());
        engine.onEntry(entry, controlInputListener);
    }

    /** Sets whether the matcher is at the end of the journal. Logins wait while it is not. */
    public void setCurrent(boolean current) {
        this.current = current;
    }

    /** Makes the readers move to another publisher, because ITCH cannot mark data as stale. */
    public void disconnectReaders() {
        itchServer.disconnectAll("this publisher is not current");
    }

    /** Replaces the ITCH accounts, and disconnects the readers whose account is not among them. */
    public void setAccounts(List<Account> accounts) {
        itchServer.setAccounts(accounts);
        glimpseServer.setAccounts(accounts);
    }

    /**
     * Names the session after {@code recoveryNumber}, because a recovery reuses the sequence numbers of lost messages.
     */
    public void startSession(int recoveryNumber) {
        itchServer.startSession(recoveryNumber);
        glimpseServer.startSession(recoveryNumber);
    }

    /** Stops listening for ITCH readers, and passes them to {@code drain}. */
    public void startDrain(ClientDrain drain) {
        itchServer.startDrain(drain);
    }

    /** Returns whether the stored messages reach {@code position}. Any thread may call this. */
    public boolean canResumeAt(ItchPosition position) {
        return log.canResumeAt(position);
    }

    /** Continues an earlier process's feed from {@code position}, which must correspond to the matcher's state. */
    public void resumeAt(ItchPosition position) {
        log.resumeAt(position);
        announcedTradingDay = engine.getTradingDay();
        announcedBookCount = engine.getBooks().size();
        announcedOpen = isInMarketHours();
    }

    /** Writes all messages to the file, and returns the position after them. */
    public ItchPosition flush() {
        return log.flush();
    }

    /** Makes the flushed messages durable. Any thread may call this. */
    public void sync() {
        log.sync();
    }

    @Override
    public void close() {
        log.close();
    }

    private boolean isInMarketHours() {
        return engine.getMarketStatus() != MarketStatus.CLOSED;
    }

    private void announceReferenceData() {
        if (announcedTradingDay != engine.getTradingDay()) {
            announcedTradingDay = engine.getTradingDay();
            encoder.writeStartOfDay();
        }
        if (announcedOpen != isInMarketHours()) {
            announcedOpen = !announcedOpen;
            encoder.writeMarketHours(announcedOpen);
        }
        if (engine.getBooks().size() > ItchEncoder.MAX_SYMBOL_COUNT) {
            throw new IllegalStateException(
                    "ITCH supports at most " + ItchEncoder.MAX_SYMBOL_COUNT + " symbols per partition");
        }
        while (announcedBookCount < engine.getBooks().size()) {
            encoder.writeListing(engine.getBooks().get(announcedBookCount++));
        }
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
}
