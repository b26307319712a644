package com.wakefield.wex.protocol;

/** Converts between a symbol's text and its wire form: eight ASCII bytes, NUL-padded, read as a little-endian long. */
public final class Symbols {
    public static final int MAX_LENGTH = Long.BYTES;

    /** In a mass cancel, selects every symbol. */
    public static final long ALL = 0;

    private Symbols() {}

    /**
     * Returns the wire form of {@code symbol}.
     *
     * @throws IllegalArgumentException unless {@code symbol} is 1 to 8 printable ASCII characters without spaces
     */
    public static long encode(CharSequence symbol) {
        if (symbol.isEmpty() || symbol.length() > MAX_LENGTH) {
            throw new IllegalArgumentException("symbol '" + symbol + "' must have 1 to 8 characters");
        }
        long encoded = 0;
        for (int index = 0; index < symbol.length(); index++) {
            char character = symbol.charAt(index);
            if (!isPrintable(character)) {
                throw new IllegalArgumentException("symbol '" + symbol + "' must be printable ASCII without spaces");
            }
            encoded |= (long) character << (index * Byte.SIZE);
        }
        return encoded;
    }

    /** Returns the text of {@code symbol}, with {@code ?} for each byte that is not printable. */
    public static String decode(long symbol) {
        StringBuilder text = new StringBuilder(MAX_LENGTH);
        for (long remaining = symbol; remaining != 0; remaining >>>= Byte.SIZE) {
            char character = (char) (remaining & 0xff);
            text.append(isPrintable(character) ? character : '?');
        }
        return text.toString();
    }

    private static boolean isPrintable(char character) {
        return character > ' ' && character <= '~';
    }
}
