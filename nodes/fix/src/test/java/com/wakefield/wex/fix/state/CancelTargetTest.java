package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel finds its order behind any refused replace. */
class CancelTargetTest {
    private final TestExchange exchange = new TestExchange(1, 10);
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldCancelBehindAReplaceThatGotAReject() {
        member.enterOrder("11=A");
        member.sendOrder("35=G|11=B|41=A|47=A");
        member.expectMessage("35=3|371=47");
        member.sendOrder("35=G|11=C|41=B|47=A");
        member.expectMessage("35=3|371=47");

        member.send("35=F|11=D|41=C");

        member.expectMessage("150=4|11=D|41=A");
    }

    @Test
    void shouldGiveTheClOrdIdOfARejectedReplaceToTheRequestThatUsesIt() {
        member.enterOrder("11=A");
        for (String clOrdId : List.of("B", "C")) {
            member.sendOrder("35=G|41=A|47=A|11=" + clOrdId);
            member.expectMessage("35=3");
        }
        member.enterOrder("11=B|55=ZETA");
        member.send("35=q|11=C|530=1|55=ZETA.B");
        member.expectMessage("35=r");

        member.send("35=F|11=D|41=C");
        member.expectMessage("35=9|5002=102");
        member.send("35=F|11=E|41=B");
        member.expectMessage("150=4|55=ZETA");
    }

    @ParameterizedTest
    @ValueSource(strings = {"41=replace-1299", "41=replace-100|37=1000", "41=replace-1100|37=1000"})
    void shouldCancelBehindManyReplacesPastTheLimit(String target) {
        cancelBehindReplaces(1_300, target);
    }

    private void cancelBehindReplaces(int replaceCount, String target) {
        member.enterOrder("11=A");
        for (int index = 0; index < replaceCount; index++) {
            member.sendOrder("35=G|41=A|11=replace-" + index);
            member.expectMessage(index < 9 ? "150=5" : "35=9|5002=104");
        }
        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndWipe);
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");

        member.send("35=F|11=cancel|" + target);

        member.expectMessage("150=4|37=1000");
    }

    @Test
    void shouldCancelByARefusedClOrdIdThatManyOthersHaveSuperseded() {
        cancelBehindReplaces(3_000, "41=replace-100");
    }

    @Test
    void shouldCancelBehindTheLastRefusedReplaceAfterManyOfAnotherOrder() {
        member.enterOrder("11=A");
        member.enterOrder("11=B");
        for (int index = 0; index < 1_300; index++) {
            member.sendOrder("35=G|41=" + (index == 10 ? "A" : "B") + "|11=replace-" + index);
            member.expectMessage(index < 8 ? "150=5" : "35=9|5002=104");
        }

        member.send("35=F|11=cancel|41=replace-10");

        member.expectMessage("150=4|41=A");
    }

    @Test
    void shouldNotFindTheOrderOfAnotherSessionByItsOrderId() {
        member.enterOrder("11=A");
        TestInitiator other = exchange.logOn("fix-2");

        other.send("35=F|11=B|41=A|37=1000");

        other.expectMessage("35=9|5002=102");
    }

    @Test
    void shouldReportTheStateOfAFilledOrderByTheClOrdIdOfALateReplace() {
        exchange.logOn("fix-2").enterOrder("11=offer|54=2");
        member.enterOrder("11=A");
        member.expectMessage("150=F");
        member.sendOrder("35=G|11=B|41=A");
        member.expectMessage("35=9|5002=103");

        member.send("35=F|11=C|41=B");
        member.expectMessage("35=9|5002=103|39=2");
        member.send("35=H|11=C|55=ACME|54=1");
        member.expectMessage("150=I|39=2|14=100");
    }
}
