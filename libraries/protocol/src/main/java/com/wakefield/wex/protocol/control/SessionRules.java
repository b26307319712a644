package com.wakefield.wex.protocol.control;

import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.SessionRulesInputDecoder;

/**
 * What a matcher knows of a trading session's member.
 *
 * @param memberId positive, and the same for all sessions of the member
 * @param maxOrderQuantity 0 for no limit
 * @param maxOrderNotional in units of $0.0001; 0 for no limit
 * @param selfTradePrevention applies to the orders whose flags choose none
 */
public record SessionRules(
        long memberId, int maxOrderQuantity, long maxOrderNotional, SelfTradePrevention selfTradePrevention) {
    /** Returns rules without limits and without self-trade prevention. */
    public static SessionRules createUnlimited(long memberId) {
        return new SessionRules(memberId, 0, 0, SelfTradePrevention.NONE);
    }

    public static SessionRules decode(SessionRulesInputDecoder input) {
        return new SessionRules(
                input.memberId(), input.maxOrderQuantity(), input.maxOrderNotional(), input.selfTradePrevention());
    }
}
