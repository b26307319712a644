package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.SavedEntriesEncoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalDecoder;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.JournalEnd;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/** Sends saved entries to one follower, at that follower's own pace. */
final class JournalStream {
    private static final int MAX_PENDING_BYTES = 256 * 1024;

    /** Market data does not need a system call per entry on the matcher's thread. */
    private static final long SEND_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Replica<?> replica;
    private final Connection connection;
    private final LogCursor cursor;
    private final Timer pacingTimer;
    private final SavedEntriesEncoder encoder = new SavedEntriesEncoder();

    JournalStream(EventLoop loop, Replica<?> replica, Connection connection, SubscribeJournalDecoder subscription) {
        if (subscription.position() < 0) {
            throw new ProtocolException("position " + subscription.position() + " is negative");
        }
        boolean isPositionUnverified = subscription.seenEpoch() == 0;
        if (!isPositionUnverified) {
            replica.verifySeenEntry(
                    new JournalEnd(subscription.seenEpoch(), subscription.position()),
                    subscription.seenEpochChecksum());
        }
        this.replica = replica;
        this.connection = connection;
        this.pacingTimer = loop.createTimer(() -> {});
        this.cursor = replica.createJournalCursor(
                subscription.position(),
                (entries, offset, length) ->
                        connection.append(encoder, entries, offset, length).savedPosition(replica.getSavedPosition()));
        if (isPositionUnverified) {
            cursor.markPositionUnverified();
        }
    }

    int doWork() {
        if (pacingTimer.isScheduled() || connection.getPendingBytes() >= MAX_PENDING_BYTES) {
            return 0;
        }
        int length = cursor.poll(replica.getSavedPosition());
        if (cursor.isMisaligned()) {
            connection.disconnect(
                    DisconnectReason.PROTOCOL_ERROR, "no entry starts at position " + cursor.getPosition());
        }
        if (length > 0 && cursor.getPosition() == replica.getSavedPosition()) {
            pacingTimer.schedule(SEND_INTERVAL_NS);
        }
        return length;
    }
}
