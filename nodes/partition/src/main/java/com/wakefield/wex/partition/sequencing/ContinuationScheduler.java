package com.wakefield.wex.partition.sequencing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.matching.PendingWork;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.TimerInputEncoder;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Journals the inputs that a primary's matcher asks for: steps of mass cancels and auctions, and the time. */
public final class ContinuationScheduler {
    // These bound how long the steps can delay other inputs in each replication round trip.
    private static final int MASS_CANCEL_STEPS_PER_ENTRY = 2;
    private static final int AUCTION_STEPS_PER_ENTRY = 8;

    /** The resolution of the journaled time, and so of an auction's delay. */
    private static final long TIMER_INTERVAL_NS = MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final Replica<?> replica;
    private final Consumer<DirectBuffer> journal;
    private final DirectBuffer massCancelStep = Frame.allocate(new ContinueInputEncoder());
    private final DirectBuffer auctionStep = AuctionInputs.encodeStep();
    private final TimerInputEncoder timerEncoder = new TimerInputEncoder();
    private final DirectBuffer timerInput = Frame.allocate(timerEncoder);

    /** Only wakes the event loop, which then calls {@link #appendInputs}. */
    private final Timer intervalTimer;

    private long stepPosition;

    /** The journaled time less that of the event loop. */
    private long timeOffsetNs;

    public ContinuationScheduler(EventLoop loop, Replica<?> replica, Consumer<DirectBuffer> journal) {
        this.loop = loop;
        this.replica = replica;
        this.journal = journal;
        intervalTimer = loop.createTimer(() -> {});
    }

    /** Call this on becoming the primary. The time continues from {@code journaledTimeNs}. */
    public void start(long journaledTimeNs) {
        stepPosition = 0;
        timeOffsetNs = journaledTimeNs - loop.getNowNs();
    }

    /** {@code pendingWork} has the bits of {@link PendingWork}. Steps wait until the previous ones are applied. */
    public void appendInputs(int pendingWork) {
        if ((pendingWork & PendingWork.TIMER) != 0 && !intervalTimer.isScheduled()) {
            timerEncoder.timeNs(loop.getNowNs() + timeOffsetNs);
            journal.accept(timerInput);
            intervalTimer.schedule(TIMER_INTERVAL_NS);
        }
        if (needsSteps(pendingWork) && replica.getAppliedPosition() > stepPosition) {
            appendSteps(
                    massCancelStep,
                    (pendingWork & PendingWork.MASS_CANCEL_STEP) == 0 ? 0 : MASS_CANCEL_STEPS_PER_ENTRY);
            appendSteps(auctionStep, (pendingWork & PendingWork.AUCTION_STEP) == 0 ? 0 : AUCTION_STEPS_PER_ENTRY);
            stepPosition = replica.getEndPosition();
        }
    }

    /** Returns whether {@code pendingWork} has steps, which advance only as fast as the primary applies them. */
    public static boolean needsSteps(int pendingWork) {
        return (pendingWork & ~PendingWork.TIMER) != 0;
    }

    private void appendSteps(DirectBuffer step, int count) {
        for (int index = 0; index < count; index++) {
            journal.accept(step);
        }
    }
}
