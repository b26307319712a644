package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.StreamDigest;
import com.wakefield.wex.checker.digest.StreamDigest.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The first difference between two digests of a stream. It lies in the reports after {@code startSequence} up to
 * {@code lastSequence}; if there is none, those are the reports that could be compared.
 */
record StreamComparison(Outcome outcome, long startSequence, long lastSequence) {
    enum Outcome {
        EQUAL,
        DIFFERENT_REPORTS,
        DIFFERENT_REQUESTS,
        REORDERED_REQUESTS
    }

    /** Compares between the checkpoints that both digests have. Different reports take precedence over the rest. */
    static StreamComparison compareStreams(StreamDigest received, StreamDigest expected) {
        Map<Long, Checkpoint> expectedCheckpoints = expected.checkpoints().stream()
                .collect(Collectors.toMap(Checkpoint::reportSequence, Function.identity()));
        List<Checkpoint> shared = received.checkpoints().stream()
                .filter(checkpoint -> expectedCheckpoints.containsKey(checkpoint.reportSequence()))
                .toList();
        if (shared.isEmpty()) {
            return new StreamComparison(Outcome.EQUAL, 0, 0);
        }
        List<Checkpoint> counterparts = shared.stream()
                .map(Checkpoint::reportSequence)
                .map(expectedCheckpoints::get)
                .toList();
        StreamComparison result = new StreamComparison(
                Outcome.EQUAL,
                shared.get(0).reportSequence(),
                shared.get(shared.size() - 1).reportSequence());
        for (int index = 1; index < shared.size() && result.outcome != Outcome.DIFFERENT_REPORTS; index++) {
            Outcome outcome = compareSums(
                    shared.get(index).subtract(shared.get(index - 1)),
                    counterparts.get(index).subtract(counterparts.get(index - 1)),
                    !received.omitsAttributes() && !expected.omitsAttributes());
            if (outcome == Outcome.DIFFERENT_REPORTS || (outcome != Outcome.EQUAL && result.outcome == Outcome.EQUAL)) {
                result = new StreamComparison(
                        outcome,
                        shared.get(index - 1).reportSequence(),
                        shared.get(index).reportSequence());
            }
        }
        return result;
    }

    String describeRange(StreamDigest stream) {
        return "reports " + (startSequence + 1) + " to " + lastSequence + " of " + stream.id();
    }

    private static Outcome compareSums(Checkpoint received, Checkpoint expected, boolean comparesAttributes) {
        if (received.reportHash() != expected.reportHash()
                || (comparesAttributes && received.attributeHash() != expected.attributeHash())) {
            return Outcome.DIFFERENT_REPORTS;
        }
        if (received.unknownRequestCount() + expected.unknownRequestCount() > 0) {
            return Outcome.EQUAL;
        }
        if (received.requestHash() != expected.requestHash()) {
            return Outcome.DIFFERENT_REQUESTS;
        }
        return expected.reorderedRequestCount() + received.reorderedRequestCount() > 0
                ? Outcome.REORDERED_REQUESTS
                : Outcome.EQUAL;
    }
}
