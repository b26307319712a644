package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The rules that a configuration gives its trading sessions, without an object per session to pause the collector. */
public final class SessionRulesTable {
    private static final MemberRules DEFAULT_RULES = MemberRules.createDefault("");
    private static final long NO_MEMBER_ID = -1;

    private final Map<String, MemberRules> rulesByMember = new Object2ObjectHashMap<>();

    /** Hashing the names again would delay a failover. */
    private final Long2LongHashMap memberIdsBySession = new Long2LongHashMap(NO_MEMBER_ID);

    SessionRulesTable(ClusterConfig config) {
        config.members().forEach(rules -> rulesByMember.put(rules.member(), rules));
        for (Account account : config.accounts()) {
            if (account.protocol().isTrading()) {
                memberIdsBySession.put(
                        account.session(),
                        MemberRules.createDefault(account.member()).getMemberId());
            }
        }
    }

    /** Returns null unless {@code account} trades. */
    @Nullable
    SessionRules findRules(Account account) {
        long memberId = memberIdsBySession.get(account.session());
        return memberId == NO_MEMBER_ID
                ? null
                : rulesByMember.getOrDefault(account.member(), DEFAULT_RULES).toSessionRules(memberId);
    }
}
