package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import java.math.BigInteger;

/** The sweep debt of a session or a partition, in exact arithmetic. */
record ReferenceDebt(long amount, long lastChargeNs) {
    static final ReferenceDebt NONE = new ReferenceDebt(0, 0);

    long getRemaining(long nowNs, long repaidPerPeriod) {
        if (amount == 0) {
            return 0;
        }
        BigInteger repaid = BigInteger.valueOf(nowNs - lastChargeNs)
                .abs()
                .multiply(BigInteger.valueOf(repaidPerPeriod))
                .divide(BigInteger.valueOf(MarketRules.SWEEP_DEBT_PERIOD_NS));
        return BigInteger.valueOf(amount).subtract(repaid).max(BigInteger.ZERO).longValueExact();
    }

    ReferenceDebt addCharge(long charge, long nowNs, long repaidPerPeriod) {
        return new ReferenceDebt(getRemaining(nowNs, repaidPerPeriod) + charge, nowNs);
    }
}
