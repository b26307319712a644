package com.wakefield.wex.protocol;

/** A book as the conflated feed shows it. The client library supplies one, and the checker hashes it. */
public interface BookView {
    Levels getBids();

    Levels getAsks();

    /** Returns the number of shares traded today. */
    long getVolume();

    long getTradeCount();

    int getLastTradePrice();

    int getLastTradeQuantity();

    /** The price levels of one side. Level 0 is the best. */
    interface Levels {
        int getLevelCount();

        int getPrice(int level);

        long getQuantity(int level);

        int getOrderCount(int level);
    }
}
