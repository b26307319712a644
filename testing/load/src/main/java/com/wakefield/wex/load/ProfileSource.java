package com.wakefield.wex.load;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.util.Arrays;
import java.util.SplittableRandom;

/** One Poisson process for all sessions of a thread. Each arrival goes to a session drawn by its share. */
final class ProfileSource implements RequestSource {
    private final RateSchedule schedule;
    private final SyntheticTrader[] traders;
    private final AliasTable traderTable;
    private final double threadShare;
    private final SplittableRandom random;
    private double nextTimeNs;

    /** {@code shares} has each trader's share of the schedule's rate, which is 0 for a drop copy. */
    ProfileSource(RateSchedule schedule, SyntheticTrader[] traders, double[] shares, SplittableRandom random) {
        this.schedule = schedule;
        this.traders = traders;
        this.random = random;
        this.threadShare = Arrays.stream(shares).sum();
        this.traderTable = new AliasTable(threadShare > 0 ? shares : new double[] {1});
        advanceTime();
    }

    @Override
    public long getNextTimeNs() {
        return nextTimeNs < schedule.endNs() ? (long) nextTimeNs : EXHAUSTED;
    }

    @Override
    public boolean sendNext() {
        SyntheticTrader trader = traders[traderTable.sampleIndex(random.nextLong())];
        if (nextTimeNs < schedule.preloadEndNs()) {
            trader.enterRestingOrder((long) nextTimeNs);
        } else {
            trader.sendRequest((long) nextTimeNs);
        }
        advanceTime();
        return true;
    }

    @Override
    public void onReport(LoadSession session, ReportDecoder report, int tag) {
        if (!session.isDropCopy()) {
            traders[session.getIndex()].onReport(report, tag);
        }
    }

    private void advanceTime() {
        double rate = threadShare * schedule.getRate(nextTimeNs);
        nextTimeNs += random.nextExponential() * RateSchedule.NANOS_PER_SECOND / rate;
    }
}
