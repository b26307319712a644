package com.wakefield.wex.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Refusal;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * The output of one member connection, with its flow control. A member that stops reading costs bounded memory: its
 * reports are dropped here and replayed later. Only refusals cannot be replayed, so past a further limit the gateway
 * stops reading that member's requests.
 */
final class MemberOutput {
    private static final int MAX_PENDING_BYTES_FOR_REPORTS = 2 << 20;
    private static final int MAX_PENDING_BYTES_FOR_READING = 8 << 20;
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Connection connection;
    private final int session;
    private final Runnable onCapacityAvailable;
    private final Refusal refusal = new Refusal();
    private final Timer pollTimer;
    private int fullRouteCount;

    MemberOutput(EventLoop loop, Connection connection, int session, Runnable onCapacityAvailable) {
        this.connection = connection;
        this.session = session;
        this.onCapacityAvailable = onCapacityAvailable;
        this.pollTimer = loop.createTimer(this::poll);
    }

    /** Returns whether a report can be sent now. If not, {@code onCapacityAvailable} runs once one can. */
    boolean hasCapacity() {
        if (connection.getPendingBytes() < MAX_PENDING_BYTES_FOR_REPORTS) {
            return true;
        }
        if (!pollTimer.isScheduled()) {
            pollTimer.schedule(POLL_INTERVAL_NS);
        }
        return false;
    }

    void send(Frame report) {
        connection.appendFrames(report.getBuffer(), report.getOffset(), report.getLength());
    }

    /** Answers a request that was not sent to a partition. */
    void refuse(RequestDecoder request, int partition, ReportType reportType, Reason reason) {
        send(refusal.encode(request, session, partition, reportType, reason));
        if (!hasCapacity()) {
            updateReadInterest();
        }
    }

    /** Stops reading the member's requests while any of its routes holds as many as it may. */
    void onRouteFullChange(boolean full) {
        fullRouteCount += full ? 1 : -1;
        updateReadInterest();
    }

    void disconnect(String cause) {
        connection.disconnect(DisconnectReason.CLOSED, cause);
    }

    private void poll() {
        if (connection.isOpen()) {
            updateReadInterest();
            if (hasCapacity()) {
                onCapacityAvailable.run();
            }
        }
    }

    private void updateReadInterest() {
        connection.setReadEnabled(fullRouteCount == 0 && connection.getPendingBytes() < MAX_PENDING_BYTES_FOR_READING);
    }
}
