package com.wakefield.wex.partition.history;

import com.wakefield.wex.admin.inquiry.OrderEvents;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** When each session first logged in. A gateway that has started before that has all of its refusals of the session. */
public final class FirstLoginTimes {
    private static final long UNKNOWN_TIME = 0;

    private long[] timesNsBySession = {};
    private long defaultTimeNs = OrderEvents.NO_LOGIN;

    public void recordLogin(int session, long timestampNs) {
        int oldLength = timesNsBySession.length;
        if (session >= oldLength) {
            timesNsBySession = Arrays.copyOf(timesNsBySession, Integer.highestOneBit(session) * 2 + 1);
            Arrays.fill(timesNsBySession, oldLength, timesNsBySession.length, defaultTimeNs);
        }
        timesNsBySession[session] = Math.min(timesNsBySession[session], timestampNs);
    }

    /** See {@link OrderEvents#firstLoginNs}. */
    public long getTimeNs(int session) {
        return session < timesNsBySession.length ? timesNsBySession[session] : defaultTimeNs;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(defaultTimeNs);
        output.writeInt(timesNsBySession.length);
        for (long timeNs : timesNsBySession) {
            output.writeLong(timeNs);
        }
    }

    /** {@code hasTimes} is false for the snapshot of an earlier release. */
    public void readFrom(DataInput input, boolean hasTimes) throws IOException {
        defaultTimeNs = hasTimes ? input.readLong() : UNKNOWN_TIME;
        timesNsBySession = new long[hasTimes ? input.readInt() : 0];
        for (int session = 0; session < timesNsBySession.length; session++) {
            timesNsBySession[session] = input.readLong();
        }
    }
}
