package com.wakefield.wex.protocol;

import java.math.BigDecimal;

/** Prices are integers in units of $0.0001. */
public final class Prices {
    public static final int UNITS_PER_DOLLAR = 10_000;
    public static final int UNITS_PER_CENT = 100;
    public static final int MAX_PRICE = 1_999_999_900;

    private static final int SCALE = 4;

    private Prices() {}

    /** Returns the tick at {@code price}: $0.0001 below $1.00, and $0.01 from there. */
    public static int getTickSize(int price) {
        return price < UNITS_PER_DOLLAR ? 1 : UNITS_PER_CENT;
    }

    /** Returns whether {@code price} is within the exchange's range and on a tick. */
    public static boolean isValid(int price) {
        return price > 0 && price <= MAX_PRICE && (price < UNITS_PER_DOLLAR || price % UNITS_PER_CENT == 0);
    }

    /** Returns the highest valid price that is not above {@code price}, or else the lowest valid price. */
    public static int roundDown(int price) {
        return price < UNITS_PER_DOLLAR ? Math.max(price, 1) : Math.min(price - price % UNITS_PER_CENT, MAX_PRICE);
    }

    /**
     * Parses decimal dollars, such as {@code 10.25}. The result is not necessarily {@linkplain #isValid valid}.
     *
     * @throws IllegalArgumentException if {@code dollars} is not a number that a price field can hold exactly
     */
    public static int parse(String dollars) {
        try {
            return new BigDecimal(dollars).scaleByPowerOfTen(SCALE).intValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "price '" + dollars + "' must be decimal dollars up to " + format(MAX_PRICE)
                            + " with at most 4 decimals, such as 10.25",
                    e);
        }
    }

    /** Formats {@code price} as decimal dollars: two decimals for whole cents, otherwise four. */
    public static String format(long price) {
        BigDecimal dollars = BigDecimal.valueOf(price, SCALE);
        return (price % UNITS_PER_CENT == 0 ? dollars.setScale(2) : dollars).toPlainString();
    }
}
