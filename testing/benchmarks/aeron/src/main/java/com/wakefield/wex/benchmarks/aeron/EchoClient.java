package com.wakefield.wex.benchmarks.aeron;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.BufferClaim;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;

/** One session that sends at a constant rate, and times each reply from its message's intended send time. */
final class EchoClient implements AutoCloseable {
    private static final int MESSAGE_LENGTH = 64;
    private static final int MAX_SENDS_PER_POLL = 8;
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long CLUSTER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private final BufferClaim claim = new BufferClaim();
    private final Histogram latenciesNs = new Histogram(TimeUnit.HOURS.toNanos(1), 3);
    private final MediaDriver driver;
    private final AeronCluster session;
    private long startNs;
    private long lastReplyNs;
    private long maxReplyGapNs;

    EchoClient(LocalCluster cluster) {
        driver = MediaDriver.launch(new MediaDriver.Context().aeronDirectoryName(cluster.getDriverDirectory("client")));
        session = AeronCluster.connect(new AeronCluster.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .ingressEndpoints(cluster.getIngressEndpoints())
                .egressChannel("aeron:udp?endpoint=" + cluster.getEgressEndpoint())
                .messageTimeoutNs(CLUSTER_TIMEOUT_NS)
                .newLeaderTimeoutNs(CLUSTER_TIMEOUT_NS)
                .egressListener(
                        (sessionId, timestamp, buffer, offset, length, header) -> onReply(buffer.getLong(offset))));
    }

    int getLeaderMemberId() {
        return session.leaderMemberId();
    }

    /** Sends {@code rate} messages a second for {@code seconds}, and runs {@code fault} after the first second's. */
    Result sendMessages(long rate, int seconds, Runnable fault) {
        long messageCount = rate * seconds;
        double intervalNs = 1e9 / rate;
        latenciesNs.reset();
        maxReplyGapNs = 0;
        startNs = System.nanoTime();
        lastReplyNs = startNs;
        long endNs = startNs + TimeUnit.SECONDS.toNanos(seconds);
        long sentCount = 0;
        for (long nowNs = startNs;
                latenciesNs.getTotalCount() < messageCount && nowNs - endNs < DRAIN_TIMEOUT_NS;
                nowNs = System.nanoTime()) {
            for (int index = 0; index < MAX_SENDS_PER_POLL && sentCount < messageCount; index++) {
                long intendedNs = startNs + (long) (sentCount * intervalNs);
                if (intendedNs - nowNs > 0 || !trySend(intendedNs)) {
                    break;
                }
                if (++sentCount == rate) {
                    fault.run();
                }
            }
            session.pollEgress();
        }
        return new Result(
                latenciesNs.copy(),
                messageCount - latenciesNs.getTotalCount(),
                Math.max(maxReplyGapNs, endNs - lastReplyNs));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(session, driver);
    }

    private boolean trySend(long intendedNs) {
        if (session.tryClaim(MESSAGE_LENGTH, claim) < 0) {
            return false;
        }
        claim.buffer().putLong(claim.offset() + AeronCluster.SESSION_HEADER_LENGTH, intendedNs);
        claim.commit();
        return true;
    }

    private void onReply(long intendedNs) {
        if (intendedNs - startNs < 0) {
            return; // A late reply of the previous rate.
        }
        long nowNs = System.nanoTime();
        latenciesNs.recordValue(nowNs - intendedNs);
        maxReplyGapNs = Math.max(maxReplyGapNs, nowNs - lastReplyNs);
        lastReplyNs = nowNs;
    }

    /** The outcome of one rate. {@code unansweredCount} includes messages that back pressure left unsent. */
    record Result(Histogram latenciesNs, long unansweredCount, long maxReplyGapNs) {
        /** Returns a percentile of all messages, where an unanswered one is infinitely slow. */
        double getPercentileUs(double percentile) {
            double answeredPercentile = percentile * (1 + (double) unansweredCount / latenciesNs.getTotalCount());
            return answeredPercentile > 100
                    ? Double.POSITIVE_INFINITY
                    : latenciesNs.getValueAtPercentile(answeredPercentile) / 1e3;
        }
    }
}
