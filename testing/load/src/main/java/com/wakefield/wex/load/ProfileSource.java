package com.wakefield.wex.load;

import com.wakefield.wex.load.synthetic.AliasTable;
import com.wakefield.wex.load.synthetic.RateSchedule;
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
    private final long burstIntervalNs;
    private double arrivalNs;
    private long nextTimeNs;

    /**
     * @param shares each trader's share of the schedule's rate, which is 0 for a drop copy
     * @param burstIntervalNs unless 0, each arrival moves back to the last multiple of it
     */
    ProfileSource(
            RateSchedule schedule,
            SyntheticTrader[] traders,
            double[] shares,
            SplittableRandom random,
            long burstIntervalNs) {
        this.burstIntervalNs = burstIntervalNs;
        this.schedule = schedule;
        this.traders = traders;
        this.random = random;
        this.threadShare = Arrays.stream(shares).sum();
        this.traderTable = new AliasTable(threadShare > 0 ? shares : new double[] {1});
        advanceTime();
    }

    @Override
    public long getNextTimeNs() {
        return arrivalNs < schedule.endNs() ? nextTimeNs : EXHAUSTED;
    }

    @Override
    public boolean sendNext() {
        SyntheticTrader trader = traders[traderTable.sampleIndex(random.nextLong())];
        if (arrivalNs < schedule.preloadEndNs()) {
            trader.enterRestingOrder(nextTimeNs);
        } else {
            trader.sendRequest(nextTimeNs);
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
        double rate = threadShare * schedule.getRate(arrivalNs);
        arrivalNs += random.nextExponential() * RateSchedule.NANOS_PER_SECOND / rate;
        nextTimeNs = (long) arrivalNs;
        if (burstIntervalNs > 0) {
            nextTimeNs -= nextTimeNs % burstIntervalNs;
        }
    }
}
