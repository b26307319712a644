package com.wakefield.wex.client.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.protocol.codec.FeedStatusDecoder;

/** What the pauses of a feed server's machine add to its books' age, as its {@code HealthMeter} has measured them. */
public record MachineDelay(long typicalNs, long upperBoundNs) {
    static final MachineDelay NONE = new MachineDelay(0, 0);

    static MachineDelay decode(FeedStatusDecoder status) {
        return new MachineDelay(
                MICROSECONDS.toNanos(status.machineDelayUs()), MICROSECONDS.toNanos(status.maxMachineDelayUs()));
    }
}
