package com.wakefield.wex.fix.session;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.SimulatedProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What precedes and directly follows the reply to a Logon. */
class LogonRecoveryTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "5006=1000"})
    void shouldAnswerAResendRequestDirectlyBehindTheLogon(String logonFields) {
        member.enterOrder("11=A");
        member.reconnect();

        member.sendLogon(logonFields);
        member.send("35=2|7=2|16=0");

        member.expectMessage("35=A|34=3");
        member.expectMessage("34=2|11=A|43=Y");
        member.expectMessage("35=4|34=3|36=4");
    }

    @Test
    void shouldNotResendAheadOfALogonReplyThatWaitsForTheNativeLogin() {
        member.enterOrder("11=A");
        exchange.getProcesses(exchange.getConfig().getNodes(NodeKind.GATEWAY)).forEach(SimulatedProcess::crash);
        member.reconnect();

        member.sendLogon("");
        exchange.runForMs(100);
        member.send("35=2|7=2|16=2");

        member.expectMessage("35=A|34=3");
        member.expectMessage("34=2|11=A|43=Y");
    }

    @Test
    void shouldNameAWrongSendingTimeInALogout() {
        member.reconnect();

        member.sendLogon("141=Y|34=1|52=20000101-00:00:00");

        member.expectLogout("tag 52 must be within 120 s");
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A|34=3");
    }

    @Test
    void shouldNotDisplaceAConnectionForAStaleLogon() {
        TestInitiator stale = exchange.connect("fix-1");

        stale.sendLogon("52=20000101-00:00:00");

        stale.expectDisconnectWithoutMessage();
        exchange.runForMs(5_000);
        member.enterOrder("11=A");
    }

    @Test
    void shouldAcceptSequenceNumbersBeyond32Bits() {
        member.send("35=4|36=5000000000");
        member.nextSeqNum = 5_000_000_000L;
        member.enterOrder("11=A");

        member.reconnect();
        member.sendLogon("");

        member.expectMessage("35=A");
        member.enterOrder("11=B");
    }
}
