package com.wakefield.wex.marketdata.quota;

import java.util.HashMap;
import java.util.Map;

/**
 * A limit in total that accounts share. Each may use four fifths of what the others leave, so the largest users are
 * refused first and a further account still finds room, without a fixed partition among accounts that are mostly idle.
 */
public final class Quota {
    private static final int RESERVED_SHARE_DIVISOR = 5;

    private final long capacity;
    private final Map<String, Usage> usagesByUsername = new HashMap<>();
    private long totalAmount;

    public Quota(long capacity) {
        this.capacity = capacity;
    }

    public long getTotalAmount() {
        return totalAmount;
    }

    /** Returns what an account can use while no other one uses any. */
    public long getMaxAccountAmount() {
        return computeShare(capacity);
    }

    /** Returns a lease of 0 that counts against the account {@code username}. */
    public Lease openLease(String username) {
        return new Lease(usagesByUsername.computeIfAbsent(username, key -> new Usage()));
    }

    /** Returns the error message for an account that was refused. {@code unit} is a plural such as "readers". */
    public String describeRefusal(String unit) {
        return "this account has used its quota of the server's limit of " + capacity + " " + unit;
    }

    private static long computeShare(long available) {
        return available - available / RESERVED_SHARE_DIVISOR;
    }

    private static final class Usage {
        private long amount;
    }

    /** One connection's part of its account's usage. */
    public final class Lease {
        private final Usage account;
        private long amount;

        private Lease(Usage account) {
            this.account = account;
        }

        public long getAmount() {
            return amount;
        }

        /** Adds {@code increase}, unless it is positive and the account would then exceed its share. */
        public boolean tryAcquire(long increase) {
            if (increase > 0 && account.amount + increase > computeShare(capacity - totalAmount + account.amount)) {
                return false;
            }
            addAmount(increase);
            return true;
        }

        public void release(long decrease) {
            addAmount(-decrease);
        }

        public void releaseAll() {
            release(amount);
        }

        private void addAmount(long difference) {
            amount += difference;
            account.amount += difference;
            totalAmount += difference;
        }
    }
}
