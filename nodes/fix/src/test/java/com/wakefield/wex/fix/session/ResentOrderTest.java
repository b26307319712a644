package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.message.WexTags;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resent order is as old as its first copy. */
class ResentOrderTest {
    private final TestExchange exchange = TestExchange.createWithAllowanceMs(0);
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"43=Y|122=", "97=Y|122=", "97=Y|60="})
    void shouldRejectAnOrderOfThePreviousDay(String fields) {
        member.sendOrder("11=A|" + fields + "20200101-15:00:00.000");

        member.expectMessage("35=3|373=5");
        member.enterOrder("11=A");
    }

    @Test
    void shouldRejectAMassCancelOfThePreviousDay() {
        member.enterOrder("11=A");

        member.send("35=q|11=B|530=7|97=Y|122=20200101-15:00:00.000");

        member.expectMessage("35=3|371=122");
        member.expectSilence();
    }

    @ParameterizedTest
    @ValueSource(strings = {"43=Y", "97=Y"})
    void shouldAnswerBusyForALateResendOnTheSameConnection(String flag) {
        String firstSendingTime = member.formatNow();
        exchange.runForMs(7);

        member.sendOrder("11=A|" + flag + "|122=" + firstSendingTime);

        member.expectMessage("150=8|11=A|5002=100");
    }

    @Test
    void shouldAcceptAResentCancelAfterTheClockStepsBackBeforeTheStartOfTheDay() {
        member.enterOrder("11=A");
        String firstSendingTime = member.formatNow();
        exchange.getProcess(exchange.getFixPrimary()).getHost().adjustWallClock(-SECONDS.toNanos(100));
        exchange.runForMs(5_000);

        member.send("35=F|11=B|41=A|43=Y|122=" + firstSendingTime);

        member.expectMessage("150=4|11=B");
    }

    @Test
    void shouldAnswerBusyForALateResendThatKeepsItsSendingTime() {
        String firstSendingTime = member.formatNow();
        exchange.runForMs(3_000);
        member.send("35=0|34=3");
        member.expectMessage("35=2|7=2");

        member.sendOrder("11=A|34=2|43=Y|52=" + firstSendingTime + "|122=" + firstSendingTime);

        member.expectMessage("150=8|11=A|5002=100");
    }

    @Test
    void shouldCountTheAgeOfAResendInQueuedMicros() {
        String firstSendingTime = member.formatNow();
        exchange.runForMs(3);

        member.sendOrder("11=A|43=Y|122=" + firstSendingTime);

        assertThat(Integer.parseInt(member.expectMessage("150=0").getOrDefault(WexTags.QUEUED_MICROS, "0")))
                .isBetween(3_000, 5_000);
    }
}
