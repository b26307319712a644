package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.codec.MarkInputEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.transport.SlotQueue;
import org.agrona.BitUtil;

/**
 * The final refusals of a login without {@code highestSentOrderId}, for one partition. Its next login will not name
 * their IDs, so each waits until the partition has saved a mark that covers it. One that cannot wait becomes
 * UNAVAILABLE, which promises nothing about other copies. See journal/logins-and-resends.md.
 */
final class HeldRefusals {
    private static final int FRAME_OFFSET = Long.BYTES;
    private static final int SLOT_LENGTH = BitUtil.align(FRAME_OFFSET + Reports.MAX_FRAME_LENGTH, Long.BYTES);

    private final PartitionClient partition;
    private final MemberOutput output;
    private final LoginId login;
    private final SlotQueue slots = new SlotQueue(SLOT_LENGTH, 1, 0);
    private final Frame frame = new Frame();
    private final ReportDecoder decoder = new ReportDecoder();
    private final ReportEncoder encoder = new ReportEncoder();
    private long highestOrderId;
    private long forwardedMark;
    private long savedMark;

    HeldRefusals(PartitionClient partition, MemberOutput output, LoginId login) {
        this.partition = partition;
        this.output = output;
        this.login = login;
    }

    /** Copies {@code refusal}, which is answered by {@code deadlineNs}. */
    void addRefusal(Frame refusal, long deadlineNs) {
        if (slots.isEmpty()) {
            partition.getLogins().watchRefusals(this);
        }
        int offset = slots.addSlot();
        slots.getBuffer().putLong(offset, deadlineNs);
        slots.getBuffer()
                .putBytes(offset + FRAME_OFFSET, refusal.getBuffer(), refusal.getOffset(), refusal.getLength());
        highestOrderId = Math.max(highestOrderId, refusal.decode(decoder).orderId());
    }

    /** {@code mark} is that of a saved state in which this login was the current one. */
    void onSavedMark(long mark) {
        savedMark = Math.max(savedMark, mark);
        sendRefusals(Long.MIN_VALUE);
    }

    /** Keeps one mark in flight, and answers the overdue refusals. Returns whether any remain. */
    boolean pollRefusals(long nowNs) {
        sendRefusals(partition.hasResponsivePrimary() ? nowNs : Long.MAX_VALUE);
        if (!slots.isEmpty() && savedMark >= forwardedMark) {
            forwardedMark = highestOrderId;
            partition
                    .getForwarder()
                    .forwardLogin(
                            login.session(),
                            Frame.encodeForVersion(
                                    new MarkInputEncoder(),
                                    ProtocolVersion.CURRENT,
                                    mark -> mark.session(login.session())
                                            .loginNumber(login.number())
                                            .highestOrderId(highestOrderId)));
        }
        return !slots.isEmpty();
    }

    void trimCapacity() {
        slots.trimCapacity();
    }

    void clear() {
        slots.removeSlots(slots.size());
    }

    private void sendRefusals(long maxDeadlineNs) {
        while (!slots.isEmpty()) {
            int offset = slots.getHeadOffset();
            frame.wrap(slots.getBuffer(), offset + FRAME_OFFSET).decode(decoder);
            if (decoder.orderId() > savedMark) {
                if (slots.getBuffer().getLong(offset) > maxDeadlineNs) {
                    return;
                }
                encoder.wrap(slots.getBuffer(), decoder.offset()).reportType(ReportType.UNAVAILABLE);
            }
            slots.removeSlots(1);
            output.sendRefusal(frame);
        }
    }
}
