package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a loss of the journals, a session exceeds its memory share before its order Z has been replayed. */
class RestrictedSessionReplayTest {
    /** Enough to move an earlier ClOrdID from memory to the output log. */
    private static final int REPLACE_COUNT = 5_000;

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(TestExchange.LOG_SIZES, Map.of("fix_state_bytes", "1048576"));

    private final TestInitiator member = exchange.logOn("fix-1");
    private final List<SimulatedProcess> replicas =
            exchange.getProcesses(exchange.getConfig().getReplicas(1));

    @BeforeEach
    void exceedMemoryShareAndReplace() {
        member.enterOrder("11=Z|55=ZETA");
        replicas.forEach(SimulatedProcess::pause);
        exchange.restartFixShardWithEmptyDisks();
        member.logOnWithReset();
        do {
            member.sendOrder("11=" + member.nextSeqNum + " uses up the memory");
            member.expectMessage("150=8");
        } while (!exchange.getFixState("fix-1").hasExceededMemoryShare());
        member.sendOrder("35=G|11=replace|41=Z|55=ZETA");
        member.expectMessage("35=9");
    }

    @Test
    void shouldCancelBehindAnEarlyReplaceOfASessionOverItsMemoryShare() {
        member.send("35=F|11=cancel|41=replace");

        resumePartitionAndExpectCancel();
    }

    @Test
    void shouldAnswerUnverifiableRatherThanUnknownOrLimitBeforeTheReplay() {
        member.sendOrder("35=G|11=second|41=Z|55=ZETA");
        member.expectMessage("35=9|5002=107");
        member.sendOrder("11=Z|55=ZETA|97=Y");
        member.expectMessage("150=8|5002=107");

        replicas.forEach(SimulatedProcess::resume);
        member.expectMessage("150=0");
        exchange.runForMs(100);

        member.sendOrder("11=new");
        member.expectMessage("150=8|5002=104");
    }

    @Test
    void shouldFollowReplacesThroughTheOutputLog() {
        sendUnrelatedReplaces();
        member.sendOrder("35=G|11=rejected|41=replace|55=ZETA|47=A");
        member.expectMessage("35=3");
        sendUnrelatedReplaces();

        member.send("35=F|11=cancel|41=rejected");

        resumePartitionAndExpectCancel();
    }

    @Test
    void shouldKeepTheTargetOfAHeldCancelThroughARestartAfterItsClOrdIdHasLeftMemory() {
        member.send("35=F|11=cancel|41=replace");
        sendUnrelatedReplaces();

        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.runForMs(1_000);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");

        resumePartitionAndExpectCancel();
    }

    @Test
    void shouldFindAnEarlyReplaceInTheOutputLogAfterTheReplay() {
        sendUnrelatedReplaces();
        replicas.forEach(SimulatedProcess::resume);
        member.expectMessage("150=0");

        member.send("35=F|11=mistyped|41=none");
        member.send("35=F|11=cancel|41=replace");

        member.expectMessage("35=9|11=mistyped|5002=102");
        member.expectMessage("150=4|11=cancel");
    }

    @Test
    void shouldStoreEarlyReplacesInConstantMemory() {
        sendUnrelatedReplaces();
        long memoryBytes = exchange.getFixState("fix-1").getMemoryBytes();

        for (int round = 0; round < 4; round++) {
            sendUnrelatedReplaces();
        }

        // An unconfirmed reject takes 8 bytes, and a ClOrdID in memory at least 16 more.
        assertThat(exchange.getFixState("fix-1").getMemoryBytes() - memoryBytes).isLessThan(12 * 4 * REPLACE_COUNT);
    }

    private void sendUnrelatedReplaces() {
        for (int index = 0; index < REPLACE_COUNT; index++) {
            member.sendOrder("35=G|55=ZETA|11=replace-" + member.nextSeqNum + "|41=unknown-" + member.nextSeqNum);
        }
        IntStream.range(0, REPLACE_COUNT).forEach(index -> member.expectMessage("35=9"));
    }

    private void resumePartitionAndExpectCancel() {
        member.expectSilence();
        replicas.forEach(SimulatedProcess::resume);
        member.expectMessage("150=0");
        member.expectMessage("150=4|11=cancel");
    }
}
