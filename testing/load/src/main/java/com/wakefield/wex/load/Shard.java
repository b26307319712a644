package com.wakefield.wex.load;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Part {@code number}, from 1, of a run whose sessions are split over {@code count} processes. */
public record Shard(int number, int count) {
    /** Renumbers this shard among the {@code rangeCount} that follow the first {@code skippedCount}, if it is one. */
    Optional<Shard> findInRange(int skippedCount, int rangeCount) {
        int rangeNumber = number - skippedCount;
        return rangeNumber >= 1 && rangeNumber <= rangeCount
                ? Optional.of(new Shard(rangeNumber, rangeCount))
                : Optional.empty();
    }

    /** Parses {@code I/N}. */
    static final class Converter implements ITypeConverter<Shard> {
        @Override
        public Shard convert(String text) {
            Matcher matcher = Pattern.compile("([1-9]\\d{0,3})/(\\d{1,4})").matcher(text);
            if (!matcher.matches() || Integer.parseInt(matcher.group(1)) > Integer.parseInt(matcher.group(2))) {
                throw new TypeConversionException("'" + text + "' must be I/N with I from 1 to N, such as 2/4");
            }
            return new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
        }
    }
}
