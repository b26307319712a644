package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * The verdict of a check. Its string form is the report for the user.
 *
 * @param omissions what the given data did not allow to be checked
 */
public record CheckResult(Digest digest, List<Violations> violations, List<String> omissions) {
    public boolean isClean() {
        return violations.isEmpty();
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
        for (Violations broken : violations) {
            lines.add(String.format(
                    Locale.ROOT,
                    "VIOLATED %s (%s), count %,d:",
                    broken.promise(),
                    broken.promise().getStatement(),
                    broken.count()));
            broken.examples().forEach(example -> lines.add("  " + example));
        }
        lines.add(
                isClean()
                        ? "Result: clean"
                        : "Result: FAILED, " + violations.size() + " of " + Promise.values().length
                                + " promises violated");
        return String.join(System.lineSeparator(), lines);
    }

    private long sumHistories(ToLongFunction<HistoryDigest> count) {
        return digest.histories().stream().mapToLong(count).sum();
    }
}
