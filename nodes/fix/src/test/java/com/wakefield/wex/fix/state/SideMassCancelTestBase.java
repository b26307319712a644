package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The answers to a mass cancel with a Side, whether the partitions or the shard run it. */
abstract class SideMassCancelTestBase {
    final TestExchange exchange = new TestExchange();
    final TestInitiator member = startAndLogOn();

    /** Starts the shard with a new journal. */
    abstract void restartShard();

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @BeforeEach
    void enterOrders() {
        member.enterOrder("11=ACME bid");
        member.enterOrder("11=ZETA bid|55=ZETA");
        member.enterOrder("11=offer|54=2|44=11");
        member.enterOrder("11=short offer|54=5|44=11");
    }

    @Test
    void shouldCancelOneSideOfOneSymbol() {
        member.send("35=q|11=A|530=1|55=ACME|54=1");

        member.expectMessage("150=4|11=ACME bid|5002=2");
        member.expectMessage("35=r|11=A|531=1|533=1|54=1");
        member.send("35=q|11=B|530=1|55=ACME|54=1");
        member.expectMessage("35=r|11=B|531=1|533=0");
        member.expectSilence();
    }

    @Test
    void shouldCountShortSalesAsSells() {
        member.send("35=q|11=A|530=7|54=2");

        member.expectMessage("150=4|11=offer");
        member.expectMessage("150=4|11=short offer");
        member.expectMessage("35=r|531=7|533=2");
    }

    @Test
    void shouldCancelOnlyShortSales() {
        member.send("35=q|11=A|530=7|54=5");

        member.expectMessage("150=4|11=short offer");
        member.expectMessage("35=r|533=1");
    }

    @Test
    void shouldCoverUnansweredOrdersButNoLaterOnes() {
        member.sendOrder("11=earlier");
        member.send("35=q|11=A|530=1|55=ACME|54=1");
        member.sendOrder("11=later");

        member.expectMessage("150=0|11=earlier");
        member.expectMessage("150=4|11=ACME bid");
        member.expectMessage("150=4|11=earlier");
        member.expectMessage("35=r|533=2");
        member.expectMessage("150=0|11=later");
        member.expectSilence();
    }

    @Test
    void shouldNotLetALaterOrderTradeWithACoveredOne() {
        int orderCount = 2_000;
        IntStream.range(0, orderCount).forEach(index -> member.enterOrder("11=" + index));

        member.send("35=q|11=A|530=1|55=ACME|54=1");
        member.sendOrder("11=B|54=2");

        assertThat(IntStream.range(0, orderCount + 2).mapToObj(index -> member.expectMessage("35=8|14=0")))
                .filteredOn(report -> report.get(FIX44Tags.ExecType).equals("4"))
                .hasSize(orderCount + 1);
        member.expectMessage("35=r|533=" + (orderCount + 1));
    }

    @Test
    void shouldAnswerWhileAnotherPartitionHasBeenDownSinceTheFirstLogon() {
        exchange.getProcesses(exchange.getConfig().getReplicas(1)).forEach(SimulatedProcess::crash);
        TestInitiator other = exchange.logOn("fix-2");

        other.send("35=q|11=A|530=1|55=ACME|54=1");

        other.expectMessage("35=r|531=1|533=0");
    }

    @Test
    void shouldWaitForTheOrdersThatARestartedShardHasYetToReplay() {
        restartShard();
        List<SimulatedProcess> replicas =
                exchange.getProcesses(exchange.getConfig().getReplicas(1));
        replicas.forEach(SimulatedProcess::pause);
        member.logOnWithReset();
        IntStream.range(0, 3).forEach(index -> member.expectMessage("150=0|55=ACME"));

        member.send("35=q|11=A|530=1|55=ZETA|54=1");
        member.expectSilence();
        replicas.forEach(SimulatedProcess::resume);

        member.expectMessage("150=0|55=ZETA");
        member.expectMessage("150=4|55=ZETA");
        member.expectMessage("35=r|533=1");
    }

    @ParameterizedTest
    @CsvSource({"530=1|55=NONE|54=1, 532=1|5002=10", "530=7|54=3, 532=0|5002=106"})
    void shouldRefuseASymbolOrSideThatNoOrderCanHave(String fields, String expected) {
        member.send("35=q|11=A|" + fields);

        member.expectMessage("35=r|531=0|" + expected);
    }

    /** Returns the number of pending requests after sending three mass cancels, one of which is a duplicate. */
    abstract int getOverlappingRequestCount();

    @Test
    void shouldAnswerOverlappingRequestsAfterTheLastCancelThroughFailovers() {
        List<SimulatedProcess> replicas =
                exchange.getProcesses(exchange.getConfig().getReplicas(1));
        replicas.forEach(SimulatedProcess::pause);
        member.send("35=q|11=A|530=7|54=1");
        member.send("35=q|11=A|530=7|54=1");
        member.send("35=q|11=B|530=1|55=ZETA|54=1");
        member.expectMessage("150=4|11=ACME bid");
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isEqualTo(getOverlappingRequestCount());
        // These cause a snapshot.
        for (int index = 0; index < 400; index++) {
            member.enterOrder("11=" + index);
        }

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.runForMs(1_000);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.expectSilence();
        replicas.forEach(SimulatedProcess::resume);

        member.expectMessage("150=4|11=ZETA bid");
        member.expectMessage("35=r|11=A|533=2");
        member.expectMessage("35=r|11=A|5002=101");
        member.expectMessage("35=r|11=B|531=1|533=0");
        member.expectSilence();
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isZero();
    }

    private TestInitiator startAndLogOn() {
        restartShard();
        return exchange.logOn("fix-1");
    }
}
