package com.wakefield.wex.fix;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderEntryTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator buyer = exchange.logOn("fix-1");
    private final TestInitiator seller = exchange.logOn("fix-2");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldReportATradeToBothSidesWithOneSymbolSequenceAndMatchId() {
        buyer.sendOrder("11=bid|44=10.25");
        buyer.expectMessage("35=8|11=bid|37=1000|150=0|39=0|151=100|14=0|44=10.25|5001=1");

        seller.enterOrder("11=offer|54=5|38=40");

        seller.expectMessage("11=offer|54=5|150=F|39=2|32=40|31=10.25|851=2|527=1000|5001=3");
        buyer.expectMessage("11=bid|150=F|39=1|151=60|14=40|6=10.250000|851=1|527=1000|5001=3|17=3-0-2");
    }

    @Test
    void shouldAverageThePricesOfAMarketOrderAndCancelItsRemainder() {
        seller.enterOrder("11=1|54=2|38=10|44=0.9999");
        seller.enterOrder("11=2|54=2|38=30|44=1.01");

        buyer.send("35=D|11=sweep|55=ACME|54=1|38=100.00|40=1");

        buyer.expectMessage("150=0|40=1");
        buyer.expectMessage("150=F|31=0.9999");
        buyer.expectMessage("150=F|31=1.01|6=1.007475");
        buyer.expectMessage("150=4|39=4|11=sweep|14=40|151=0|5002=1");
    }

    @Test
    void shouldReplaceAndCancelAnOrderByAnyOfItsIdsWithoutWaitingForReplies() {
        buyer.sendOrder("11=A");
        buyer.sendOrder("35=G|11=B|41=A|38=200|44=11");
        buyer.sendOrder("35=G|11=C|41=B|38=50|44=11");
        buyer.send("35=F|11=D|41=A");
        buyer.send("35=F|11=E|41=C");

        buyer.expectMessage("150=0|11=A");
        buyer.expectMessage("150=5|11=B|41=A|37=1000|198=2000|38=200|44=11.00");
        buyer.expectMessage("150=5|11=C|41=B|37=1000|198=2000|151=50");
        buyer.expectMessage("150=4|11=D|41=C|151=0");
        buyer.expectMessage("35=9|11=E|41=D|39=4|434=1|102=0");
    }

    @Test
    void shouldRejectACancelOfAnUnknownOrderAndAReplaceThatChangesTheSide() {
        buyer.enterOrder("11=A");

        buyer.send("35=F|11=B|41=other");
        buyer.expectMessage("35=9|37=NONE|39=8|102=1|5002=102");
        buyer.sendOrder("35=G|11=C|41=A|54=2");
        buyer.expectMessage("35=9|37=1000|39=0|434=2|5002=105");
    }

    @Test
    void shouldAnswerAMassCancelOnceForAllPartitions() {
        buyer.enterOrder("11=A");
        buyer.enterOrder("11=B|55=ZETA");
        buyer.send("35=q|11=C|530=1|55=ZETA");
        buyer.expectMessage("150=4|11=B|5002=2");
        buyer.expectMessage("35=r|11=C|531=1|533=1|55=ZETA");
        buyer.enterOrder("11=D|55=ZETA");

        buyer.send("35=q|11=E|530=7");

        buyer.expectMessage("150=4");
        buyer.expectMessage("150=4");
        buyer.expectMessage("35=r|11=E|531=7|533=2");
        buyer.send("35=q|11=F|530=1|55=NONE");
        buyer.expectMessage("35=r|11=F|531=0|532=1");
        buyer.send("35=q|11=E|530=7");
        buyer.expectMessage("35=r|11=E|531=0|5002=101");
    }

    @Test
    void shouldReportTheStatusOfOpenClosedAndUnknownOrders() {
        buyer.enterOrder("11=A");
        buyer.send("35=H|11=A|55=ACME|54=1|790=query");
        buyer.expectMessage("150=I|39=0|11=A|790=query|151=100");

        seller.enterOrder("11=A|54=2");
        buyer.expectMessage("150=F");
        buyer.send("35=H|11=A|55=ACME|54=1");
        buyer.expectMessage("150=I|39=2|14=100");

        buyer.send("35=H|11=B|55=ACME|54=1");
        buyer.expectMessage("150=I|39=8|11=B|103=5");
    }

    @Test
    void shouldNeverLetAClOrdIdTakeEffectTwice() {
        String clOrdId = "11=\u00e9 =" + "x".repeat(33);
        buyer.enterOrder(clOrdId);

        buyer.sendOrder(clOrdId + "|55=ZETA");
        buyer.expectMessage(clOrdId + "|150=8|39=0|103=6|5002=101");
        buyer.sendOrder(clOrdId + "|97=Y");
        buyer.expectMessage(clOrdId + "|150=I|39=0");
        buyer.sendOrder(clOrdId + "|35=G|41=" + clOrdId.substring(3));
        buyer.expectMessage("35=9|102=6");
        buyer.resend(2, TestInitiator.formatOrder(clOrdId));
        buyer.expectSilence();
    }

    @ParameterizedTest
    @CsvSource({
        "55=NONE, 35=8|150=8|103=1",
        "55=LONGER.THAN.8, 35=8|150=8|103=1",
        "38=0, 35=8|150=8|103=13",
        "38=1.5, 35=8|150=8|103=13",
        "38=18446744073709551716, 35=8|150=8|103=13",
        "44=10.001, 35=8|150=8|5002=15",
        "44=10.00000000000000001, 35=8|150=8|5002=15",
        "44=-10, 35=8|150=8|5002=15",
        "44=010.0000000, 35=8|150=0|44=10.00",
        "40=3, 35=8|150=8|103=11",
        "54=8, 35=8|150=8|103=11",
        "59=1, 35=8|150=8|103=11",
        "18=G, 35=8|150=8|5002=106",
        "111=10, 35=8|150=8|5002=106",
        "110=1.5, 35=8|150=8|58=unsupported field or value: tag 110 (MinQty)",
        "110=99999999999, 35=8|150=8|5002=106",
        "210=10, 35=8|150=8|5002=106",
        "168=20270108-23:00:00, 35=8|150=8|103=11|58=unsupported field or value: tag 168 (EffectiveTime)",
        "167=OPT, 35=8|150=8|58=unsupported field or value: tag 167 (SecurityType)",
        "48=ZETA|22=8, 35=8|150=8|5002=106",
        "65=A, 35=8|150=8|103=1|55=ACME.A",
        "65=TOOLONG, 35=8|150=8|103=1",
        "1=account|21=1|50=desk|57=book, 35=8|150=0",
        "44=ten, 35=3|371=44|373=6|45=2|372=D",
        "54=Z, 35=3|371=54|373=5",
        "38=, 35=3|371=38|373=4",
        "11=1234567890123456789012345678901234567, 35=3|371=11|373=5"
    })
    void shouldValidateEachFieldAndKeepTheSessionUsable(String fields, String expectedReply) {
        buyer.sendOrder("11=A|" + fields);

        buyer.expectMessage(expectedReply);
        buyer.enterOrder("11=B");
    }

    @Test
    void shouldApplyPostOnlyAndSelfTradePrevention() {
        buyer.enterOrder("11=A");

        buyer.sendOrder("11=B|54=2|18=6");
        buyer.expectMessage("150=8|11=B|5002=19|58=post only");
        buyer.enterOrder("11=C|54=2|5005=2");
        buyer.expectMessage("150=4|11=A|5002=3");
    }

    @Test
    void shouldTradeAndCancelTheShareClassThatSymbolSfxNames() {
        buyer.enterOrder("11=common|55=ZETA");
        buyer.sendOrder("11=class B|55=ZETA|65=B");
        buyer.expectMessage("150=0|55=ZETA.B");
        buyer.sendOrder("35=G|11=replace|41=class B|55=ZETA|65=B|38=50");
        buyer.expectMessage("150=5|55=ZETA.B");

        buyer.send("35=q|11=cancel|530=1|55=ZETA|65=B");

        buyer.expectMessage("150=4|11=replace");
        buyer.expectMessage("35=r|533=1|55=ZETA.B");
    }

    @ParameterizedTest
    @CsvSource({
        "21=1, 18=6, 35=9|5002=105|58=a replace can change only OrderQty and Price: tag 18 (ExecInst)",
        "21=1, 5005=1, 35=9|5002=105",
        "5005=2, 5005=0, 35=9|5002=105",
        "18=6|5005=1, 18=6|5005=1, 35=9|5002=19",
        "18=6, 21=1, 35=9|5002=19"
    })
    void shouldHonorOrRefuseTheProtectionsThatAReplaceStates(String ofOrder, String ofReplace, String expectedReply) {
        seller.enterOrder("11=offer|54=2|44=11");
        buyer.enterOrder("11=A|" + ofOrder);

        buyer.sendOrder("35=G|11=B|41=A|44=11|" + ofReplace);

        buyer.expectMessage(expectedReply);
        seller.expectSilence();
    }

    @Test
    void shouldAmendTheQuantityOfAReplaceToWhatHasFilled() {
        buyer.enterOrder("11=A|38=1000");
        seller.enterOrder("11=A|54=2|38=700");
        buyer.expectMessage("150=F");

        buyer.sendOrder("35=G|11=B|41=A|38=500");

        buyer.expectMessage("150=5|39=2|38=700|14=700|151=0");
    }

    @Test
    void shouldNameTheLastAcceptedClOrdIdInACancelReject() {
        buyer.enterOrder("11=A");
        buyer.sendOrder("35=G|11=B|41=A|38=200");
        buyer.expectMessage("150=5");

        buyer.sendOrder("35=G|11=C|41=A|44=10.001");
        buyer.expectMessage("35=9|11=C|41=B");
        buyer.sendOrder("35=G|11=D|41=C|54=2");
        buyer.expectMessage("35=9|11=D|41=B");
    }

    @Test
    void shouldAnswerADuplicateAfterItsOriginal() {
        for (String request : List.of(
                TestInitiator.formatOrder("11=A"), TestInitiator.formatOrder("35=G|11=B|41=A"), "35=q|11=C|530=7")) {
            buyer.send(request);
            buyer.send(request);
            buyer.send(request + "|97=Y");
        }

        buyer.expectMessage("11=A|150=0");
        buyer.expectMessage("11=A|150=8|39=0|103=6");
        buyer.expectMessage("11=A|150=I|39=0");
        buyer.expectMessage("11=B|150=5");
        buyer.expectMessage("11=B|35=9|102=6");
        buyer.expectMessage("11=B|35=9|102=6");
        buyer.expectMessage("11=B|150=4");
        buyer.expectMessage("11=C|531=7|533=1");
        buyer.expectMessage("11=C|531=0|5002=101");
        buyer.expectMessage("11=C|531=0|5002=101");
    }

    @Test
    void shouldAnswerBusyButHoldCancelsWhileAPartitionHasNoBackup() {
        buyer.enterOrder("11=A");
        List<SimulatedProcess> backups = exchange.getConfig().getReplicas(0).stream()
                .filter(replica -> exchange.getNode(replica).getRole() == Node.Role.BACKUP)
                .map(exchange::getProcess)
                .toList();
        backups.forEach(SimulatedProcess::pause);
        exchange.runForMs(1_000);

        buyer.sendOrder("11=B");
        buyer.sendOrder("35=G|11=C|41=A|44=11");
        buyer.send("35=F|11=D|41=C");

        buyer.expectMessage("150=8|11=B|103=99|5002=100");
        buyer.expectMessage("35=9|11=C|39=0|102=99|5002=100");
        buyer.enterOrder("11=E|55=ZETA");
        backups.forEach(SimulatedProcess::resume);
        buyer.expectMessage("150=4|11=D|41=A");
        buyer.sendOrder("11=B");
        buyer.expectMessage("150=8|39=8|5002=101");
    }

    @Test
    void shouldCopyTheDaysEventsOfAMembersFixAndNativeSessions() {
        buyer.enterOrder("11=before the logon|55=ZETA");
        seller.enterOrder("11=of another member");
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.waitUntil(session::isLoggedIn);
        session.enter(7, Symbols.encode("ZETA"), Side.SELL, 100, Prices.parse("12"), TimeInForce.DAY);
        session.reduce(7, Symbols.encode("ZETA"), 60);
        exchange.waitUntil(() -> session.getUnansweredCount() == 0);

        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");

        dropCopy.expectMessage("150=0|11=before the logon|797=Y|17=3-1-1");
        dropCopy.expectMessage("150=0|11=7|55=ZETA|54=2|797=Y|17=1-1-1");
        dropCopy.expectMessage("150=D|11=7|38=60|151=60");
        dropCopy.send("35=2|7=2|16=2");
        dropCopy.expectMessage("150=0|11=before the logon|797=Y|17=3-1-1");
        seller.enterOrder("11=bid|55=ZETA|44=12");
        dropCopy.expectMessage("150=F|11=7|39=2|14=60");
        dropCopy.sendOrder("11=A");
        dropCopy.expectMessage("35=j|380=6");
        dropCopy.expectSilence();
    }
}
