package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sessions native-1 and fix-1 belong to one member, and fix-2 to another. */
class MemberWideCancelTest {
    private static final long ACME = Symbols.encode("ACME");

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestInitiator fixSession = exchange.logOn("fix-1");
    private final TestInitiator otherMember = exchange.logOn("fix-2");
    private final List<String> nativeReports = new ArrayList<>();
    private final TradingSession nativeSession = exchange.logInNatively(
            exchange.getAccount("native-1").credentials(),
            report -> nativeReports.add(report.reportType() + " " + report.reason()));

    @BeforeEach
    void enterOrders() {
        exchange.waitUntil(nativeSession::isCaughtUp);
        nativeSession.enter(1, ACME, Side.BUY, 100, Prices.parse("9"), TimeInForce.DAY);
        fixSession.enterOrder("11=acme");
        fixSession.enterOrder("11=zeta|55=ZETA");
        otherMember.enterOrder("11=other");
    }

    @Test
    void shouldCancelFixOrdersInOneSymbolFromANativeSession() {
        nativeSession.massCancelAllSessions(ACME);

        fixSession.expectMessage("150=4|11=acme|5002=28|58=member cancel");
        fixSession.expectSilence();
        otherMember.expectSilence();
        assertThat(nativeReports).containsExactly("ACCEPTED NONE", "CANCELED MASS_CANCEL", "MASS_CANCELED NONE");
        fixSession.enterOrder("11=later");
    }

    @Test
    void shouldCancelNativeOrdersFromAFixSessionOnlyIfItAsks() {
        fixSession.send("35=q|11=side|530=7|54=1|5012=Y");
        fixSession.expectMessage("35=r|531=0|5002=106");
        fixSession.send("35=q|11=own|530=1|55=ACME|5012=N");
        fixSession.expectMessage("150=4|11=acme");
        fixSession.expectMessage("35=r|533=1");
        assertThat(nativeReports).containsExactly("ACCEPTED NONE");

        fixSession.send("35=q|11=all|530=7|5012=Y");

        fixSession.expectMessage("150=4|11=zeta");
        fixSession.expectMessage("35=r|531=7");
        otherMember.expectSilence();
        assertThat(nativeReports)
                .containsExactly("ACCEPTED NONE", "CANCELED MEMBER_CANCEL", "MASS_CANCELED MEMBER_CANCEL");
    }

    @Test
    void shouldNotCancelALaterOrderOfAnotherSessionWhenTheShardResends() {
        List<SimulatedProcess> otherPartition =
                exchange.getProcesses(exchange.getConfig().getReplicas(1));
        otherPartition.forEach(SimulatedProcess::pause);
        fixSession.send("35=q|11=all|530=7|5012=Y");
        fixSession.expectMessage("150=4|11=acme");
        exchange.runForMs(10);
        nativeSession.enter(2, ACME, Side.BUY, 100, Prices.parse("9"), TimeInForce.DAY);
        exchange.runForMs(10);

        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.runForMs(1_000);
        otherPartition.forEach(SimulatedProcess::resume);
        exchange.waitUntil(() -> exchange.getFixState("fix-1").getPendingRequestCount() == 0);

        assertThat(nativeReports).endsWith("ACCEPTED NONE").containsOnlyOnce("CANCELED MEMBER_CANCEL");
    }
}
