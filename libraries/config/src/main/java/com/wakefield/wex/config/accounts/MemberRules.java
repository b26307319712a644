package com.wakefield.wex.config.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.UUID;

/**
 * One row of members.csv: the protections of all trading sessions of a member. A value of 0 turns a protection off.
 *
 * @param maxOrderNotional in units of $0.0001
 * @param maxOrdersPerSecond enters and replaces, at each gateway
 * @param selfTradePrevention applies to the orders that choose none
 * @param cancelOnDisconnectMs the grace period of the logins that choose none
 */
public record MemberRules(
        String member,
        int maxOrderQuantity,
        long maxOrderNotional,
        int maxOrdersPerSecond,
        SelfTradePrevention selfTradePrevention,
        int cancelOnDisconnectMs) {
    /** Returns the rules of a member that has no row. */
    public static MemberRules createDefault(String member) {
        return new MemberRules(member, 0, 0, 0, SelfTradePrevention.NONE, CancelOnDisconnect.OFF);
    }

    /** Returns the member's positive ID in journals. It is a hash of the name, so no edit of a file changes it. */
    public long getMemberId() {
        return UUID.nameUUIDFromBytes(member.getBytes(UTF_8)).getLeastSignificantBits() >>> 1;
    }

    /** Returns the rules that the matchers enforce. The gateways apply the others. See {@link #getMemberId}. */
    public SessionRules toSessionRules(long memberId) {
        return new SessionRules(memberId, maxOrderQuantity, maxOrderNotional, selfTradePrevention);
    }
}
