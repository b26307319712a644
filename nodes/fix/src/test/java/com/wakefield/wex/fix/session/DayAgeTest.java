package com.wakefield.wex.fix.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A resend is rejected only if it was first sent before the trading day. */
class DayAgeTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldRunAResentCancelAfterAFailoverToAHostWhoseClockIsBehind() {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=A");
        String firstSendingTime = member.formatNow();
        exchange.runForMs(10_000);
        exchange.getFixBackupProcesses().forEach(backup -> backup.getHost().adjustWallClock(-SECONDS.toNanos(15)));
        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.waitUntilReady();
        member.connect(exchange.getFixPrimary());
        member.sendLogon("");
        member.expectMessage("35=A");

        member.send("35=F|97=Y|122=" + firstSendingTime + "|11=B|41=A");

        member.expectMessage("35=8|150=4|11=B");
    }
}
