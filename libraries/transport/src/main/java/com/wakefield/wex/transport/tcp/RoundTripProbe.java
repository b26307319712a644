package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.HeartbeatDecoder;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.RoundTripEstimator;

/**
 * Measures the lowest round-trip time of a connection, at both ends. A probe is a heartbeat whose {@code replyCount} is
 * the number of replies that are still to follow. Only the connecting end starts probes, so a client that does not know
 * them never receives one.
 */
public final class RoundTripProbe {
    /** The first reply gives the connecting end a sample, and the second the accepting end. */
    private static final int REPLY_COUNT = 2;

    /** The first samples can all include a delay at start-up. */
    private static final int MIN_SAMPLE_COUNT = 3;

    private final Connection connection;
    private final ConnectionOutput output;
    private final HeartbeatEncoder encoder = new HeartbeatEncoder();
    private final HeartbeatDecoder decoder = new HeartbeatDecoder();
    private final RoundTripEstimator estimator = new RoundTripEstimator();
    private boolean awaitingReply;
    private long sentNs;

    public RoundTripProbe(Connection connection, ConnectionOutput output) {
        this.output = output;
        this.connection = connection;
    }

    public void startUnlessPending(long nowNs) {
        if (!awaitingReply) {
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
            if (estimator.getSampleCount() >= MIN_SAMPLE_COUNT) {
                output.setRoundTripNs(estimator.getBaseRoundTripNs());
            }
        }
        if (replyCount > 0 && replyCount <= REPLY_COUNT) {
            sendProbe(replyCount - 1, nowNs);
        }
    }

    private void sendProbe(int replyCount, long nowNs) {
        connection.append(encoder).replyCount((short) replyCount);
        awaitingReply = replyCount > 0;
        sentNs = nowNs;
    }
}
