package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import java.math.BigInteger;

/** The sweep debt of a session, a member or a partition, in exact arithmetic. */
record ReferenceDebt(long amount, long lastChargeNs, long periodNs) {
    static final ReferenceDebt NONE = new ReferenceDebt(0, 0, MarketRules.SWEEP_DEBT_PERIOD_NS);
    static final ReferenceDebt MEMBER_NONE = new ReferenceDebt(0, 0, MarketRules.MEMBER_SWEEP_DEBT_PERIOD_NS);

    long getRemaining(long nowNs, long repaidPerPeriod) {
        if (amount == 0) {
            return 0;
        }
        BigInteger repaid = BigInteger.valueOf(nowNs - lastChargeNs)
                .abs()
                .multiply(BigInteger.valueOf(repaidPerPeriod))
                .divide(BigInteger.valueOf(periodNs));
        return BigInteger.valueOf(amount).subtract(repaid).max(BigInteger.ZERO).longValueExact();
    }

    ReferenceDebt addCharge(long charge, long nowNs, long repaidPerPeriod) {
        return new ReferenceDebt(getRemaining(nowNs, repaidPerPeriod) + charge, nowNs, periodNs);
    }
}
