package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects violations in bounded memory, and notes on what could not be checked. Not thread-safe. */
final class Findings {
    private final Map<Promise, Violations> violations = new EnumMap<>(Promise.class);
    private final Map<Promise, Violations> undecidedCases = new EnumMap<>(Promise.class);
    private final List<String> omissions = new ArrayList<>();

    void addViolation(Promise promise, String example) {
        addViolation(promise, example, false);
    }

    void addViolation(Promise promise, String example, boolean undecided) {
        addViolations(List.of(new Violations(promise, 1, List.of(example), undecided)));
    }

    void addViolations(List<Violations> additions) {
        additions.forEach(addition -> (addition.undecided() ? undecidedCases : violations)
                .merge(addition.promise(), addition, Violations::merge));
    }

    void addOmission(String omission) {
        omissions.add(omission);
    }

    /** Notes that {@code count} items of the given kind were not checked, unless there are none. */
    void addOmission(String kind, long count) {
        if (count > 0) {
            addOmission(String.format(Locale.ROOT, "%s: %,d", kind, count));
        }
    }

    boolean hasViolations() {
        return !violations.isEmpty();
    }

    /** Includes the undecided cases of the promises that have no certain violation. */
    List<Violations> getViolations() {
        Map<Promise, Violations> result = new EnumMap<>(undecidedCases);
        result.putAll(violations);
        return List.copyOf(result.values());
    }

    List<String> getOmissions() {
        return List.copyOf(omissions);
    }
}
