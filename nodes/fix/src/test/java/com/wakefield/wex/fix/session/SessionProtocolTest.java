package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.FixText;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionProtocolTest {
    private final TestExchange exchange = new TestExchange();

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"554=wrong", "49=native-1", "49=unknown", "56=NYSE", "35=0"})
    void shouldDisconnectWithoutALogoutIfTheLogonNamesNoSession(String fields) {
        TestInitiator refused = exchange.connect("fix-1");
        refused.sendLogon(fields);
        refused.expectDisconnectWithoutMessage();

        TestInitiator accepted = exchange.connect("fix-1");
        accepted.sendLogon("");
        accepted.expectMessage("35=A|34=1|108=30");
    }

    @Test
    void shouldDisconnectAtOnceIfTheFirstMessageIsGarbled() {
        TestInitiator refused = exchange.connect("fix-1");
        refused.sendBytes(FixText.frameBody("35=A|34=1|49=fix-1|56=WEX|").replace("9=26", "9=20"));
        refused.expectDisconnectWithoutMessage();
    }

    @ParameterizedTest
    @CsvSource({
        "108=-1, tag 108 must be from 0 to 3600",
        "141=Y|34=2, tag 34 must be 1",
        "34=2, 'MsgSeqNum too low, expecting 3 but received 2'",
        "789=4, tag 789 must be at most 3",
        "464=Y, tag 464 or its value is not supported",
        "383=100, tag 383 must be at least 1024",
        "9999=x, tag 9999 is not defined"
    })
    void shouldRefuseAnInvalidLogonWithTheNextSequenceNumberOfItsSession(String fields, String expectedText) {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        member.reconnect();

        member.sendLogon("34=3|" + fields);

        assertThat(member.expectMessage("35=5|34=3").get(FIX44Tags.Text)).contains(expectedText);
        member.expectDisconnectWithoutMessage();
        member.reconnect();
        member.sendLogon("789=4");
        member.expectMessage("35=A|34=4");
        member.enterOrder("11=B");
    }

    @Test
    void shouldAuthenticateNobodyWithoutTheCredentialLease() {
        TestInitiator member = exchange.logOn("fix-2");
        exchange.getProcess(exchange.getFixPrimary())
                .getLoop()
                .getCredentialLease()
                .setEndNs(Long.MIN_VALUE);

        TestInitiator refused = exchange.connect("fix-1");
        refused.sendLogon("");

        refused.expectDisconnectWithoutMessage();
        member.enterOrder("11=A");
    }

    @Test
    void shouldRefuseAFixPasswordAtAnOrderGateway() {
        exchange.logInNatively(exchange.getAccount("fix-1").credentials(), report -> {});

        assertThatThrownBy(() -> exchange.runForMs(100)).hasStackTraceContaining("session fix-1 ended");
    }

    @Test
    void shouldSendHeartbeatsAndLogOutASilentMember() {
        TestInitiator member = exchange.connect("fix-1");
        member.sendLogon("108=5");
        member.expectMessage("35=A|108=5");
        member.send("35=1|112=ping");
        member.expectMessage("35=0|112=ping");

        member.expectMessage("35=0");
        member.expectMessage("35=1");
        member.expectMessage("35=0");
        member.expectLogout("no reply to a TestRequest");
    }

    @Test
    void shouldReplaceAConnectionOnlyIfItDoesNotAnswer() {
        TestInitiator first = exchange.logOn("fix-1");
        TestInitiator second = exchange.connect("fix-1");
        second.sendLogon("141=Y");
        second.expectDisconnectWithoutMessage();
        first.send("35=0|112=" + first.expectMessage("35=1").get(FIX44Tags.TestReqID));
        exchange.runForMs(3_000);
        first.enterOrder("11=A");

        first.process.getHost().losePower();
        TestInitiator standby = exchange.connect("fix-1");
        standby.sendLogon("34=4");
        standby.expectDisconnectWithoutMessage();
        exchange.runForMs(3_000);
        standby.reconnect();
        standby.sendLogon("34=4");
        standby.expectMessage("35=A");
    }

    @Test
    void shouldNotProbeAConnectionThatSendsAMessageAfterADuplicateLogon() {
        TestInitiator first = exchange.logOn("fix-1");
        TestInitiator second = exchange.connect("fix-1");
        second.sendLogon("");
        second.expectDisconnectWithoutMessage();

        first.send("35=0");
        exchange.runForMs(3_000);

        first.expectSilence();
        first.enterOrder("11=A");
    }

    @Test
    void shouldResendReportsFromWhileTheMemberWasAwayAndFillTheGapsBetween() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        member.send("35=5");
        member.expectLogout("request");
        exchange.logOn("fix-2").enterOrder("11=A|54=2");

        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A|34=5");
        member.send("35=2|7=1|16=0");

        member.expectMessage("35=4|34=1|123=Y|36=2|43=Y");
        member.expectMessage("35=8|34=2|150=0|43=Y");
        member.expectMessage("35=4|34=3|36=4");
        member.expectMessage("35=8|34=4|150=F|43=Y");
        member.expectMessage("35=4|34=5|36=6");
        member.expectSilence();
    }

    @Test
    void shouldResendFromNextExpectedMsgSeqNumWithoutARequest() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");

        member.reconnect();
        member.sendLogon("789=2");

        member.expectMessage("35=A|34=3");
        member.expectMessage("35=8|34=2|43=Y");
        member.expectMessage("35=4|34=3|36=4");
    }

    @Test
    void shouldRequestAGapAgainAfterADisconnection() {
        TestInitiator member = exchange.logOn("fix-1");
        member.nextSeqNum = 4;
        member.sendOrder("11=B");
        member.expectMessage("35=2|7=2|16=0");

        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.expectMessage("35=2|7=2|16=0");
        // An order with the OrigSendingTime of the Logon's millisecond would precede it, and get busy.
        exchange.runForMs(1);
        member.resend(2, TestInitiator.formatOrder("11=A"));
        member.resend(3, "35=4|123=Y|36=4");
        member.resend(4, TestInitiator.formatOrder("11=B"));
        member.resend(5, "35=4|123=Y|36=6");

        member.expectMessage("150=0|11=A");
        member.expectMessage("150=0|11=B");
        member.enterOrder("11=C");
    }

    @Test
    void shouldRequestAGapAgainWhenAResentMessageIsMissing() {
        TestInitiator member = exchange.logOn("fix-1");
        member.nextSeqNum = 4;
        member.send("35=0");
        member.expectMessage("35=2|7=2|16=0");

        member.resend(2, TestInitiator.formatOrder("11=A"));
        member.expectMessage("150=0|11=A");
        member.sendOrder("11=C");
        member.expectSilence();
        exchange.runForMs(1_000);
        member.sendOrder("11=D");

        member.expectMessage("35=2|7=3|16=0");
        member.resend(3, TestInitiator.formatOrder("11=B"));
        member.expectMessage("150=8|11=C|5002=100");
        member.expectMessage("150=0|11=B");
    }

    @Test
    void shouldRejectAnOrderThatIsResentFromThePreviousTradingDay() {
        TestInitiator member = exchange.connect("fix-1");
        member.nextSeqNum = 3;
        member.sendLogon("");
        member.expectMessage("35=A");
        member.expectMessage("35=2|7=1|16=0");

        member.send(TestInitiator.formatOrder("11=A") + "|34=1|43=Y|122=20000101-15:59:00");
        member.resend(2, "35=4|123=Y|36=4");

        member.expectMessage("35=3|45=1|371=122|373=5");
        member.enterOrder("11=A");
    }

    @Test
    void shouldProcessAnOrderRightAfterAResetButRememberTheClOrdIds() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        member.send("35=0|34=9");
        member.expectMessage("35=2");

        member.reconnect();
        for (String clOrdId : List.of("after a reset at logon", "after a reset on the connection")) {
            member.nextSeqNum = 1;
            member.sendLogon("141=Y");
            member.expectMessage("35=A|34=1|141=Y");
            member.sendOrder("11=" + clOrdId);
            member.expectMessage("34=2|150=0");
        }
        member.sendOrder("11=A");
        member.expectMessage("150=8|103=6");
    }

    @Test
    void shouldLetASequenceResetRaiseButNotLowerTheNumber() {
        TestInitiator member = exchange.logOn("fix-1");

        member.send("35=4|34=0|36=50");
        member.send("35=4|34=0|36=10");

        member.expectMessage("35=3|371=36|373=5");
        member.enterOrder("11=A|34=50");
        member.sendOrder("11=B|34=50");
        member.expectLogout("MsgSeqNum too low, expecting 51 but received 50");
    }

    @Test
    void shouldSkipGarbledBytesAndRejectAnUnsupportedMessageType() {
        TestInitiator member = exchange.logOn("fix-1");

        member.sendBytes(
                "noise8=FIX.4.4\0019=-20\001" + FixText.frameBody("35=0|34=2|").replace("34=2", "34=3"));
        member.send("35=AE");

        member.expectMessage("35=j|45=2|372=AE|380=3");
        member.sendBytes("8=FIX.4.2\001");
        member.expectLogout("BeginString (8) must be FIX.4.4");
    }

    @Test
    void shouldRejectAndLogOutAfterAWrongCompId() {
        TestInitiator member = exchange.logOn("fix-1");

        member.sendOrder("11=A|49=fix-2");

        member.expectMessage("35=3|373=9");
        member.expectLogout("tag 49 must be fix-1");
    }

    @Test
    void shouldDeliverIntactMessagesThroughABackupWhenSocketsTakeAFewBytesAtATime() {
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        network.setSocketBufferBytes(7);
        // At 7 bytes in each round trip of the default latency, a single order would exceed the queue limit.
        for (NodeConfig source : exchange.getConfig().nodes()) {
            for (NodeConfig target : exchange.getConfig().nodes()) {
                network.getLink(source.host(), target.host()).setLatencyNs(10_000);
            }
        }
        TestInitiator member =
                new TestInitiator(exchange, exchange.getAccount("fix-1").credentials());
        member.connect(exchange.getFixGateways(Node.Role.BACKUP).get(0));
        member.sendLogon("");
        member.expectMessage("35=A");

        // The buffers also slow the journal's links, so orders that did not wait for their replies would expire.
        IntStream.range(0, 20).forEach(index -> member.enterOrder("11=" + index));
        IntStream.range(0, 20).forEach(index -> member.send("35=F|11=cancel-" + index + "|41=" + index));

        IntStream.range(0, 20).forEach(index -> member.expectMessage("150=4|41=" + index + "|34=" + (index + 22)));
    }

    @Test
    void shouldServeAMemberThatStoppedReadingFromDiskWithoutDelayingOthers() {
        TestInitiator slow = exchange.logOn("fix-1");
        slow.getConnection().setReadEnabled(false);
        int messageCount = 4_000;
        for (int index = 0; index < messageCount; index++) {
            slow.send("35=H|55=ACME|54=1|11=" + index);
        }
        exchange.runForMs(500);
        exchange.logOn("fix-2").enterOrder("11=A");

        slow.getConnection().setReadEnabled(true);

        for (int index = 0; index < messageCount; index++) {
            assertThat(slow.expectMessage("11=" + index + "|34=" + (index + 2)))
                    .doesNotContainKey(FIX44Tags.PossDupFlag);
        }
    }

    @Test
    void shouldLogOutASessionWhosePasswordIsRotated() {
        TestInitiator member = exchange.logOn("fix-1");
        Account old = exchange.getAccount("fix-1");
        List<Account> accounts = new ArrayList<>(exchange.getConfig().accounts());
        accounts.set(
                accounts.indexOf(old),
                new Account(old.session(), old.member(), old.protocol(), new Credentials("fix-1", "rotated")));

        exchange.changeConfig(accounts, List.of());

        member.expectLogout("changed or disabled this account");
        member.reconnect();
        member.sendLogon("554=rotated");
        member.expectMessage("35=A|34=3");
        member.enterOrder("11=A");
    }
}
