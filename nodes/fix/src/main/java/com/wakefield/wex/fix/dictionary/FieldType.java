package com.wakefield.wex.fix.dictionary;

/** The FIX data types, grouped by their syntax. */
public enum FieldType {
    TEXT("text"),
    MULTIPLE_VALUES("values separated by spaces"),
    DATA("as long as its length field says, which must precede it"),
    CHARACTER("one character"),
    BOOLEAN("Y or N"),
    INTEGER("an integer"),
    DECIMAL("a decimal number"),
    DATE("a date as YYYYMMDD"),
    TIMESTAMP("a UTC timestamp");

    private final String description;

    FieldType(String description) {
        this.description = description;
    }

    /** Returns the type with the dictionary's {@code name}. */
    static FieldType parse(String name) {
        return switch (name) {
            case "STRING", "CURRENCY", "EXCHANGE", "COUNTRY", "MONTHYEAR" -> TEXT;
            case "MULTIPLEVALUESTRING" -> MULTIPLE_VALUES;
            case "DATA" -> DATA;
            case "CHAR" -> CHARACTER;
            case "BOOLEAN" -> BOOLEAN;
            case "INT", "LENGTH", "SEQNUM", "NUMINGROUP" -> INTEGER;
            case "FLOAT", "QTY", "PRICE", "PRICEOFFSET", "AMT", "PERCENTAGE" -> DECIMAL;
            case "LOCALMKTDATE" -> DATE;
            case "UTCTIMESTAMP" -> TIMESTAMP;
            default -> throw new IllegalArgumentException("unknown field type " + name);
        };
    }

    /** Returns a phrase that completes "the value must be". */
    public String getDescription() {
        return description;
    }
}
