package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.transport.Disk;
import com.wakefield.wex.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A partition's order-by-order feed and its GLIMPSE snapshots. The messages are a pure function of the journal, so
 * every publisher of the partition has the same bytes at the same sequence numbers.
 */
public final class ItchFeed implements InputHandler, AutoCloseable {
    private static final int MAX_ITCH_READERS = 32;
    private static final int MAX_GLIMPSE_READERS = 4;

    private final MatchingEngine engine;
    private final ItchLog log;
    private final ItchEncoder encoder;
    private final GlimpseSnapshots snapshots;
    private final SoupServer itchServer;
    private long timestampNs;
    private boolean current;

    /** Creates the feed of {@code engine}, whose every input must from now on go through {@link #onInput}. */
    public ItchFeed(EventLoop loop, Disk disk, ClusterConfig cluster, NodeConfig node, MatchingEngine engine) {
        this.engine = engine;
        this.log = new ItchLog(disk);
        this.encoder = new ItchEncoder(log);
        this.snapshots = new GlimpseSnapshots(loop.getClock(), engine);
        this.itchServer = new SoupServer(loop, cluster, node, Service.ITCH, MAX_ITCH_READERS, this::tryOpenLog);
        loop.addAgent(itchServer);
        loop.addAgent(new SoupServer(
                loop, cluster, node, Service.GLIMPSE, MAX_GLIMPSE_READERS, sequence -> tryOpenSnapshot()));
        engine.setBookListener(encoder);
    }

    /** Applies {@code input} to the matcher and appends the resulting messages. */
    @Override
    public void onInput(long timestampNs, Frame input) {
        if (this.timestampNs != timestampNs) {
            this.timestampNs = timestampNs;
            encoder.setTimestamp(timestampNs);
        }
        if (input.getType() == OrderInputDecoder.TEMPLATE_ID) {
            engine.onInput(timestampNs, input);
        } else {
            onControlInput(input);
        }
    }

    /** ITCH cannot mark data as stale, so a publisher that is not current makes its readers move to a standby. */
    public void setCurrent(boolean current) {
        this.current = current;
        if (!current) {
            itchServer.disconnectAll("this publisher is not current");
        }
    }

    /** Returns whether the stored messages reach {@code position}. */
    public boolean canResumeAt(ItchPosition position) {
        return log.canResumeAt(position);
    }

    /** Continues an earlier process's feed from {@code position}, which must correspond to the matcher's state. */
    public void resumeAt(ItchPosition position) {
        log.resumeAt(position);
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

    private void onControlInput(Frame input) {
        int previousTradingDay = engine.getTradingDay();
        int previousBookCount = engine.getBooks().size();
        engine.onInput(timestampNs, input);
        if (engine.getTradingDay() != previousTradingDay) {
            encoder.writeStartOfDay();
        }
        if (engine.getBooks().size() > ItchEncoder.MAX_SYMBOL_COUNT) {
            throw new IllegalStateException(
                    "ITCH supports at most " + ItchEncoder.MAX_SYMBOL_COUNT + " symbols per partition");
        }
        if (engine.getBooks().size() > previousBookCount) {
            encoder.writeListing(engine.getBooks().get(previousBookCount));
        }
    }

    private @Nullable PacketCursor tryOpenLog(long requestedSequence) {
        if (!current || requestedSequence > log.getNextSequence()) {
            return null;
        }
        return log.openCursor(requestedSequence == 0 ? log.getNextSequence() : requestedSequence);
    }

    private @Nullable PacketCursor tryOpenSnapshot() {
        return current ? snapshots.openCursor(log.getNextSequence()) : null;
    }
}
