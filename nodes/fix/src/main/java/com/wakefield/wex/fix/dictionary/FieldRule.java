package com.wakefield.wex.fix.dictionary;

/**
 * A field as part of one message type.
 *
 * @param groupTag the NumInGroup tag of the innermost repeating group that holds the field, or {@link #NO_GROUP}
 * @param indexInGroup 0 for the field that starts each entry of that group
 * @param isGroupCount whether this is the NumInGroup field of a repeating group
 */
public record FieldRule(
        FieldDefinition definition,
        FieldUse use,
        Section section,
        int groupTag,
        int indexInGroup,
        boolean isGroupCount) {
    public static final int NO_GROUP = 0;

    /** The parts of a message, in their order. */
    public enum Section {
        HEADER,
        BODY,
        TRAILER
    }
}
