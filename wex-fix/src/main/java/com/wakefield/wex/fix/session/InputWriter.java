package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixCaughtUpInputEncoder;
import com.wakefield.wex.protocol.codec.FixDisconnectInputEncoder;
import com.wakefield.wex.protocol.codec.FixLinkInputEncoder;
import com.wakefield.wex.protocol.codec.FixReportInputEncoder;
import com.wakefield.wex.protocol.codec.FixSessionInputEncoder;
import com.wakefield.wex.protocol.codec.FixStartDayInputEncoder;
import com.wakefield.wex.replication.Replica;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Appends the primary's inputs to the journal of one epoch, and watches how many are still to be saved. */
final class InputWriter {
    /** About 2,000 inputs. New orders get busy once more than this has been unsaved for the longest queueing time. */
    static final int WINDOW_BYTES = 256 * 1024;

    /** Past this many unsaved bytes, which in practice are cancels and reports, their sources are not read. */
    static final int MAX_BACKLOG_BYTES = 8 << 20;

    private static final long MAX_QUEUED_NS = MICROSECONDS.toNanos(MarketRules.MAX_QUEUED_US);
    private static final long MAX_STALL_NS = MILLISECONDS.toNanos(100);
    private static final long NEVER = Long.MAX_VALUE;

    private final Replica<FixState> replica;
    private final long epoch;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[1024]);
    private final Frame frame = new Frame();
    private final FixReportInputEncoder reportInput = new FixReportInputEncoder();
    private long appliedPosition;
    private long windowFullSinceNs = NEVER;
    private long stalledSinceNs = NEVER;
    private boolean overloaded;
    private int appendedCount;

    InputWriter(Replica<FixState> replica) {
        this.replica = replica;
        this.epoch = replica.getServingEpoch();
    }

    /** Call this after applying entries. Returns the number of inputs since the previous call. */
    int poll(long nowNs) {
        if (getBacklogBytes() <= WINDOW_BYTES) {
            windowFullSinceNs = NEVER;
        } else {
            windowFullSinceNs = Math.min(windowFullSinceNs, nowNs);
        }
        if (getBacklogBytes() == 0 || appliedPosition != replica.getAppliedPosition()) {
            appliedPosition = replica.getAppliedPosition();
            stalledSinceNs = NEVER;
        } else {
            stalledSinceNs = Math.min(stalledSinceNs, nowNs);
        }
        overloaded = nowNs - windowFullSinceNs > MAX_QUEUED_NS || nowNs - stalledSinceNs > MAX_STALL_NS;
        int count = appendedCount;
        appendedCount = 0;
        return count;
    }

    long getBacklogBytes() {
        return replica.getEndPosition() - replica.getAppliedPosition();
    }

    /** Returns whether the backups are too slow, or have both stopped, so that a new order would wait too long. */
    boolean isOverloaded() {
        return overloaded;
    }

    void appendStartDay(FixState.Day day, long hashSeed) {
        startInput(new FixStartDayInputEncoder(), null)
                .hashSeed(hashSeed)
                .tradingDay(day.tradingDay())
                .maxClOrdIdCount(day.maxClOrdIdCount())
                .formatVersion(FixState.FORMAT_VERSION)
                .partitionCount(day.partitionCount())
                .shard(day.shard())
                .shardCount(day.shardCount());
        appendInput(buffer);
    }

    void appendAccount(Account account, long memberId) {
        startInput(new FixAccountInputEncoder(), null)
                .memberId(memberId)
                .session(account.session())
                .dropCopy(Booleans.encode(!account.protocol().isTrading()));
        appendInput(buffer);
    }

    void appendLink(int session, int usedLoginNumber) {
        startInput(new FixLinkInputEncoder(), null).session(session).usedLoginNumber(usedLoginNumber);
        appendInput(buffer);
    }

    void appendSessionInput(int session, long nextInboundSeqNum, @Nullable Frame message) {
        startInput(new FixSessionInputEncoder(), message).session(session).nextInboundSeqNum(nextInboundSeqNum);
        appendInput(buffer);
    }

    void appendReport(int session, Frame report) {
        startInput(reportInput, report).session(session);
        appendInput(buffer);
    }

    void appendCaughtUp(int session, long firstRequestId) {
        startInput(new FixCaughtUpInputEncoder(), null).session(session).firstRequestId(firstRequestId);
        appendInput(buffer);
    }

    void appendDisconnect(int session) {
        startInput(new FixDisconnectInputEncoder(), null).session(session);
        appendInput(buffer);
    }

    /** Appends the frame that starts {@code input}. Once the epoch has ended it is dropped, like any unsaved input. */
    void appendInput(DirectBuffer input) {
        if (replica.canAppend(epoch)) {
            int length = frame.wrap(input, 0).getLength();
            if (replica.getRemainingEntryLength() < length) {
                replica.sealEntry();
            }
            replica.appendInput(input, 0, length);
            appendedCount++;
        }
    }

    private <T extends MessageEncoderFlyweight> T startInput(T encoder, @Nullable Frame payload) {
        if (payload == null) {
            return Frame.encode(encoder, buffer, 0, 0);
        }
        buffer.putBytes(
                Frame.HEADER_LENGTH + encoder.sbeBlockLength(),
                payload.getBuffer(),
                payload.getOffset(),
                payload.getLength());
        return Frame.encode(encoder, buffer, 0, payload.getLength());
    }
}
