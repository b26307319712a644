package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The verdict of a check. Its string form is the report for the user.
 *
 * @param undecidedCases missed limits that a delay outside the exchange may explain
 * @param omissions what the given data did not allow to be checked
 */
public record CheckResult(
        Digest digest, List<Violations> violations, List<Violations> undecidedCases, List<String> omissions) {
    public boolean isClean() {
        return violations.isEmpty() && undecidedCases.isEmpty();
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "Checked %,d requests, %,d reports and %,d feed books in %d histories against %d journals.",
                sumHistories(HistoryDigest::requestCount),
                sumHistories(HistoryDigest::reportCount),
                sumHistories(HistoryDigest::bookCount),
                digest.histories().size(),
                digest.journals().size()));
        omissions.forEach(omission -> lines.add("Not checked: " + omission));
        for (Violations broken :
                Stream.concat(undecidedCases.stream(), violations.stream()).toList()) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%s %s (%s), count %,d:",
                    broken.undecided() ? "UNDECIDED" : "VIOLATED",
                    broken.promise(),
                    broken.promise().getStatement(),
                    broken.count()));
            broken.examples().forEach(example -> lines.add("  " + example));
        }
        lines.add("Result: " + describeVerdict());
        return String.join(System.lineSeparator(), lines);
    }

    private String describeVerdict() {
        String promises = " of " + Promise.values().length + " promises ";
        if (!violations.isEmpty()) {
            return "FAILED, " + violations.size() + promises + "violated";
        }
        return isClean() ? "clean" : "INCONCLUSIVE, " + undecidedCases.size() + promises + "undecided";
    }

    private long sumHistories(ToLongFunction<HistoryDigest> count) {
        return digest.histories().stream().mapToLong(count).sum();
    }
}
