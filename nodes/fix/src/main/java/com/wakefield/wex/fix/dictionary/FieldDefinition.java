package com.wakefield.wex.fix.dictionary;

import java.util.List;

/**
 * A field of the dictionary.
 *
 * @param supportedValues empty if the field is not an enumeration
 * @param refusedValues valid in FIX, but not supported
 * @param refusesOtherValues whether a value in neither list is refused too, instead of being invalid
 */
public record FieldDefinition(
        int tag,
        String name,
        FieldType type,
        List<String> supportedValues,
        List<String> refusedValues,
        boolean refusesOtherValues) {}
