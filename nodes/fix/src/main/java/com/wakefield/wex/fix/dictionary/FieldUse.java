package com.wakefield.wex.fix.dictionary;

/** What the exchange does with a field of a member's message. The later constant wins where definitions nest. */
public enum FieldUse {
    IMPLEMENTED,
    REFUSED,
    IGNORED
}
