package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HeartbeatDecoder;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.RoundTripEstimator;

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

    /** After the first samples, probes add only a few percent to a connection's packets, and none to an idle one's. */
    private static final int MIN_WRITES_PER_PROBE = 64;

    private final Connection connection;
    private final ConnectionOutput output;
    private final HeartbeatEncoder encoder = new HeartbeatEncoder();
    private final HeartbeatDecoder decoder = new HeartbeatDecoder();
    private final RoundTripEstimator estimator = new RoundTripEstimator();
    private boolean awaitingReply;
    private long sentNs;
    private long writeCountAtProbe;
    private long lowestRoundTripNs = Long.MAX_VALUE;

    public RoundTripProbe(Connection connection, ConnectionOutput output) {
        this.connection = connection;
        this.output = output;
    }

    public void startIfDue(long nowNs) {
        boolean isDue = estimator.getSampleCount() < MIN_SAMPLE_COUNT
                || output.getWriteCount() - writeCountAtProbe >= MIN_WRITES_PER_PROBE;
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
            estimator.addSample(nowNs - sentNs, nowNs);
            lowestRoundTripNs = Math.min(lowestRoundTripNs, nowNs - sentNs);
            if (estimator.getSampleCount() >= MIN_SAMPLE_COUNT) {
                output.setRoundTrips(lowestRoundTripNs, estimator.getBaseRoundTripNs());
            }
        }
        if (replyCount > 0 && replyCount <= REPLY_COUNT) {
            sendProbe(replyCount - 1, nowNs);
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
