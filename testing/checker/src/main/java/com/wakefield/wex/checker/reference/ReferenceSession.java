package com.wakefield.wex.checker.reference;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of one session in one partition. */
final class ReferenceSession {
    final Deque<MassCancel> unfinishedMassCancels = new ArrayDeque<>();
    ReferenceDebt debt = ReferenceDebt.NONE;
    int loginNumber;

    /** Whether a login or the rules of the session have been journaled. */
    boolean isJournaled;

    long highestOrderId;
    long highestRefusedOrderId;
    long lastReportSequence;
    int openOrderCount;

    /** Null until the journal names the session's member. */
    @Nullable
    SessionRules rules;

    /** Empty until the journal has it. */
    String memberName = "";

    private final NavigableMap<Long, Integer> lastLoginsByMark = new TreeMap<>();

    /** The login and the order ID of the latest member-wide mass cancel that has run. */
    private final Map<Long, Map.Entry<Integer, Long>> memberCancelsBySymbol = new HashMap<>();

    /** Returns whether the member-wide mass cancel {@code input} is no resend of one that has run. */
    boolean tryStartMemberCancel(OrderInputDecoder input) {
        Map.Entry<Integer, Long> last =
                memberCancelsBySymbol.get(input.request().symbol());
        boolean isNew = last == null
                || input.firstLoginNumber() == 0
                || input.firstLoginNumber() > last.getKey()
                || input.request().orderId() > last.getValue();
        if (isNew) {
            memberCancelsBySymbol.put(
                    input.request().symbol(),
                    Map.entry(loginNumber, input.request().orderId()));
        }
        return isNew;
    }

    boolean belongsTo(long memberId) {
        return rules != null && rules.memberId() == memberId;
    }

    void logIn(int number, int rulesVersion) {
        if (number <= loginNumber) {
            return;
        }
        loginNumber = number;
        lastLoginsByMark.put(highestOrderId, number);
        if (rulesVersion < 3 && lastLoginsByMark.size() > MarketRules.LOGIN_HISTORY_SIZE) {
            long lowestMark = lastLoginsByMark.pollFirstEntry().getKey();
            lastLoginsByMark.put(lowestMark, lastLoginsByMark.pollFirstEntry().getValue());
        }
    }

    /** Returns the highest order ID that is known to come from a login below {@code number}. */
    long getMarkBeforeLogin(int number) {
        return lastLoginsByMark.entrySet().stream()
                .filter(entry -> entry.getValue() >= number)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(highestOrderId);
    }

    void onRulesChange(boolean leavesVersion1) {
        if (leavesVersion1) {
            lastLoginsByMark.clear();
            lastLoginsByMark.put(0L, loginNumber);
        }
        debt = ReferenceDebt.NONE;
    }
}
