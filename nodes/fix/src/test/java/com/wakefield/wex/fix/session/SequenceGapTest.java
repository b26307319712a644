package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that arrive out of sequence. */
class SequenceGapTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldProcessQueuedMessagesInOrderOnceARejectedMessageClosesTheGap() {
        member.nextSeqNum = 3;
        member.send("35=1|112=first");
        member.send("35=F|11=B|41=A");
        member.expectMessage("35=2|7=2|16=0");
        member.expectSilence();

        member.resend(2, TestInitiator.formatOrder("11=A|54=?"));
        member.send("35=1|112=second");

        member.expectMessage("35=3|45=2");
        member.expectMessage("35=0|112=first");
        member.expectMessage("35=9|11=B");
        member.expectMessage("35=0|112=second");
        member.expectSilence();
    }

    @Test
    void shouldExecuteSwappedResentOrdersOnceAndInOrder() {
        member.nextSeqNum = 3;
        member.sendOrder("11=B");
        member.expectMessage("35=2|7=2|16=0");
        exchange.runForMs(50);

        member.resend(3, TestInitiator.formatOrder("11=B"));
        member.resend(2, TestInitiator.formatOrder("11=A"));

        member.expectMessage("150=0|11=A");
        member.expectMessage("150=0|11=B");
        member.enterOrder("11=C");
    }

    @Test
    void shouldNotExecuteTheResentCopyOfAnOrderThatExpiredInTheQueue() {
        queueOrderAndCancelBehindASlowGapFill();

        member.resend(3, TestInitiator.formatOrder("11=A"));

        member.expectMessage("150=8|11=A|5002=100");
        member.expectMessage("35=9|11=B");
        member.expectSilence();
    }

    @Test
    void shouldAnswerBusyForAnOrderThatExpiredInTheQueueAndIsNotResent() {
        queueOrderAndCancelBehindASlowGapFill();

        member.expectMessage("150=8|11=A|5002=100");
        member.expectMessage("35=9|11=B");
        member.enterOrder("11=C");
    }

    @Test
    void shouldDiscardAQueuedOrderThatAGapFillSkips() {
        member.nextSeqNum = 3;
        member.sendOrder("11=A");
        member.expectMessage("35=2|7=2");

        member.resend(2, "35=4|123=Y|36=4");

        member.expectSilence();
        member.enterOrder("11=A");
    }

    @Test
    void shouldAnswerAResendRequestBehindAGapOnceAndCountItsNumber() {
        member.enterOrder("11=A");
        member.nextSeqNum = 4;
        member.send("35=2|7=2|16=2");
        member.expectMessage("35=8|34=2|43=Y");
        member.expectMessage("35=2|7=3");

        member.resend(3, "35=0");

        member.enterOrder("11=B");
    }

    @Test
    void shouldAnswerAResendRequestWithAUsedNumberButNoOtherMessage() {
        member.enterOrder("11=A");

        member.send("35=2|34=2|7=2|16=2");
        member.expectMessage("35=8|34=2|43=Y");

        member.send("35=0|34=2");
        member.expectLogout("expecting 3 but received 2");
    }

    @Test
    void shouldAskAgainForTheMessagesThatExceededTheQueue() {
        member.nextSeqNum = 3;
        IntStream.range(0, 2_000).forEach(index -> member.send("35=3|45=1"));
        member.expectMessage("35=2|7=2");
        exchange.runForMs(100);

        member.resend(2, "35=0");

        long beginSeqNum = Long.parseLong(member.expectMessage("35=2").get(FIX44Tags.BeginSeqNo));
        assertThat(beginSeqNum).isBetween(1_000L, 2_000L);
        member.resend(beginSeqNum, "35=4|123=Y|36=" + member.nextSeqNum);
        member.enterOrder("11=A");
    }

    @Test
    void shouldLogOutAfterAMsgSeqNumThatExceeds63Bits() {
        member.send("35=0|34=9223372036854775808");

        member.expectLogout("tag 34 must be from 0 to 9223372036854775807");
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=D|11=A|43=n", "35=D|11=A|43=", "35=4|123=y|36=9", "35=A|98=0|108=30|554=a|141=y"})
    void shouldNotRequestAMessageAgainThatGotARejectForAMalformedFlag(String message) {
        member.send(message);

        member.expectMessage("35=3|45=2");
        member.enterOrder("11=B");
    }

    @Test
    void shouldExecuteACancelFromTheGapBeforeConfirmingALogout() {
        member.enterOrder("11=A");
        member.nextSeqNum = 4;
        member.send("35=5");
        member.expectMessage("35=2|7=3|16=0");
        member.expectSilence();

        member.resend(3, "35=F|11=B|41=A");

        member.expectLogout("at the member's request");
        member.reconnect();
        member.sendLogon("789=5");
        member.expectMessage("35=A|34=6|789=6");
        member.expectMessage("35=8|150=4|11=B");
    }

    @Test
    void shouldConfirmALogoutThatAGapFillSkips() {
        member.nextSeqNum = 4;
        member.send("35=5");
        member.expectMessage("35=2|7=2|16=0");

        member.resend(2, "35=4|123=Y|36=5");

        member.expectLogout("at the member's request");
    }

    @Test
    void shouldNameTheGapBeforeALogoutOnceTheMemberStopsResending() {
        member.nextSeqNum = 5;
        member.send("35=5");
        member.expectMessage("35=2|7=2|16=0");
        for (int seqNum = 2; seqNum <= 3; seqNum++) {
            exchange.runForMs(1_500);
            member.resend(seqNum, "35=0");
        }
        exchange.runForMs(1_800);
        member.expectSilence();

        member.expectLogout("the messages from MsgSeqNum 4 were not resent");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"35=5", "35=1|112=old", "35=2|7=1|16=0", "35=A|98=0|108=30|554=a", "35=A|98=0|108=30|554=a|141=Y"
            })
    void shouldCountAResentSessionMessageOnlyForItsNumber(String message) {
        member.nextSeqNum = 4;

        member.resend(3, message);
        member.expectMessage("35=2|7=2|16=0");
        member.resend(2, message);

        member.expectSilence();
        member.enterOrder("11=A");
    }

    @Test
    void shouldAskForTheGapBeforeALogonWithNextExpectedMsgSeqNumInsteadOfAResendRequest() {
        member.enterOrder("11=A");
        member.reconnect();
        member.nextSeqNum = 4;

        member.sendLogon("789=3");

        member.expectMessage("35=A|789=3");
        member.expectSilence();
        member.resend(3, "35=F|11=B|41=A");
        member.expectMessage("35=8|150=4|11=B");
    }

    @Test
    void shouldSendAResendRequestToAnEngineThatIgnoresNextExpectedMsgSeqNum() {
        member.reconnect();
        member.nextSeqNum = 3;
        member.sendLogon("789=2");
        member.expectMessage("35=A|789=2");

        member.send("35=0");

        member.expectMessage("35=2|7=2|16=0");
    }

    private void queueOrderAndCancelBehindASlowGapFill() {
        member.nextSeqNum = 3;
        member.sendOrder("11=A");
        member.send("35=F|11=B|41=A");
        member.expectMessage("35=2|7=2");
        exchange.runForMs(50);
        member.resend(2, "35=4|123=Y|36=3");
        exchange.runForMs(20);
    }
}
