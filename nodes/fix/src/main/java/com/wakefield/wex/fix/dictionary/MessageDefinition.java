package com.wakefield.wex.fix.dictionary;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message type of the dictionary, with its header and trailer, and with its components expanded. */
public final class MessageDefinition {
    private final @Nullable FieldRule[] rulesByTag;
    private final List<FieldRule> rules;
    private final int[] requiredTags;
    private final boolean ignoresOtherFields;

    MessageDefinition(List<FieldRule> rules, int[] requiredTags, boolean ignoresOtherFields) {
        int maxTag =
                rules.stream().mapToInt(rule -> rule.definition().tag()).max().orElseThrow();
        this.rulesByTag = new FieldRule[maxTag + 1];
        this.rules = List.copyOf(rules);
        this.requiredTags = requiredTags;
        this.ignoresOtherFields = ignoresOtherFields;
        rules.forEach(rule -> rulesByTag[rule.definition().tag()] = rule);
    }

    public @Nullable FieldRule findRule(int tag) {
        return tag >= 0 && tag < rulesByTag.length ? rulesByTag[tag] : null;
    }

    public List<FieldRule> getRules() {
        return rules;
    }

    public int getRequiredTagCount() {
        return requiredTags.length;
    }

    public int getRequiredTag(int index) {
        return requiredTags[index];
    }

    /** Returns whether only the fields that the exchange reads are checked, as in a cancel. */
    public boolean ignoresOtherFields() {
        return ignoresOtherFields;
    }
}
