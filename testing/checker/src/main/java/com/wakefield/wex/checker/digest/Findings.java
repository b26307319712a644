package com.wakefield.wex.checker.digest;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects violations in bounded memory, and notes on what could not be checked. Not thread-safe. */
public final class Findings {
    private final Map<Promise, Violations> violations = new EnumMap<>(Promise.class);

    private final List<String> omissions = new ArrayList<>();

    private final List<String> unreadParts = new ArrayList<>();

    public void addViolation(Promise promise, String example) {
        addViolations(List.of(new Violations(promise, 1, List.of(example))));
    }

    public void addViolations(List<Violations> additions) {
        additions.forEach(addition -> violations.merge(addition.promise(), addition, Violations::merge));
    }

    public void addOmission(String omission) {
        omissions.add(omission);
    }

    /** Notes that {@code count} items of the given kind were not checked, unless there are none. */
    public void addOmission(String kind, long count) {
        if (count > 0) {
            addOmission(String.format(Locale.ROOT, "%s: %,d", kind, count));
        }
    }

    /** Like {@link #addOmission}, for data that was never read. The verdicts then name {@code part} too. */
    public void addUnreadData(String part, String kind, long count) {
        addOmission(kind, count);
        if (count > 0 && !unreadParts.contains(part)) {
            unreadParts.add(part);
        }
    }

    public List<String> getUnreadParts() {
        return List.copyOf(unreadParts);
    }

    public boolean hasViolations() {
        return !violations.isEmpty();
    }

    public List<Violations> getViolations() {
        return List.copyOf(violations.values());
    }

    public List<String> getOmissions() {
        return List.copyOf(omissions);
    }
}
