package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An answer invents no state for an order that the shard no longer holds. */
class ForgottenOrderTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldAnswerARetryWithTheFinalStateAfterManyLaterOrdersHaveClosed() {
        exchange.logOn("fix-2").enterOrder("11=offer|54=2");
        member.enterOrder("11=filled");
        String orderId = member.expectMessage("150=F").get(FIX44Tags.OrderID);
        member.sendOrder("11=rejected|55=NONE");
        member.expectMessage("150=8");
        closeManyOrders();

        member.sendOrder("11=filled|97=Y");
        member.expectMessage("150=I|11=filled|39=2|38=100|14=100|151=0|6=10.000000|37=" + orderId);
        member.sendOrder("11=filled");
        member.expectMessage("150=8|5002=101|39=2|14=100");
        member.sendOrder("11=0");
        member.expectMessage("150=8|5002=101|39=4|14=0");
        member.sendOrder("11=rejected");
        member.expectMessage("150=8|5002=101|39=8");
    }

    @Test
    void shouldAnswerTheRetryOfASecondReplaceWithTheFinalState() {
        member.enterOrder("11=A");
        for (String ids : List.of("11=B|41=A", "11=C|41=B")) {
            member.sendOrder("35=G|" + ids);
            member.expectMessage("150=5");
        }
        exchange.logOn("fix-2").enterOrder("11=offer|54=2");
        member.expectMessage("150=F");
        closeManyOrders();

        member.sendOrder("35=G|11=C|41=B|97=Y");

        member.expectMessage("35=9|5002=101|39=2|37=1000");
    }

    @Test
    void shouldReportTheStateOfAnOrderWhoseCancelCrossesALargeSweep() {
        int orderCount = 4_200;
        IntStream.range(0, orderCount).forEach(index -> member.enterOrder("38=1|11=" + index));
        TradingSession seller =
                exchange.logInNatively(exchange.getAccount("native-2").credentials(), report -> {});
        exchange.runForMs(100);
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        for (NodeConfig gateway : exchange.getConfig().getNodes(NodeKind.GATEWAY)) {
            network.getLink(gateway.host(), exchange.getFixPrimary().host()).setBlocked(true);
        }

        seller.enter(1, Symbols.encode("ACME"), Side.SELL, orderCount, Prices.parse("10"), TimeInForce.IOC);
        exchange.runForMs(10);
        member.send("35=F|11=cancel|41=0");
        exchange.runForMs(10);
        network.heal();

        IntStream.range(0, orderCount).forEach(index -> member.expectMessage("150=F"));
        member.expectMessage("35=9|11=cancel|41=0|5002=103|39=2|37=1000");
    }

    @Test
    void shouldNotReuseTheExecIdOfARejectAfterTheShardHasLostItsJournal() {
        member.sendOrder("11=A|55=NONE");
        String execId = member.expectMessage("150=8").get(FIX44Tags.ExecID);

        exchange.restartFixShardWithEmptyDisks();
        member.logOnWithReset();
        member.sendOrder("11=B|55=NONE");

        assertThat(member.expectMessage("150=8").get(FIX44Tags.ExecID)).isNotEqualTo(execId);
    }

    @Test
    void shouldNotExecuteAResendAfterTheShardHasLostItsJournal() {
        enterOrderAndLoseJournal();

        member.sendOrder("11=A|97=Y|60=" + member.formatNow());

        member.expectMessage("150=I|11=A|39=0");
        member.sendOrder("11=unknown|97=Y|60=" + member.formatNow());
        member.expectMessage("150=8|11=unknown|5002=107");
        member.enterOrder("11=B");
        member.sendOrder("11=B|97=Y");
        member.expectMessage("150=I|39=0");
    }

    @Test
    void shouldNotAnswerBusyForAResendBeforeItKnowsWhetherTheJournalWasLost() {
        member.enterOrder("11=A");
        exchange.restartFixShardWithEmptyDisks();
        exchange.getProcesses(exchange.getConfig().getNodes(NodeKind.GATEWAY)).forEach(SimulatedProcess::crash);
        member.logOnWithReset();

        member.sendOrder("11=A|97=Y");

        member.expectMessage("150=8|5002=107");
    }

    @Test
    void shouldNotExecuteAnUnmarkedRepeatAfterTheShardHasLostItsJournal() {
        enterOrderAndLoseJournal();

        member.sendOrder("11=A");

        member.expectMessage("150=8|11=A|5002=101|39=0");
    }

    private void closeManyOrders() {
        for (int index = 0; index < 4_100; index++) {
            member.enterOrder("59=3|11=" + index);
            member.expectMessage("150=4");
        }
    }

    private void enterOrderAndLoseJournal() {
        member.enterOrder("11=A");
        exchange.restartFixShardWithEmptyDisks();
        member.logOnWithReset();
        member.expectMessage("150=0");
    }
}
