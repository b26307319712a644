package com.wakefield.wex.protocol.control;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.protocol.codec.StartDayInputDecoder;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * The exchange's time zone from the start of a trading day until its second change of daylight saving time. The journal
 * has these numbers and not the zone's name, so that hosts with different time zone databases compute the same times.
 *
 * @param transitionNs when {@code nextOffsetSeconds} takes effect, in nanoseconds since 1970, or 0 for never
 */
public record UtcOffsets(int offsetSeconds, long transitionNs, int nextOffsetSeconds) {
    public static final UtcOffsets UTC = new UtcOffsets(0, 0, 0);

    public static UtcOffsets forZone(ZoneId zone, long startNs) {
        Instant start = Instant.ofEpochSecond(0, startNs);
        ZoneRules rules = zone.getRules();
        int offsetSeconds = rules.getOffset(start).getTotalSeconds();
        ZoneOffsetTransition transition = rules.nextTransition(start);
        return transition == null
                ? new UtcOffsets(offsetSeconds, 0, 0)
                : new UtcOffsets(
                        offsetSeconds,
                        SECONDS.toNanos(transition.toEpochSecond()),
                        transition.getOffsetAfter().getTotalSeconds());
    }

    public static UtcOffsets decode(StartDayInputDecoder input) {
        return new UtcOffsets(input.utcOffsetSeconds(), input.transitionNs(), input.nextUtcOffsetSeconds());
    }

    public void encode(StartDayInputEncoder input) {
        input.utcOffsetSeconds(offsetSeconds).transitionNs(transitionNs).nextUtcOffsetSeconds(nextOffsetSeconds);
    }

    /** Returns what a local clock shows at {@code timestampNs}, as nanoseconds since midnight. */
    public long toTimeOfDayNs(long timestampNs) {
        int seconds = transitionNs != 0 && timestampNs >= transitionNs ? nextOffsetSeconds : offsetSeconds;
        return Math.floorMod(timestampNs + SECONDS.toNanos(seconds), DAYS.toNanos(1));
    }
}
