package com.wakefield.wex.matching.sweep;

import static com.wakefield.wex.protocol.MarketRules.MEMBER_SWEEP_DEBT_PERIOD_NS;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;

/** Tells the members that keep sweeping from the others. These debts drain slowly, and refuse no order themselves. */
public final class MemberSweepDebts {
    private final Long2ObjectHashMap<SweepRateLimiter> limitersByMember = new Long2ObjectHashMap<>();

    boolean exceedsLimit(long memberId, long nowNs, int sweepLimit) {
        SweepRateLimiter limiter = limitersByMember.get(memberId);
        return limiter != null && limiter.exceedsLimit(nowNs, sweepLimit);
    }

    /** Adds nothing above the limit, so that a member is under it one period after its last sweep. */
    void addOrders(long memberId, int count, long nowNs, int sweepLimit) {
        if (!exceedsLimit(memberId, nowNs, sweepLimit)) {
            findOrAddLimiter(memberId).addOrders(count, nowNs, sweepLimit);
        }
    }

    public void clear() {
        limitersByMember.clear();
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(limitersByMember.size());
        for (long memberId : new TreeSet<>(limitersByMember.keySet())) {
            output.writeLong(memberId);
            findOrAddLimiter(memberId).write(output);
        }
    }

    public void read(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            findOrAddLimiter(input.readLong()).read(input);
        }
    }

    private SweepRateLimiter findOrAddLimiter(long memberId) {
        return limitersByMember.computeIfAbsent(
                memberId, (long unused) -> new SweepRateLimiter(1, MEMBER_SWEEP_DEBT_PERIOD_NS));
    }
}
