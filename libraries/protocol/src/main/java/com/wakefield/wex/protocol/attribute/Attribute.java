package com.wakefield.wex.protocol.attribute;

import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The optional fields of orders and reports, in ascending order of their types. Each value is printable ASCII. */
public enum Attribute {
    /** See {@link ShortSale}. */
    SHORT_SALE(1, 1, "SE"),

    /** See {@link Capacity}. */
    CAPACITY(2, 1, "AGIPRW"),

    ACCOUNT(3, 32, ""),

    /** The member's own text. */
    TAG(4, 36, ""),

    /** How many shares of a day limit order are displayed at a time, in decimal. 0 hides the order. */
    DISPLAY_QUANTITY(5, 9, Attribute.DIGITS),

    /** The fewest shares that an IOC order may trade, in decimal. */
    MIN_QUANTITY(6, 9, Attribute.DIGITS),

    /** In a fill, the member of the other order. */
    CONTRA_MEMBER(128, 32, "");

    /** The length of the type and length bytes that precede a value. */
    public static final int HEADER_LENGTH = 2;

    /** Only the exchange sets this and higher types, so they can be appended to an order's attributes. */
    static final int FIRST_EXCHANGE_TYPE = 128;

    private static final String DIGITS = "0123456789";
    private static final @Nullable Attribute[] BY_TYPE = new Attribute[1 << Byte.SIZE];

    static {
        for (Attribute attribute : values()) {
            BY_TYPE[attribute.type] = attribute;
        }
    }

    private final int type;
    private final int maxLength;

    /** Empty if every printable character is valid. */
    private final String validCharacters;

    Attribute(int type, int maxLength, String validCharacters) {
        this.type = type;
        this.maxLength = maxLength;
        this.validCharacters = validCharacters;
    }

    public static @Nullable Attribute findByType(int type) {
        return BY_TYPE[type];
    }

    public int getType() {
        return type;
    }

    public int getMaxLength() {
        return maxLength;
    }

    /** Returns the name in files, options and printed lines. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isSetByMember() {
        return type < FIRST_EXCHANGE_TYPE;
    }

    public boolean isValid(CharSequence value) {
        boolean isValid = isValidLength(value.length());
        for (int index = 0; isValid && index < value.length(); index++) {
            isValid = isValidCharacter(value.charAt(index));
        }
        return isValid;
    }

    /** Returns the valid value that is closest to {@code text}, which is not empty. The attribute must be free text. */
    public String sanitize(String text) {
        StringBuilder value = new StringBuilder();
        text.codePoints().limit(maxLength).forEach(code -> value.append(isValidCharacter(code) ? (char) code : '?'));
        return value.toString();
    }

    /** Writes this attribute with the valid {@code value}, and returns the number of bytes. */
    public int encode(CharSequence value, MutableDirectBuffer buffer, int offset) {
        buffer.putByte(offset, (byte) type);
        buffer.putByte(offset + 1, (byte) value.length());
        return HEADER_LENGTH + buffer.putStringWithoutLengthAscii(offset + HEADER_LENGTH, value);
    }

    boolean isValid(DirectBuffer buffer, int valueOffset, int length) {
        boolean isValid = isValidLength(length);
        for (int index = 0; isValid && index < length; index++) {
            isValid = isValidCharacter(buffer.getByte(valueOffset + index));
        }
        return isValid;
    }

    String describeValidValues() {
        if (validCharacters.equals(DIGITS)) {
            return "1 to " + maxLength + " digits";
        }
        return validCharacters.isEmpty()
                ? "1 to " + maxLength + " printable ASCII characters"
                : "one of the characters " + validCharacters;
    }

    private boolean isValidLength(int length) {
        return length >= 1 && length <= maxLength;
    }

    private boolean isValidCharacter(int code) {
        return validCharacters.isEmpty() ? code >= ' ' && code <= '~' : validCharacters.indexOf(code) >= 0;
    }
}
