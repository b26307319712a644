package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixCaughtUpInputEncoder;
import com.wakefield.wex.protocol.codec.FixConfirmationInputEncoder;
import com.wakefield.wex.protocol.codec.FixDisconnectInputEncoder;
import com.wakefield.wex.protocol.codec.FixLinkInputEncoder;
import com.wakefield.wex.protocol.codec.FixLogoffInputEncoder;
import com.wakefield.wex.protocol.codec.FixLookupInputEncoder;
import com.wakefield.wex.protocol.codec.FixReplayedInputEncoder;
import com.wakefield.wex.protocol.codec.FixReportInputEncoder;
import com.wakefield.wex.protocol.codec.FixRestrictInputEncoder;
import com.wakefield.wex.protocol.codec.FixRouteInputEncoder;
import com.wakefield.wex.protocol.codec.FixSegmentsInputEncoder;
import com.wakefield.wex.protocol.codec.FixSessionInputEncoder;
import com.wakefield.wex.protocol.codec.FixUpgradeInputEncoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.replication.consensus.Replica;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Appends the primary's inputs to the journal of one epoch. */
final class InputWriter {
    /** Past this many unsaved bytes, which in practice are cancels and reports, their sources are not read. */
    static final int MAX_BACKLOG_BYTES = 8 << 20;

    /** A disk that is behind for longer has stalled. Input is then read again, so that the primary steps down. */
    private static final long MAX_DISK_WAIT_NS = MILLISECONDS.toNanos(100);

    /**
     * One save of a longer replay could fill the output log's backlog while a snapshot syncs that log, and the primary
     * would step down.
     */
    private static final int MAX_UNAPPLIED_REPLAY_BYTES = 1 << 20;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final Replica<FixState> replica;
    private final long epoch;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[1024]);
    private final Frame frame = new Frame();
    private final FixReportInputEncoder reportInput = new FixReportInputEncoder();
    private final ReportEncoder busyReport = new ReportEncoder();
    private final Frame busyReportFrame = new Frame().wrap(Frame.allocate(busyReport), 0);
    private int appendedCount;
    private int replayBytes;
    private long replayPausePosition = -1;
    private long diskDeadlineNs = NO_DEADLINE;

    InputWriter(Replica<FixState> replica) {
        this.replica = replica;
        this.epoch = replica.getServingEpoch();
    }

    /** Returns the number of inputs since the previous call. */
    int takeAppendedCount() {
        int count = appendedCount;
        appendedCount = 0;
        return count;
    }

    long getBacklogBytes() {
        return replica.getEndPosition() - replica.getAppliedPosition();
    }

    /** Returns whether members' input must wait for the backups or for the disk. */
    boolean isJournalFull(long nowNs) {
        boolean isDiskBehind = replica.isDiskBacklogHalfFull();
        diskDeadlineNs = isDiskBehind ? Math.min(diskDeadlineNs, nowNs + MAX_DISK_WAIT_NS) : NO_DEADLINE;
        return getBacklogBytes() > MAX_BACKLOG_BYTES || (isDiskBehind && nowNs < diskDeadlineNs);
    }

    /** Returns whether links that are replaying must wait until the journal is applied. */
    boolean isReplayPaused() {
        return replica.getAppliedPosition() <= replayPausePosition;
    }

    /** Call this after appending a report of {@code length} bytes that precedes its link's login. */
    void onReplayedReport(int length) {
        replayBytes += length;
        if (replayBytes >= MAX_UNAPPLIED_REPLAY_BYTES) {
            replayBytes = 0;
            replayPausePosition = replica.getEndPosition();
        }
    }

    void appendUpgrade() {
        startInput(new FixUpgradeInputEncoder(), null).formatVersion(FixFormat.CURRENT.getVersion());
        appendInput(buffer);
    }

    void appendConfirmation(int session, long endPosition) {
        startInput(new FixConfirmationInputEncoder(), null).session(session).endPosition(endPosition);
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

    void appendSegments(int session, Frame segments) {
        byte[] payload = new byte[segments.getLength()];
        segments.getBuffer().getBytes(segments.getOffset(), payload);
        FixSegmentsInputEncoder input = new FixSegmentsInputEncoder();
        UnsafeBuffer encoded = Frame.allocate(input, payload);
        input.session(session);
        appendInput(encoded);
    }

    void appendReport(int session, Frame report) {
        startInput(reportInput, report).session(session);
        appendInput(buffer);
    }

    /** Answers a pending request that has not been forwarded, as an order gateway would. */
    void appendBusyReport(int session, long requestId, int queuedUs) {
        busyReport
                .reportType(ReportType.BUSY)
                .session(session)
                .requestId(requestId)
                .queuedUs(queuedUs);
        appendReport(session, busyReportFrame);
    }

    void appendCaughtUp(int session, long firstRequestId) {
        startInput(new FixCaughtUpInputEncoder(), null).session(session).firstRequestId(firstRequestId);
        appendInput(buffer);
    }

    void appendReplayed(int session, int partition) {
        startInput(new FixReplayedInputEncoder(), null).session(session).partition(partition);
        appendInput(buffer);
    }

    void appendLookup(int session, long inputNumber, long blockCount, long firstOrderId) {
        startInput(new FixLookupInputEncoder(), null)
                .session(session)
                .inputNumber(inputNumber)
                .blockCount(blockCount)
                .firstOrderId(firstOrderId);
        appendInput(buffer);
    }

    void appendRoute(int session, String route) {
        startInput(new FixRouteInputEncoder(), null).session(session).route(route);
        appendInput(buffer);
    }

    void appendRestriction(int session) {
        startInput(new FixRestrictInputEncoder(), null).session(session);
        appendInput(buffer);
    }

    void appendLogoff(int session, long elapsedNs) {
        startInput(new FixLogoffInputEncoder(), null).session(session).elapsedNs(elapsedNs);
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
