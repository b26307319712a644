package com.wakefield.wex.checker.digest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** All that a check keeps of some histories and journals. It is small enough to copy between hosts. */
public record Digest(List<HistoryDigest> histories, List<JournalDigest> journals) {
    public static final Digest EMPTY = new Digest(List.of(), List.of());

    /** Returns the union. {@code later} wins for a history or replica in both, so that neither counts twice. */
    public Digest merge(Digest later) {
        return new Digest(
                mergeByKey(histories, later.histories, HistoryDigest::id),
                mergeByKey(journals, later.journals, JournalDigest::name));
    }

    private static <T> List<T> mergeByKey(List<T> earlier, List<T> later, Function<T, Object> keyFunction) {
        Map<Object, T> elements = new LinkedHashMap<>();
        Stream.concat(earlier.stream(), later.stream())
                .forEach(element -> elements.put(keyFunction.apply(element), element));
        return List.copyOf(elements.values());
    }
}
