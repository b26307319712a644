package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Logon with ResetSeqNumFlag must not lose a fill. */
class SequenceResetTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator buyer = exchange.logOn("fix-1");
    private final TestInitiator seller = exchange.logOn("fix-2");
    private int offerCount;

    @BeforeEach
    void enterAndConfirmBid() {
        buyer.enterOrder("11=bid|38=100000");
        buyer.reconnect();
        buyer.sendLogon("108=1");
        buyer.expectMessage("35=A");
        answerDeliveryProbe();
        buyer.logOnWithReset();
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldRepeatAFillThatMayHaveBeenSentAndDeliverThoseThatWereNot() {
        buyer.getConnection().setReadEnabled(false);
        sellOneShare();
        disconnectBuyer();
        sellOneShare();

        buyer.logOnWithReset();

        buyer.expectMessage("34=2|150=F|14=1|17=3-0-2|97=Y");
        assertThat(buyer.expectMessage("34=3|150=F|14=2|17=3-0-3")).doesNotContainKey(FIX44Tags.PossResend);
        sellOneShare();
        assertThat(buyer.expectMessage("34=4|150=F|14=3")).doesNotContainKey(FIX44Tags.PossResend);
        buyer.send("35=2|7=2|16=2");
        buyer.expectMessage("34=2|17=3-0-2|43=Y|97=Y");
    }

    @Test
    void shouldRepeatFillsFromDiskAfterEachResetAndFailoverUntilTheyAreConfirmed() {
        int fillCount = 300;
        disconnectBuyer();
        for (int count = 0; count < fillCount; count++) {
            sellOneShare();
        }
        for (int round = 0; round < 3; round++) {
            buyer.logOnWithReset();
            for (int count = 1; count <= fillCount; count++) {
                Map<Integer, String> fill = buyer.expectMessage("150=F|14=" + count + "|34=" + (count + 1));
                assertThat(fill.containsKey(FIX44Tags.PossResend)).isEqualTo(round > 0);
            }
            exchange.killAndWipe(exchange.getFixPrimary());
        }
        buyer.reconnect();
        buyer.sendLogon("108=1");
        buyer.expectMessage("35=A");
        answerDeliveryProbe();
        buyer.send("35=2|7=2|16=2");
        buyer.expectMessage("34=2|150=F|14=1|43=Y");

        buyer.logOnWithReset();

        buyer.expectSilence();
    }

    @Test
    void shouldRepeatOnlyTheFillsAfterTheLastAnsweredTestRequest() {
        buyer.reconnect();
        buyer.sendLogon("108=1");
        buyer.expectMessage("35=A");
        sellOneShare();
        buyer.expectMessage("150=F|14=1");
        answerDeliveryProbe();
        sellOneShare();
        buyer.expectMessage("150=F|14=2");

        buyer.logOnWithReset();

        buyer.expectMessage("34=2|150=F|14=2|97=Y");
        buyer.expectSilence();
    }

    @Test
    void shouldDeliverACancelFromWhileTheMemberWasLoggedOff() {
        buyer.reconnect();
        buyer.sendLogon("5006=10");
        buyer.expectMessage("35=A");
        disconnectBuyer();
        exchange.runForMs(100);

        buyer.logOnWithReset();

        buyer.expectMessage("34=2|150=4|11=bid");
    }

    @Test
    void shouldDeliverTheDaysEventsToADropCopyThatResetsAtItsFirstLogon() {
        TestInitiator dropCopy = exchange.connect("fix-drop-copy-1");

        dropCopy.logOnWithReset();

        dropCopy.expectMessage("34=2|150=0|11=bid|797=Y");
    }

    @Test
    void shouldNotExecuteALostOrderThatIsResentAfterItsCancel() {
        String lostOrder = "11=lost|97=Y|60=" + buyer.formatNow();
        buyer.logOnWithReset();
        buyer.send("35=F|11=cancel|41=lost");
        buyer.expectMessage("35=9|102=1");

        buyer.sendOrder(lostOrder);
        buyer.expectMessage("150=8|11=lost|5002=100");
        buyer.sendOrder("11=without a time|97=Y");
        buyer.expectMessage("150=8|5002=100");

        exchange.runForMs(2);
        buyer.enterOrder("11=later|97=Y|60=" + buyer.formatNow());
    }

    @Test
    void shouldRepeatTheAnswersThatWereInFlight() {
        buyer.getConnection().setReadEnabled(false);
        for (String request : List.of(TestInitiator.formatOrder("11=A"), "35=F|11=B|41=A", "35=F|11=C|41=A")) {
            buyer.send(request);
            exchange.runForMs(20);
        }

        buyer.logOnWithReset();

        buyer.expectMessage("150=0|11=A|97=Y");
        buyer.expectMessage("150=4|11=B|97=Y");
        buyer.expectMessage("35=9|11=C|97=Y");
    }

    private void disconnectBuyer() {
        buyer.getConnection().close();
        exchange.runForMs(5);
    }

    private void sellOneShare() {
        seller.enterOrder("54=2|38=1|11=" + offerCount++);
        seller.expectMessage("150=F");
    }

    private void answerDeliveryProbe() {
        buyer.skipHeartbeats();
        String testReqId = buyer.expectMessage("35=1").get(FIX44Tags.TestReqID);
        buyer.send("35=0|112=" + testReqId);
        exchange.runForMs(5);
    }
}
