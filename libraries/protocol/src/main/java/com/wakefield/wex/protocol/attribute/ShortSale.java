package com.wakefield.wex.protocol.attribute;

/** How a sell order is marked under Regulation SHO. */
public enum ShortSale {
    NONE(""),
    SHORT("S"),
    EXEMPT("E");

    private final String value;

    ShortSale(String value) {
        this.value = value;
    }

    static ShortSale getByCode(char code) {
        if (code == SHORT.value.charAt(0)) {
            return SHORT;
        }
        return code == EXEMPT.value.charAt(0) ? EXEMPT : NONE;
    }

    /** Returns the value of {@link Attribute#SHORT_SALE}. */
    public String getValue() {
        return value;
    }
}
