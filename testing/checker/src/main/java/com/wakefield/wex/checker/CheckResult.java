package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.checker.digest.HistoryDigest;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The verdict of a check. Its string form is the report for the user.
 *
 * @param omissions what the given data did not allow to be checked
 * @param unreadParts the kinds of data, such as "feeds", of which some were never read
 */
public record CheckResult(
        Digest digest, List<Violations> violations, List<String> omissions, List<String> unreadParts) {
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
        lines.add("Safety: " + describeVerdict(promise -> !promise.isTiming()));
        lines.add("Timing: " + describeVerdict(Promise::isTiming));
        lines.add("Result: " + describeVerdict(promise -> true));
        return String.join(System.lineSeparator(), lines);
    }

    private String describeVerdict(Predicate<Promise> filter) {
        long violatedCount =
                violations.stream().map(Violations::promise).filter(filter).count();
        long promiseCount = Stream.of(Promise.values()).filter(filter).count();
        if (violatedCount > 0) {
            return "FAILED, " + violatedCount + " of " + promiseCount + " promises violated";
        }
        List<String> reservations = new ArrayList<>();
        if (filter.test(Promise.DURABILITY) && digest.journals().isEmpty()) {
            reservations.add("durability is unchecked");
        }
        unreadParts.forEach(part -> reservations.add("some " + part + " are unchecked"));
        return reservations.isEmpty() ? "clean" : "clean, but " + String.join(" and ", reservations);
    }

    private long sumHistories(ToLongFunction<HistoryDigest> count) {
        return digest.histories().stream().mapToLong(count).sum();
    }
}
