package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The trading sessions of a day, including those of removed accounts. */
final class TradingSessions {
    private final ClusterConfig config;
    private final SortedMap<Integer, String> membersBySession;
    private final Map<Integer, Integer> fixShardsBySession = new HashMap<>();

    TradingSessions(ClusterConfig config) {
        this.config = config;
        membersBySession = new TreeMap<>(config.removedSessions());
        for (Account account : config.accounts()) {
            if (account.protocol().isTrading()) {
                membersBySession.put(account.session(), account.member());
            }
            if (account.protocol() == AccessProtocol.FIX && config.getFixShardCount() > 0) {
                fixShardsBySession.put(account.session(), config.getFixShard(account));
            }
        }
    }

    /** Throws an IllegalArgumentException for an unknown {@code member}. */
    List<Integer> listSessions(String member) {
        List<Integer> sessions = membersBySession.keySet().stream()
                .filter(session -> member.equals(membersBySession.get(session)))
                .toList();
        if (sessions.isEmpty()) {
            Accounts.requireMember(config.accounts(), member);
        }
        return sessions;
    }

    List<String> listMembers() {
        return membersBySession.values().stream().distinct().toList();
    }

    String getMember(int session) {
        return membersBySession.getOrDefault(session, "");
    }

    boolean isRemoved(int session) {
        return config.removedSessions().containsKey(session);
    }

    /** Like {@link #findFixShard}, but asks {@code records} whether a removed session was a FIX session. */
    Optional<Integer> findRecordedFixShard(int session, DayRecords records) {
        OrderQuery queryAfterLastMessage =
                new OrderQuery(config.tradingDay(), session, 0, "", 0, Long.MAX_VALUE, false, Integer.MAX_VALUE);
        return findPossibleFixShard(session)
                .filter(shard -> !isRemoved(session)
                        || records.searchFixShard(shard, queryAfterLastMessage).nextCursor() > 0);
    }

    /** Returns the shard of a FIX session, or that which a removed session had if it was one. */
    Optional<Integer> findPossibleFixShard(int session) {
        return isRemoved(session) && config.getFixShardCount() > 0
                ? Optional.of(config.getMemberFixShard(getMember(session)))
                : findFixShard(session);
    }

    /** Returns nothing for a native session, or a removed one. */
    Optional<Integer> findFixShard(int session) {
        return Optional.ofNullable(fixShardsBySession.get(session));
    }
}
