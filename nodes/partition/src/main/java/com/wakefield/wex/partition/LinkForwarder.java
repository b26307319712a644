package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.ForwardLinkDecoder;
import com.wakefield.wex.protocol.codec.InputTimeDecoder;
import com.wakefield.wex.protocol.codec.InputTimeEncoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.tcp.OutputBuffer;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Connects a gateway to a replica that it cannot reach itself. Messages pass in both directions, so the target serves
 * the gateway like any other, and may forward in turn.
 */
final class LinkForwarder implements ConnectionHandler {
    /** Past this much unsent output on one side, the other side is not read. */
    private static final int MAX_PENDING_BYTES = 256 * 1024;

    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Connection gateway;
    private final Connection target;
    private final OutputBuffer earlyFrames = new OutputBuffer();
    private final Timer pollTimer;
    private final EventLoop loop;

    private final InputTimeDecoder timeDecoder = new InputTimeDecoder();
    private final InputTimeEncoder timeEncoder = new InputTimeEncoder();
    private final UnsafeBuffer timeFrame = Frame.allocate(timeEncoder);
    private long earlierQueuedNs;
    private long batchArrivalNs = Long.MAX_VALUE;
    private long timedArrivalNs = Long.MIN_VALUE;

    LinkForwarder(
            EventLoop loop, ClusterConfig config, NodeConfig node, Connection gateway, ForwardLinkDecoder request) {
        List<NodeConfig> replicas = config.getReplicas(node.partition());
        if (request.replicaIndex() >= replicas.size()) {
            throw new ProtocolException(
                    "replicaIndex is " + request.replicaIndex() + ", expected less than " + replicas.size());
        }
        this.loop = loop;
        this.gateway = gateway;

        this.pollTimer = loop.createTimer(this::updateReadInterest);
        this.target = loop.connect(
                replicas.get(request.replicaIndex()).getEndpoint(Service.LINK),
                ConnectionOptions.INTERNAL,
                config.getNodeCredentials(node),
                this);
    }

    void forwardToTarget(Frame frame) {
        if (frame.getType() == InputTimeDecoder.TEMPLATE_ID) {
            InputTimeDecoder time = frame.decode(timeDecoder);
            timeEncoder.sentNs(time.sentNs());
            earlierQueuedNs = time.queuedNs();
            batchArrivalNs = gateway.getArrivalNs();
            appendInputTime();
        } else {
            // The inputs of one InputTime can arrive in several reads, and the later ones have waited longer.
            if (frame.getType() == OrderInputDecoder.TEMPLATE_ID && timedArrivalNs != gateway.getArrivalNs()) {
                appendInputTime();
            }
            appendToTarget(frame.getBuffer(), frame.getOffset(), frame.getLength());
        }

        updateReadInterest();
    }

    void close() {
        target.close();
        earlyFrames.release();
    }

    @Override
    public void onOpen(Connection connection) {
        target.sendFrames(earlyFrames);
        updateReadInterest();
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        gateway.appendFrames(frame.getBuffer(), frame.getOffset(), frame.getLength());
        updateReadInterest();
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        gateway.disconnect(DisconnectReason.CLOSED, "cannot forward: " + message);
    }

    /** Adds the wait since the batch began to arrive. The times and deadlines are already on the primary's clock. */
    private void appendInputTime() {
        timedArrivalNs = gateway.getArrivalNs();
        timeEncoder.queuedNs(
                earlierQueuedNs + loop.getRunningClock().measureSinceNs(Math.min(batchArrivalNs, timedArrivalNs)));
        appendToTarget(timeFrame, 0, timeFrame.capacity());
    }

    private void appendToTarget(DirectBuffer frame, int offset, int length) {
        if (target.isOpen()) {
            target.appendFrames(frame, offset, length);
        } else {
            int earlyOffset = earlyFrames.claim(length);
            earlyFrames.getBuffer().putBytes(earlyOffset, frame, offset, length);
        }
    }

    private void updateReadInterest() {
        boolean targetHasCapacity = target.getPendingBytes() + earlyFrames.getPendingBytes() < MAX_PENDING_BYTES;
        boolean gatewayHasCapacity = gateway.getPendingBytes() < MAX_PENDING_BYTES;
        gateway.setReadEnabled(targetHasCapacity);
        target.setReadEnabled(gatewayHasCapacity);
        if (!(targetHasCapacity && gatewayHasCapacity) && !target.isClosed()) {
            pollTimer.schedule(POLL_INTERVAL_NS);
        }
    }
}
