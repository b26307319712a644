package com.wakefield.wex.partition;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginPresenceEncoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartLiveReportsEncoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** A gateway's end of one link to a replica, for a single session. */
final class TestLink implements ConnectionHandler {
    private static final int SESSION = 1;

    private final List<String> reports = new ArrayList<>();
    private final List<Integer> frameTypes = new ArrayList<>();
    private Connection connection;
    private long epoch;
    private String closeMessage;

    boolean isOpen() {
        return connection != null;
    }

    /** Returns the session's consecutive reports from the first, in hexadecimal. */
    List<String> getReports() {
        return reports;
    }

    List<Integer> getFrameTypes() {
        return frameTypes;
    }

    String getCloseMessage() {
        return closeMessage;
    }

    /** Starts, or starts again, at the link's first input. */
    void openLink() {
        connection
                .append(new OpenLinkEncoder())
                .linkId(7)
                .epoch(epoch)
                .nextLinkSequence(1)
                .seenEpoch(0)
                .seenPosition(0);
        connection.append(new StartLiveReportsEncoder()).position(Long.MAX_VALUE);
    }

    void subscribeReports() {
        connection.append(new SubscribeReportsEncoder()).session(SESSION).nextReportSequence(reports.size() + 1);
    }

    void unsubscribeReports() {
        connection.append(new UnsubscribeReportsEncoder()).session(SESSION);
    }

    void setReadEnabled(boolean enabled) {
        connection.setReadEnabled(enabled);
    }

    void sendLogin(int session) {
        connection
                .append(new LoginInputEncoder())
                .session(session)
                .loginNumber(1)
                .loginToken(1);
    }

    /** Sends a connected login with cancel on disconnect, and one order. */
    void sendProtectedOrder(int session, int gracePeriodMs) {
        connection
                .append(new LoginPresenceEncoder())
                .session(session)
                .loginNumber(1)
                .loginToken(session)
                .connected(Booleans.encode(true));
        connection
                .append(new LoginInputEncoder())
                .session(session)
                .loginNumber(1)
                .loginToken(session)
                .cancelOnDisconnectMs(gracePeriodMs);
        appendOrders(session, 1);
    }

    void close() {
        connection.close();
    }

    void sendOrders(int orderCount) {
        sendLogin(SESSION);
        appendOrders(SESSION, orderCount);
    }

    private void appendOrders(int session, int orderCount) {
        OrderInputEncoder order = new OrderInputEncoder();
        UnsafeBuffer frame = Frame.allocate(order);
        order.session(session).loginNumber(1);
        for (int orderId = 1; orderId <= orderCount; orderId++) {
            order.request()
                    .action(Action.ENTER)
                    .requestId(orderId)
                    .orderId(orderId)
                    .symbol(Symbols.encode("ACME"))
                    .side(Side.BUY)
                    .quantity(orderId)
                    .price(Prices.UNITS_PER_DOLLAR);
            connection.appendFrames(frame, 0, frame.capacity());
        }
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        frameTypes.add(frame.getType());
        if (frame.getType() == ReplicaStatusDecoder.TEMPLATE_ID) {
            connection = source;
            epoch = frame.decode(new ReplicaStatusDecoder()).epoch();
        } else if (frame.getType() == ReportDecoder.TEMPLATE_ID
                && frame.decode(new ReportDecoder()).reportSequence() == reports.size() + 1) {
            byte[] bytes = new byte[frame.getLength()];
            frame.getBuffer().getBytes(frame.getOffset(), bytes);
            reports.add(HexFormat.of().formatHex(bytes));
        } else if (frame.getType() == SessionStatusDecoder.TEMPLATE_ID
                && frame.decode(new SessionStatusDecoder()).lastReportSequence() > reports.size()) {
            subscribeReports();
        }
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {
        closeMessage = message;
    }
}
