package com.wakefield.wex.partition.reports;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.matching.inquiry.OpenOrderReader;
import com.wakefield.wex.protocol.codec.OpenOrdersPageEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryDecoder;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.transport.Connection;

/** Answers a member's OpenOrdersQuery, which a gateway has passed on. */
public final class OpenOrderPages {
    private static final int PAGE_SIZE = 512;

    private OpenOrderPages() {}

    public static void sendPage(MatchingEngine engine, OpenOrdersQueryDecoder query, Connection gateway) {
        OpenOrderRecords orders = new OpenOrderRecords();
        OpenOrderReader.Cursor next = engine.createOrderReader()
                .listOrders(
                        query.session(),
                        new OpenOrderReader.Cursor(query.cursorIndex(), query.cursorOrderId()),
                        PAGE_SIZE,
                        orders);

        gateway.append(new OpenOrdersPageEncoder(), orders.getBuffer(), 0, orders.getLength())
                .queryId(query.queryId())
                .cursorOrderId(next.firstOrderId())
                .cursorIndex(next.listingIndex())
                .session(query.session())
                .lastReportSequence(engine.getLastReportSequence(query.session()));
    }
}
