package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HeartbeatDecoder;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.Connection;
import java.util.Arrays;

/**
 * Measures the round-trip time of a connection, at both ends. A probe is a heartbeat whose {@code replyCount} is the
 * number of replies that are still to follow. Only the connecting end starts probes, so a client that does not know
 * them never receives one, nor a compressed frame.
 */
public final class RoundTripProbe {
    /** The first reply gives the connecting end a sample, and the second the accepting end. */
    private static final int REPLY_COUNT = 2;

    /** The first samples can all include a delay at start-up. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** Their median is not moved by a few pauses. */
    private static final int MAX_SAMPLE_COUNT = 7;

    /** After the first samples, probes add only a few percent to a connection's packets, and none to an idle one's. */
    private static final int MIN_WRITES_PER_PROBE = 64;

    private final Connection connection;
    private final ConnectionOutput output;
    private final HeartbeatEncoder encoder = new HeartbeatEncoder();
    private final HeartbeatDecoder decoder = new HeartbeatDecoder();
    private final long[] samplesNs = new long[MAX_SAMPLE_COUNT];
    private final long[] sortedSamplesNs = new long[MAX_SAMPLE_COUNT];
    private long sampleCount;
    private boolean awaitingReply;
    private long sentNs;
    private long writeCountAtProbe;

    public RoundTripProbe(Connection connection, ConnectionOutput output) {
        this.connection = connection;
        this.output = output;
    }

    public void startIfDue(long nowNs) {
        boolean isDue =
                sampleCount < MIN_SAMPLE_COUNT || output.getWriteCount() - writeCountAtProbe >= MIN_WRITES_PER_PROBE;
        if (isDue && !awaitingReply) {
            sendProbe(REPLY_COUNT, nowNs);
        }
    }

    public void onHeartbeat(Frame heartbeat, long nowNs) {
        int replyCount = heartbeat.decode(decoder).replyCount();
        if (replyCount == HeartbeatDecoder.replyCountNullValue()) {
            return;
        }
        if (awaitingReply) {
            awaitingReply = false;
            addSample(nowNs - sentNs);
        }
        if (replyCount > 0 && replyCount <= REPLY_COUNT) {
            sendProbe(replyCount - 1, nowNs);
        }
    }

    private void addSample(long roundTripNs) {
        samplesNs[(int) (sampleCount++ % MAX_SAMPLE_COUNT)] = roundTripNs;
        int count = (int) Math.min(sampleCount, MAX_SAMPLE_COUNT);
        if (count >= MIN_SAMPLE_COUNT) {
            System.arraycopy(samplesNs, 0, sortedSamplesNs, 0, count);
            Arrays.sort(sortedSamplesNs, 0, count);
            output.setRoundTrips(sortedSamplesNs[0], sortedSamplesNs[(count - 1) / 2]);
        }
    }

    private void sendProbe(int replyCount, long nowNs) {
        connection.append(encoder).replyCount((short) replyCount);
        output.expedite();
        awaitingReply = replyCount > 0;
        sentNs = nowNs;
        writeCountAtProbe = output.getWriteCount();
    }
}
