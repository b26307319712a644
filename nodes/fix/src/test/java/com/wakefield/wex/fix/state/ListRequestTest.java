package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OrderMassStatusRequest and SecurityListRequest. */
class ListRequestTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldListTheOpenOrdersOfASymbolOrSide() {
        member.enterOrder("11=buy|1=A-7");
        member.enterOrder("11=short|54=5|44=11");
        member.enterOrder("11=other|55=ZETA");
        member.enterOrder("11=closed");
        member.send("35=F|11=cancel|41=closed");
        member.expectMessage("150=4");
        member.send("35=G|11=replaced|41=buy|55=ACME|54=1|38=300|40=2|44=9");
        member.expectMessage("150=5");

        assertThat(requestClOrdIds("585=7")).containsExactlyInAnyOrder("replaced", "short", "other");
        assertThat(requestClOrdIds("585=1|55=ACME")).containsExactlyInAnyOrder("replaced", "short");
        assertThat(requestClOrdIds("585=7|54=2")).containsExactly("short");
        member.send("35=AF|584=one|585=1|55=ACME|54=1|115=FIRM");
        member.expectMessage("35=8|150=I|39=0|11=replaced|151=300|44=9.00|1=A-7|584=one|912=Y|128=FIRM");
        member.expectSilence();
    }

    @Test
    void shouldEndAListWithoutOrdersWithOneReport() {
        member.send("35=AF|584=empty|585=7");
        member.send("35=AF|584=unlisted|585=1|55=NONE");

        assertThat(member.expectMessage("150=I|39=8|37=NONE|584=empty|912=Y")).doesNotContainKey(5002);
        member.expectMessage("150=I|39=8|584=unlisted|912=Y|5002=10");
    }

    @Test
    void shouldReportEachOrderOnceWhileOthersAreEnteredAndThePrimaryFails() {
        List<String> clOrdIds =
                IntStream.range(0, 1_500).mapToObj(index -> "order-" + index).toList();
        clOrdIds.forEach(clOrdId -> member.enterOrder("11=" + clOrdId));

        member.send("35=AF|584=all|585=7");
        IntStream.range(0, 500).forEach(index -> member.sendOrder("11=later-" + index));
        long firstSeqNum = Long.parseLong(member.expectMessage("").get(FIX44Tags.MsgSeqNum));
        exchange.runForMs(20);
        assertThat(exchange.getFixState("fix-1").getListRequests().isEmpty()).isFalse();
        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.waitUntilReady();
        member.readMessagesFor(1_000);
        member.reconnect();
        member.sendLogon("789=" + firstSeqNum);

        List<Map<Integer, String>> statuses = member.readMessagesFor(1_000).stream()
                .filter(message -> message.containsKey(FIX44Tags.MassStatusReqID))
                .toList();
        assertThat(statuses)
                .extracting(status -> status.get(FIX44Tags.ClOrdID))
                .doesNotHaveDuplicates()
                .containsAll(clOrdIds);
        assertThat(statuses)
                .filteredOn(status -> "Y".equals(status.get(FIX44Tags.LastRptRequested)))
                .containsExactly(statuses.get(statuses.size() - 1));
    }

    @Test
    void shouldListTheSymbolsInAlphabeticalOrder() {
        member.send("35=x|320=symbols|559=4");

        member.expectMessage("35=y|320=symbols|560=0|893=N|146=1|55=ACME|5008=10.00|5009=0.01|5010=0|5011=0");
        member.expectMessage("35=y|893=N|55=ZETA");
        member.expectMessage("35=y|893=Y|55=ZETA.B");
        member.expectSilence();
    }

    @ParameterizedTest
    @CsvSource({
        "35=AF|585=7, 584",
        "35=AF|584=A|585=9, 585",
        "35=AF|584=A|585=1, 55",
        "35=AF|584=A|585=7|54=Z, 54",
        "35=x|559=4, 320",
        "35=x|320=A|559=5, 559",
        "35=x|320=A|559=4|263=3, 263"
    })
    void shouldRejectAnInvalidRequestAndNameItsTag(String request, String expectedTag) {
        member.send(request);

        member.expectMessage("35=3|371=" + expectedTag);
        member.expectSilence();
    }

    @ParameterizedTest
    @CsvSource({
        "35=AF|584=A|585=8, 150=I|39=8|584=A|912=Y|5002=106|58=unsupported field or value: tag 585 (MassStatusReqType)",
        "35=AF|584=A|585=7|54=3, 150=I|39=8|584=A|912=Y|5002=106",
        "35=x|320=A|559=0, 35=y|320=A|560=1|893=Y",
        "35=x|320=A|559=4|263=1, 35=y|320=A|560=1|893=Y"
    })
    void shouldRefuseAnUnsupportedRequestWithItsId(String request, String expectedReply) {
        member.enterOrder("11=open");

        member.send(request);

        member.expectMessage(expectedReply);
        member.expectSilence();
    }

    private List<String> requestClOrdIds(String fields) {
        member.send("35=AF|584=list|" + fields);
        List<String> clOrdIds = new ArrayList<>();
        Map<Integer, String> status;
        do {
            status = member.expectMessage("150=I|39=0|584=list");
            clOrdIds.add(status.get(FIX44Tags.ClOrdID));
        } while (!"Y".equals(status.get(FIX44Tags.LastRptRequested)));
        return clOrdIds;
    }
}
