package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connection is not read, because too many of its cancels wait for a partition that is down. */
class UnreadConnectionTest {
    private final TestExchange exchange =
            new TestExchange(new LogSizes(8 << 20, 4 << 20), Map.of("snapshot_interval_bytes", "1000000000"));

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @CsvSource({"1,5000", "0,17000"})
    void shouldTimeOutASilentMemberAndCancelOnDisconnect(int heartBtInt, long maxDelayMs) {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        TestInitiator member = exchange.connect("fix-1");
        member.sendLogon("5006=1000|108=" + heartBtInt);
        member.expectMessage("35=A");
        for (String order : List.of("11=A", "11=B|55=ZETA")) {
            member.enterOrder(order);
            dropCopy.expectMessage(order);
        }
        exchange.getProcesses(exchange.getConfig().getReplicas(1)).forEach(SimulatedProcess::crash);

        for (int count = 1; count <= 252_000; count++) {
            member.sendVerbatim("F", "11=C|41=B");
            if (count % 1_000 == 0) {
                exchange.runForMs(5);
            }
        }
        exchange.runForMs(maxDelayMs);

        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isGreaterThan(250_000);
        assertThat(member.getConnection().isClosed()).isTrue();
        dropCopy.expectMessage("150=4|11=A");
    }
}
