package com.wakefield.wex.partition.admin;

import com.wakefield.wex.partition.PartitionState;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.OpenOrdersPageEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ScanOpenOrdersDecoder;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import java.util.BitSet;

/**
 * Sends an operator's command the open orders, on a connection to the link port. The admin channel's JSON and
 * encryption would take several times as long, and their garbage would pause the replica.
 */
public final class OpenOrderScanner implements ConnectionHandler {
    /** 128 KiB of the matcher's memory, and at most 98 KiB of output. */
    private static final int RECORDS_PER_PAGE = 2_048;

    private final Replica<PartitionState> replica;
    private final OpenOrderRecords orders = new OpenOrderRecords();

    public OpenOrderScanner(Replica<PartitionState> replica) {
        this.replica = replica;
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() != ScanOpenOrdersDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        }
        ScanOpenOrdersDecoder request = frame.decode(new ScanOpenOrdersDecoder());
        if (request.startIndex() < 0) {
            throw new ProtocolException("startIndex " + request.startIndex() + " is negative");
        }
        if (replica.getServingRole() != ReplicaRole.PRIMARY) {
            connection.disconnect(DisconnectReason.CLOSED, "not the primary");
            return;
        }
        byte[] bitmap = new byte[frame.getPayloadLength(request)];
        frame.getBuffer().getBytes(frame.getPayloadOffset(request), bitmap);
        BitSet sessions = BitSet.valueOf(bitmap);
        orders.clear();
        int nextIndex = replica.getDrainedStateMachine()
                .getEngine()
                .createOrderReader()
                .scanOrders(
                        request.startIndex(),
                        RECORDS_PER_PAGE,
                        session -> sessions.isEmpty() || sessions.get(session),
                        request.symbol(),
                        orders);
        connection
                .append(new OpenOrdersPageEncoder(), orders.getBuffer(), 0, orders.getLength())
                .queryId(0)
                .cursorOrderId(0)
                .cursorIndex(nextIndex)
                .session(0)
                .lastReportSequence(0);
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {}
}
