package com.wakefield.wex.fix.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A FIX node cannot read the old messages that a member requests. */
class UnreadableMessagesTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @BeforeEach
    void moveMessagesToDisk() {
        IntStream.range(0, 1_000).forEach(index -> member.enterOrder("11=" + index));
        exchange.runForMs(1_000);
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldHandOverToANodeThatCanReadThem(boolean hangs) {
        NodeConfig primary = exchange.getFixPrimary();
        if (hangs) {
            exchange.getDisk(primary).setReadLatencyNs(SECONDS.toNanos(600));
        } else {
            failReads(primary);
        }

        member.send("35=2|7=2|16=2");
        exchange.runForMs(4_000);

        assertThat(exchange.getFixPrimary()).isNotEqualTo(primary);
        logOnAndRequestResend();
        member.expectMessage("34=2|11=0");
    }

    @Test
    void shouldStopHandingOverOnceEveryNodeHasFailed() {
        exchange.getConfig().getFixGateways(0).forEach(this::failReads);

        for (int nodeCount = 0; nodeCount < 3; nodeCount++) {
            logOnAndRequestResend();
            exchange.runForMs(8_000);
        }

        assertThat(member.getConnection().isClosed()).isFalse();
        exchange.getDisk(exchange.getFixPrimary()).setFailingReads(name -> false);
        member.expectMessage("34=2|11=0");
    }

    private void failReads(NodeConfig node) {
        exchange.getDisk(node).setFailingReads(name -> name.startsWith("output-"));
    }

    private void logOnAndRequestResend() {
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.send("35=2|7=2|16=2");
    }
}
