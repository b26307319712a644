package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HeldLoginEncoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the marks of refused orders while one partition is unreachable, like {@link PartitionLogins} keeps logins: in
 * the file and at the other gateways. Each gateway forwards its copies before any login, which would fence them.
 */
final class HeldMarks {
    private static final long NOT_FORWARDED = Long.MAX_VALUE;
    private static final long NOT_SHARED = Long.MIN_VALUE;

    /** A primary that is only late, as in an overload, must cause neither writes nor copies. */
    private static final long MIN_OUTAGE_NS = MILLISECONDS.toNanos(100);

    /** Refusals can follow each other without pause, and a replica may share the disk. */
    private static final long STORE_DELAY_NS = MILLISECONDS.toNanos(50);

    /** The highest refused order ID of a session's latest login, and the link sequence of its MarkInput. */
    private static final class Mark {
        private int loginNumber;
        private long highestOrderId;
        private long linkSequence = NOT_FORWARDED;
        private long shareNumber = NOT_SHARED;
        private boolean isModified;
        private HeldLoginFile.@Nullable Entry fileEntry;

        boolean tryRaise(int newLoginNumber, long orderId) {
            if (newLoginNumber < loginNumber || (newLoginNumber == loginNumber && orderId <= highestOrderId)) {
                return false;
            }
            loginNumber = newLoginNumber;
            highestOrderId = orderId;
            linkSequence = NOT_FORWARDED;
            return true;
        }

        UnsafeBuffer encodeInput(int session) {
            MarkInputEncoder encoder = new MarkInputEncoder();
            UnsafeBuffer input = Frame.allocate(encoder);
            encoder.session(session).loginNumber(loginNumber).highestOrderId(highestOrderId);
            return input;
        }
    }

    private final EventLoop loop;
    private final PartitionClient partition;
    private final HeldLoginFile file;
    private final Timer holdTimer;
    private final Timer storeTimer;

    /** This gateway's refusals that are not held. Their routes forward them. */
    private final Int2ObjectHashMap<Mark> recentMarksBySession = new Int2ObjectHashMap<>();

    private final Map<Integer, Mark> heldMarksBySession = new LinkedHashMap<>();
    private Runnable shareListener = () -> {};
    private long lastShareNumber;

    HeldMarks(EventLoop loop, PartitionClient partition, HeldLoginFile file) {
        this.loop = loop;
        this.partition = partition;
        this.file = file;
        this.holdTimer = loop.createTimer(this::holdRecentMarks);
        this.storeTimer = loop.createTimer(() -> heldMarksBySession.forEach(this::storeMark));
        file.listEntries(partition.getIndex(), MarkInputDecoder.TEMPLATE_ID).forEach(this::restoreMark);
    }

    /** {@code listener} runs when {@link #shareMarks} has new marks. */
    void setShareListener(Runnable listener) {
        shareListener = listener;
    }

    void onRefusal(LoginId login, long orderId) {
        recentMarksBySession
                .computeIfAbsent(login.session(), session -> new Mark())
                .tryRaise(login.number(), orderId);
        holdMarksInOutage();
    }

    void onRouteMarkForwarded(LoginId login, long linkSequence) {
        Mark mark = recentMarksBySession.get(login.session());
        if (mark != null && mark.loginNumber == login.number()) {
            mark.linkSequence = linkSequence;
        }
    }

    /** Call this periodically while no primary responds. The marks leave in this iteration of the loop. */
    void holdMarksInOutage() {
        if (partition.getOutageDurationNs() >= MIN_OUTAGE_NS && !holdTimer.isScheduled()) {
            holdTimer.schedule(0);
        }
    }

    /** Sends {@code peer} this gateway's marks after {@code previousShareNumber}, and returns the last one's number. */
    long shareMarks(Connection peer, long previousShareNumber) {
        if (previousShareNumber < lastShareNumber) {
            heldMarksBySession.forEach((session, mark) -> {
                if (mark.shareNumber > previousShareNumber) {
                    DirectBuffer input = mark.encodeInput(session);
                    peer.append(new HeldLoginEncoder(), input, 0, input.capacity())
                            .partition(partition.getIndex());
                }
            });
        }
        return lastShareNumber;
    }

    void addSharedMark(MarkInputDecoder input) {
        holdMark(input.session(), input.loginNumber(), input.highestOrderId());
        forwardMarks();
    }

    /** Needs no credit, because only an outage holds marks. */
    void forwardMarks() {
        if (partition.hasResponsivePrimary()) {
            heldMarksBySession.forEach((session, mark) -> {
                if (mark.linkSequence == NOT_FORWARDED) {
                    mark.linkSequence = partition.forward(session, mark.encodeInput(session), 0, 0, loop.getNowNs());
                }
            });
        }
    }

    /** Call this after each acknowledgement of the link. */
    void removeSavedMarks() {
        if (!heldMarksBySession.isEmpty()) {
            heldMarksBySession.values().removeIf(mark -> {
                boolean isSaved = partition.isAcknowledged(mark.linkSequence);
                if (isSaved) {
                    removeFileEntry(mark);
                }
                return isSaved;
            });
        }
    }

    /** A recovery can free the login numbers and order IDs of the marks. */
    void onLinkReset() {
        recentMarksBySession.clear();
        heldMarksBySession.values().forEach(this::removeFileEntry);
        heldMarksBySession.clear();
    }

    private void holdRecentMarks() {
        if (recentMarksBySession.isEmpty()) {
            return;
        }
        recentMarksBySession.forEach((session, mark) -> {
            if (!partition.isAcknowledged(mark.linkSequence)) {
                holdMark(session, mark.loginNumber, mark.highestOrderId).shareNumber = ++lastShareNumber;
            }
        });
        recentMarksBySession.clear();
        forwardMarks();
        shareListener.run();
    }

    private Mark holdMark(int session, int loginNumber, long highestOrderId) {
        Mark mark = heldMarksBySession.computeIfAbsent(session, unused -> new Mark());
        if (mark.tryRaise(loginNumber, highestOrderId)) {
            mark.isModified = true;
            if (!storeTimer.isScheduled()) {
                storeTimer.schedule(STORE_DELAY_NS);
            }
        }
        return mark;
    }

    private void storeMark(int session, Mark mark) {
        if (mark.isModified) {
            mark.isModified = false;
            removeFileEntry(mark);
            mark.fileEntry = new HeldLoginFile.Entry(
                    partition.getIndex(), loop.getClock().getWallClockNs(), mark.encodeInput(session));
            file.addEntry(mark.fileEntry);
        }
    }

    private void restoreMark(HeldLoginFile.Entry entry) {
        MarkInputDecoder input = new Frame().wrap(entry.frame(), 0).decode(new MarkInputDecoder());
        Mark mark = new Mark();
        mark.tryRaise(input.loginNumber(), input.highestOrderId());
        mark.shareNumber = ++lastShareNumber;
        mark.fileEntry = entry;
        heldMarksBySession.put(input.session(), mark);
    }

    private void removeFileEntry(Mark mark) {
        if (mark.fileEntry != null) {
            file.removeEntry(mark.fileEntry);
        }
    }
}
