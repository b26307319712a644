package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member logs out while more reports are unread than the sockets hold. */
class LogoutBacklogTest {
    private static final int REPORT_COUNT = 40_000;

    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @BeforeEach
    void logOutBehindUnreadReports() {
        member.enterOrder("11=A");
        member.getConnection().setReadEnabled(false);
        IntStream.range(0, REPORT_COUNT).forEach(index -> member.send("35=H|11=A|55=ACME|54=1|790=" + index));
        exchange.runForMs(1_000);
        member.send("35=5");
    }

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldSendTheReportsBeforeTheLogout() {
        exchange.runForMs(1_000);
        member.getConnection().setReadEnabled(true);

        expectAllReports();
        member.expectLogout("at the member's request");
    }

    @Test
    void shouldResendTheReportsIfTheConnectionClosesFirst() {
        exchange.runForMs(2_100);
        member.reconnect();
        member.sendLogon("789=3");

        assertThat(member.expectMessage("35=A")).containsEntry(FIX44Tags.MsgSeqNum, "" + (REPORT_COUNT + 4));
        expectAllReports();
    }

    @Test
    void shouldRepeatTheReportsAfterAReset() {
        exchange.runForMs(2_100);
        member.logOnWithReset();

        member.expectMessage("150=0");
        expectAllReports();
    }

    private void expectAllReports() {
        IntStream.range(0, REPORT_COUNT).forEach(index -> member.expectMessage("150=I|790=" + index));
    }
}
