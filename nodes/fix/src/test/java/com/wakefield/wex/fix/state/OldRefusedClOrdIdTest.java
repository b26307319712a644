package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests name ClOrdIDs of rejected replaces that have moved from memory to the output log. */
class OldRefusedClOrdIdTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    /** The even replaces belong to order A, and the odd ones to order B. */
    @BeforeEach
    void sendRejectedReplaces() {
        member.enterOrder("11=A");
        member.enterOrder("11=B|55=ZETA");
        sendRejectedReplaces("replace-", 5_000);
        expectRejects(5_000);
        exchange.runForMs(1_000);
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldFindTheOrderOfEachClOrdIdInConstantMemory() {
        long memoryBytes = exchange.getFixState("fix-1").getMemoryBytes();
        sendRejectedReplaces("later-", 20_000);
        expectRejects(20_000);
        assertThat(exchange.getFixState("fix-1").getMemoryBytes() - memoryBytes).isLessThan(4 * 20_000);

        IntStream.range(0, 5_000).forEach(index -> member.send("35=H|55=ACME|54=1|11=replace-" + index));

        IntStream.range(0, 5_000).forEach(index -> member.expectMessage("150=I|39=0|11=" + getOrder(index)));
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isZero();
    }

    @Test
    void shouldKeepTheOrderOfRequestsBehindALookup() {
        member.send("35=F|11=mistyped|41=none");
        member.sendOrder("35=G|11=rejected|41=replace-3|47=A");
        member.send("35=F|11=cancel|41=rejected");
        member.sendOrder("11=C");

        List.of("35=3", "35=9|11=mistyped|5002=102", "150=8|11=C|5002=100", "150=4|11=cancel|41=B")
                .forEach(member::expectMessage);
        member.enterOrder("11=D");
    }

    @Test
    void shouldAcceptAReplaceAfterItsLookup() {
        member.sendOrder("35=G|11=C|41=replace-2|38=50");
        member.expectMessage("35=9|11=C|41=A|5002=100");

        member.sendOrder("35=G|11=D|41=replace-2|38=50");

        member.expectMessage("150=5|11=D|41=A");
    }

    @Test
    void shouldFindTheNewestOrderOfARepeatedClOrdId() {
        member.sendOrder("35=G|11=replace-2|41=B|47=A");
        sendRejectedReplaces("later-", 5_000);
        expectRejects(5_001);

        member.send("35=F|11=cancel|41=replace-2");

        member.expectMessage("150=4|41=B");
    }

    @Test
    void shouldFinishALookupOnAnotherNodeIfTheReadFails() {
        NodeConfig primary = exchange.getFixPrimary();
        exchange.getDisk(primary).setFailingReads(name -> name.startsWith("output-"));

        member.send("35=F|11=cancel|41=replace-0");
        exchange.runForMs(4_000);

        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
        logOnAndExpectCancel(5_004);
    }

    @Test
    void shouldFinishALookupAfterARestartFromSnapshots() {
        List<NodeConfig> nodes = exchange.getConfig().getFixGateways(0);
        nodes.forEach(node -> exchange.getDisk(node).setFailingReads(name -> name.startsWith("output-")));
        member.send("35=F|11=cancel|41=replace-0");
        sendRejectedReplaces("later-", 2_000);
        expectRejects(2_000);
        exchange.runForMs(500);
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isEqualTo(2_001);

        nodes.forEach(node -> exchange.getDisk(node).setFailingReads(name -> false));
        nodes.forEach(exchange::killAndRestart);
        exchange.runForMs(1_000);

        logOnAndExpectCancel(7_004);
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isZero();
    }

    private void logOnAndExpectCancel(long nextExpectedSeqNum) {
        member.reconnect();
        member.sendLogon("789=" + nextExpectedSeqNum);
        member.expectMessage("35=A");
        member.expectMessage("150=4|11=cancel|41=A");
    }

    private void sendRejectedReplaces(String prefix, int count) {
        IntStream.range(0, count)
                .forEach(index -> member.sendOrder("35=G|47=A|41=" + getOrder(index) + "|11=" + prefix + index));
    }

    private void expectRejects(int count) {
        IntStream.range(0, count).forEach(index -> member.expectMessage("35=3|371=47"));
    }

    private static String getOrder(int replaceIndex) {
        return replaceIndex % 2 == 0 ? "A" : "B";
    }
}
