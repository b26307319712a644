package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.BookView;
import com.wakefield.wex.protocol.codec.Side;

/**
 * The 64-bit digest of a book as a feed shows it. It is a sum, so the levels can be added in any order:
 *
 * <pre>{@code
 * long digest = BookDigest.hashTotals(lastTradePrice, lastTradeQuantity, volume, tradeCount);
 * digest += BookDigest.hashLevel(Side.BUY, 0, price, quantity, orderCount); // for each level within the depth
 * }</pre>
 */
public final class BookDigest {
    private BookDigest() {}

    public static long hashBook(BookView book) {
        return hashTotals(book.getLastTradePrice(), book.getLastTradeQuantity(), book.getVolume(), book.getTradeCount())
                + hashLevels(Side.BUY, book.getBids())
                + hashLevels(Side.SELL, book.getAsks());
    }

    /** Hashes the trading totals, which are all 0 before the first trade. */
    public static long hashTotals(int lastTradePrice, int lastTradeQuantity, long volume, long tradeCount) {
        return hashFields(lastTradePrice, lastTradeQuantity, volume, tradeCount);
    }

    /** Hashes one non-empty level. {@code levelIndex} is 0 for the best price of {@code side}. */
    public static long hashLevel(Side side, int levelIndex, int price, long quantity, int orderCount) {
        return Hashes.combine(hashFields(levelIndex, price, quantity, orderCount), side.value());
    }

    private static long hashLevels(Side side, BookView.Levels levels) {
        long digest = 0;
        for (int level = 0; level < levels.getLevelCount(); level++) {
            digest += hashLevel(
                    side, level, levels.getPrice(level), levels.getQuantity(level), levels.getOrderCount(level));
        }
        return digest;
    }

    private static long hashFields(long first, long second, long third, long fourth) {
        return Hashes.combine(Hashes.combine(Hashes.combine(Hashes.combine(0, first), second), third), fourth);
    }
}
