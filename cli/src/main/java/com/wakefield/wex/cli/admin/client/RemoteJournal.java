package com.wakefield.wex.cli.admin.client;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SavedEntriesDecoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;

/** Streams a partition's saved journal from its replicas, over the link that publishers use. */
public final class RemoteJournal implements ConnectionHandler {
    private final long endPosition;
    private final Consumer<LogRecord> entryHandler;
    private final SavedEntriesDecoder decoder = new SavedEntriesDecoder();
    private final LogRecord entry = new LogRecord();
    private long position;
    private long lastProgressNs;
    private String failure = "";

    private RemoteJournal(long endPosition, Consumer<LogRecord> entryHandler) {
        this.endPosition = endPosition;
        this.entryHandler = entryHandler;
    }

    /**
     * Passes every entry before {@code endPosition} to {@code entryHandler}, or throws an IllegalStateException. If
     * {@code replica} fails to deliver an entry, its peers continue from there.
     */
    public static void readEntries(
            ClusterConfig config,
            NodeConfig replica,
            long endPosition,
            Duration idleTimeout,
            Consumer<LogRecord> entryHandler) {
        RemoteJournal journal = new RemoteJournal(endPosition, entryHandler);
        StringJoiner failures = new StringJoiner("; ");
        for (NodeConfig source : listSources(config, replica)) {
            journal.readFrom(source, config.clusterSecret(), idleTimeout);
            if (journal.position >= endPosition) {
                return;
            }
            failures.add(source.name() + ": " + journal.failure);
        }
        throw new IllegalStateException(
                "cannot read the journal of partition " + replica.partition() + " past position " + journal.position
                        + " (" + failures + "); check that their archives are mounted, and repeat the command");
    }

    /** Returns {@code replica} and then its peers. */
    public static List<NodeConfig> listSources(ClusterConfig config, NodeConfig replica) {
        return Stream.concat(Stream.of(replica), config.getReplicas(replica.partition()).stream())
                .distinct()
                .toList();
    }

    /** Returns the timestamp of the day's first entry in the first partition that serves it. */
    public static long readDayStartNs(ClusterConfig config, Duration idleTimeout) {
        MutableLong timestampNs = new MutableLong();
        RemoteJournal journal = new RemoteJournal(1, first -> timestampNs.set(first.getTimestampNs()));
        for (NodeConfig replica : config.getNodes(NodeKind.REPLICA)) {
            journal.readFrom(replica, config.clusterSecret(), idleTimeout);
            if (journal.position > 0) {
                return timestampNs.get();
            }
        }
        throw new IllegalStateException("no partition serves the start of the trading day (" + journal.failure
                + "); start or recover the partitions first");
    }

    private void readFrom(NodeConfig replica, String secret, Duration idleTimeout) {
        failure = "timeout";
        lastProgressNs = System.nanoTime();
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            Connection connection = loop.connect(
                    replica.getEndpoint(Service.LINK),
                    ConnectionOptions.INTERNAL,
                    new Credentials("wex-admin", secret),
                    this);
            loop.runUntil(
                    () -> position >= endPosition
                            || connection.isClosed()
                            || System.nanoTime() - lastProgressNs > idleTimeout.toNanos(),
                    0);
        }
    }

    @Override
    public void onOpen(Connection connection) {
        connection.append(new SubscribeJournalEncoder()).epoch(0).seenEpoch(0).position(position);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() == SavedEntriesDecoder.TEMPLATE_ID) {
            int endOffset = frame.getOffset() + frame.getLength();
            int offset = frame.getPayloadOffset(decoder);
            for (; offset < endOffset && position < endPosition; offset += entry.getLength()) {
                entryHandler.accept(entry.wrap(frame.getBuffer(), offset));
                position = entry.getEndPosition();
            }
            lastProgressNs = System.nanoTime();
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        failure = message;
    }
}
