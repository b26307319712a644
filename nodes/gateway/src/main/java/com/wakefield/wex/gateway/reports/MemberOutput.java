package com.wakefield.wex.gateway.reports;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.gateway.reports.RequestMeter.LoginMeter;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Refusal;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OrderCreditEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;

/**
 * The output of one member connection, with its flow control. A member that stops reading costs bounded memory: its
 * reports are dropped here and replayed later. Only refusals cannot be replayed, so past a further limit the gateway
 * stops reading that member's requests. It cannot hear heartbeats then, so the idle timeout runs on.
 */
public final class MemberOutput implements ReportSink {
    public static final int IDLE_TIMEOUT_SECONDS = 15;

    private static final int MAX_PENDING_BYTES_FOR_REPORTS = 2 << 20;
    private static final int MAX_PENDING_BYTES_FOR_READING = 8 << 20;
    private static final long POLL_INTERVAL_NS = MILLISECONDS.toNanos(1);

    private final Connection connection;
    private final int session;
    private final LoginMeter meter;
    private final Runnable onCapacityAvailable;
    private final Refusal refusal = new Refusal();
    private final Timer pollTimer;
    private final Timer idleTimer;
    private int fullRouteCount;

    public MemberOutput(
            EventLoop loop, Connection connection, int session, LoginMeter meter, Runnable onCapacityAvailable) {
        this.connection = connection;
        this.session = session;
        this.meter = meter;
        this.onCapacityAvailable = onCapacityAvailable;
        this.pollTimer = loop.createTimer(this::poll);
        this.idleTimer = loop.createTimer(() -> connection.disconnect(
                DisconnectReason.TIMEOUT,
                "too many unread reports or held cancels to read a message within " + IDLE_TIMEOUT_SECONDS + " s"));
    }

    /** Returns whether a report can be sent now. If not, {@code onCapacityAvailable} runs once one can. */
    public boolean hasCapacity() {
        if (connection.getPendingBytes() < MAX_PENDING_BYTES_FOR_REPORTS) {
            return true;
        }
        if (!pollTimer.isScheduled()) {
            pollTimer.schedule(POLL_INTERVAL_NS);
        }
        return false;
    }

    @Override
    public void send(Frame report) {
        meter.onReport(report);
        connection.appendFrames(report.getBuffer(), report.getOffset(), report.getLength());
    }

    /** Answers a request that was not sent to a partition. */
    public void refuse(
            RequestDecoder request, Attributes attributes, int partition, ReportType reportType, Reason reason) {
        sendRefusal(encodeRefusal(request, attributes, partition, reportType, reason));
    }

    /** Returns the frame that {@link #refuse} would send, which is valid until the next refusal. */
    public Frame encodeRefusal(
            RequestDecoder request, Attributes attributes, int partition, ReportType reportType, Reason reason) {
        return refusal.encode(request, attributes, session, partition, reportType, reason);
    }

    public void sendRefusal(Frame report) {
        send(report);
        if (!hasCapacity()) {
            updateReadInterest();
        }
    }

    public void sendCredit(int requestsPerSecond) {
        meter.onCredit();
        connection.append(new OrderCreditEncoder()).requestsPerSecond(requestsPerSecond);
    }

    /** Stops reading the member's requests while any of its routes holds as many as it may. */
    public void onRouteFullChange(boolean full) {
        fullRouteCount += full ? 1 : -1;
        updateReadInterest();
    }

    public void disconnect(String cause) {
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
        boolean readEnabled = fullRouteCount == 0 && connection.getPendingBytes() < MAX_PENDING_BYTES_FOR_READING;
        connection.setReadEnabled(readEnabled);
        if (readEnabled) {
            idleTimer.cancel();
        } else if (!idleTimer.isScheduled()) {
            idleTimer.schedule(SECONDS.toNanos(IDLE_TIMEOUT_SECONDS));
        }
    }
}
