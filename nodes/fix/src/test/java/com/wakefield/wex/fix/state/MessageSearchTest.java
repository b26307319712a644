package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.inquiry.MessageSearch;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.segment.SegmentFiles;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MessageSearchTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldNotShowAnOrdersQuantityAndPriceAsThoseOfItsRefusedReplace() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A|38=100|44=10.00");
        member.sendOrder("35=G|11=B|41=A|38=200|44=10.001");
        member.expectMessage("35=9|11=B");
        Replica<?> replica = ((FixGatewayNode) exchange.getNode(exchange.getFixPrimary())).getReplica();
        int session = exchange.getAccount("fix-1").session();
        OrderQuery query =
                new OrderQuery(exchange.getConfig().tradingDay(), session, 0, "B", 0, Long.MAX_VALUE, false, 0);

        try (SegmentFiles files = replica.getOutputLog().openFiles()) {
            assertThat(MessageSearch.prepareSearch((FixState) replica.getStateMachine(), query)
                            .apply(files)
                            .events())
                    .extracting(OrderEvent::request, OrderEvent::quantity, OrderEvent::price)
                    .containsExactly(tuple("replace", 0, 0));
        }
    }
}
