package com.wakefield.wex.load;

import org.agrona.collections.Long2LongHashMap;

/**
 * Maps the IDs that replaces have given to one session's open orders back to their first IDs. Its size follows the open
 * orders that have been replaced, not the length of the workload.
 */
final class OrderIdAliases {
    private static final long NONE = Long.MIN_VALUE;

    private final Long2LongHashMap firstIdByAlias = new Long2LongHashMap(NONE);

    /** A linked list per order: from its first ID to its newest alias, and from there to the older ones. */
    private final Long2LongHashMap nextAliasById = new Long2LongHashMap(NONE);

    /** Returns the first ID of the order that has had {@code orderId}; an unknown ID is returned unchanged. */
    long getFirstId(long orderId) {
        return firstIdByAlias.getOrDefault(orderId, orderId);
    }

    /** Adds {@code alias}, which must be higher than {@code firstId} and than every alias added before. */
    void addAlias(long firstId, long alias) {
        firstIdByAlias.put(alias, firstId);
        setNextAlias(alias, nextAliasById.put(firstId, alias));
    }

    /** Removes {@code alias}, if it is one, and keeps the other aliases of its order. */
    void removeAlias(long alias) {
        long previousId = firstIdByAlias.remove(alias);
        if (previousId != NONE) {
            while (nextAliasById.get(previousId) != alias) {
                previousId = nextAliasById.get(previousId);
            }
            setNextAlias(previousId, nextAliasById.remove(alias));
        }
    }

    /** Removes all aliases of the order {@code firstId}, which has closed. */
    void removeOrder(long firstId) {
        for (long alias = nextAliasById.remove(firstId); alias != NONE; alias = nextAliasById.remove(alias)) {
            firstIdByAlias.remove(alias);
        }
    }

    private void setNextAlias(long orderId, long nextAlias) {
        if (nextAlias == NONE) {
            nextAliasById.remove(orderId);
        } else {
            nextAliasById.put(orderId, nextAlias);
        }
    }
}
