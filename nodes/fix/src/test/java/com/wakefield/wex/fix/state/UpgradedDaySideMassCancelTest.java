package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixStartDayInputEncoder;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a journal that an earlier release has begun, the shard cancels each covered order. */
class UpgradedDaySideMassCancelTest extends SideMassCancelTestBase {
    @Override
    void restartShard() {
        FixStartDayInputEncoder input = new FixStartDayInputEncoder();
        Frame.allocate(input);
        input.tradingDay(exchange.getConfig().tradingDay())
                .maxClOrdIdCount(FixGatewayNode.MAX_CL_ORD_ID_COUNT)
                .formatVersion(FixFormat.V5.getVersion())
                .partitionCount(exchange.getConfig().getPartitionCount())
                .shardCount(1);
        exchange.recoverReplicaSet(exchange.getConfig().getFixGateways(0), 0, input.buffer());
        exchange.waitUntilReady();
    }

    /** Two of them have a digest marker. */
    @Override
    int getOverlappingRequestCount() {
        return 5;
    }

    @Test
    void shouldLimitTheUnansweredCancelsWithoutWaitingForAnotherPartition() {
        int orderCount = 5_000;
        for (int index = 0; index < 2 * orderCount; index++) {
            member.enterOrder("11=" + index + (index % 2 == 0 ? "" : "|55=ZETA"));
        }
        List<SimulatedProcess> replicas =
                exchange.getProcesses(exchange.getConfig().getReplicas(1));
        replicas.forEach(SimulatedProcess::pause);

        member.send("35=q|11=A|530=7|54=1");

        IntStream.rangeClosed(0, orderCount).forEach(index -> member.expectMessage("150=4|55=ACME|54=1"));
        AtomicInteger cancelCount = new AtomicInteger();
        exchange.getFixState("fix-1")
                .forEachPendingRequest(
                        (request, loginNumber) -> cancelCount.addAndGet(request.action() == Action.CANCEL ? 1 : 0));
        assertThat(cancelCount).as("unanswered cancels").hasValueBetween(1, 1_024);
        // This order would overtake cancels that are not sent yet.
        member.sendOrder("11=B|55=ZETA|54=2");
        member.expectMessage("150=8|11=B|5002=100");
        member.enterOrder("11=C");

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.runForMs(1_000);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        replicas.forEach(SimulatedProcess::resume);
        IntStream.rangeClosed(0, orderCount).forEach(index -> member.expectMessage("150=4|55=ZETA|54=1"));
        member.expectMessage("35=r|11=A|533=" + (2 * orderCount + 2));
        // Input that follows a backlog counts as old for up to 250 ms.
        exchange.runForMs(300);
        member.enterOrder("11=D|55=ZETA");
    }

    @Test
    void shouldTakeASellFromBeforeALostJournalForAPossibleShortSale() {
        restartShard();
        member.logOnWithReset();
        IntStream.range(0, 4).forEach(index -> member.expectMessage("150=0"));
        member.enterOrder("11=later offer|54=2|44=11");

        member.send("35=q|11=A|530=7|54=5");

        member.expectMessage("150=4|54=5");
        member.expectMessage("150=4|54=2");
        member.expectMessage("35=r|533=2");
    }
}
