package com.wakefield.wex.protocol.attribute;

/** For whom a member trades. The values are those of FIX's OrderCapacity. */
public enum Capacity {
    NONE(""),
    AGENCY("A"),
    PROPRIETARY("G"),
    INDIVIDUAL("I"),
    PRINCIPAL("P"),
    RISKLESS_PRINCIPAL("R"),
    AGENT_FOR_OTHER_MEMBER("W");

    private static final Capacity[] VALUES = values();

    private final String value;

    Capacity(String value) {
        this.value = value;
    }

    static Capacity getByCode(char code) {
        for (Capacity capacity : VALUES) {
            if (capacity.value.indexOf(code) == 0) {
                return capacity;
            }
        }
        return NONE;
    }

    /** Returns the value of {@link Attribute#CAPACITY}. */
    public String getValue() {
        return value;
    }
}
