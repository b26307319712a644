package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Account, OrderCapacity, SecondaryClOrdID, short sales and the contra member. */
class OrderAttributesTest {
    private static final String ATTRIBUTES = "54=5|1=A-17|528=A|526=desk 4";

    @AutoClose
    private final TestExchange exchange =
            new TestExchange(TestExchange.LOG_SIZES, Map.of("snapshot_interval_bytes", "1000000"));

    @Test
    void shouldTradeAReserveOrderInSlicesAndKeepItsMaxFloorInAReplace() {
        TestInitiator seller = exchange.logOn("fix-1");
        TestInitiator buyer = exchange.logOn("fix-2");
        seller.sendOrder("11=A|54=2|38=250|111=100");
        seller.expectMessage("150=0|111=100");
        seller.sendOrder("35=G|11=B|41=A|54=2|38=250|111=250");
        assertThat(seller.expectMessage("35=9").get(FIX44Tags.Text)).contains("MaxFloor");
        seller.sendOrder("35=G|11=C|41=A|54=2|38=150|111=100");
        seller.expectMessage("150=5|111=100");

        buyer.enterOrder("11=A|38=300|59=3|110=151");
        buyer.expectMessage("150=4|14=0|110=151");
        buyer.enterOrder("11=B|38=300|59=3|110=150");

        seller.expectMessage("150=F|32=100|151=50");
        seller.expectMessage("150=F|32=50|39=2");
    }

    @Test
    void shouldRepeatTheFieldsInEveryReportOfTheOrderAndOnBothDropCopies() {
        TestInitiator seller = logOnForContraMember("fix-1");
        TestInitiator buyer = exchange.logOn("fix-2");
        TestInitiator dropCopy = logOnForContraMember("fix-drop-copy-1");
        List<String> nativeCopies = new ArrayList<>();
        exchange.logInNatively(
                exchange.getAccount("drop-copy-1").credentials(),
                report -> nativeCopies.add(report.reportType() + "" + Attributes.copyFrom(report)));

        seller.sendOrder("11=A|" + ATTRIBUTES);
        seller.expectMessage("150=0|" + ATTRIBUTES);
        seller.sendOrder("35=G|11=B|41=A|54=5|38=200|1=A-17|526=another");
        seller.expectMessage("150=5|" + ATTRIBUTES);
        buyer.enterOrder("11=A");
        seller.expectMessage("150=F|382=1|375=member-2|" + ATTRIBUTES);
        assertThat(buyer.expectMessage("150=F")).doesNotContainKeys(1, 526, 528, 382, 375);
        seller.send("35=H|11=B|55=ACME|54=5");
        assertThat(seller.expectMessage("150=I|" + ATTRIBUTES)).doesNotContainKey(375);
        seller.send("35=F|11=C|41=B");
        seller.expectMessage("150=4|" + ATTRIBUTES);
        seller.send("35=F|11=D|41=B");
        seller.expectMessage("35=9|1=A-17|526=desk 4");

        for (String fields : List.of("150=0", "150=5", "150=F|375=member-2", "150=4")) {
            dropCopy.expectMessage(fields + "|" + ATTRIBUTES);
        }
        String text = " short_sale=short capacity=agency account=A-17 tag=\"desk 4\"";
        assertThat(nativeCopies)
                .containsExactly(
                        "ACCEPTED" + text,
                        "REPLACED" + text,
                        "FILLED" + text + " contra_member=member-2",
                        "CANCELED" + text);
    }

    @Test
    void shouldCopyTheAttributesOfANativeOrder() {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        Attributes attributes = Attributes.NONE
                .withShortSale(ShortSale.EXEMPT)
                .withCapacity(Capacity.PRINCIPAL)
                .withAccount("A")
                .withTag("T");

        session.enter(
                1,
                Symbols.encode("ACME"),
                Side.SELL,
                1,
                Prices.parse("10"),
                TimeInForce.IOC,
                OrderFlags.NONE,
                attributes);

        dropCopy.expectMessage("150=0|54=6|528=P|1=A|526=T");
        dropCopy.expectMessage("150=4|54=6|528=P|1=A|526=T");
    }

    @Test
    void shouldRepeatTheFieldsInARejectAndRefuseValuesThatCannotBeStored() {
        TestInitiator member = exchange.logOn("fix-1");

        member.sendOrder("11=A|44=10.001|" + ATTRIBUTES);
        member.expectMessage("150=8|5002=15|" + ATTRIBUTES);
        member.sendOrder("11=A|" + ATTRIBUTES);
        member.expectMessage("150=8|5002=101|" + ATTRIBUTES);
        member.sendOrder("11=B|526=T|1=" + "9".repeat(33));
        member.expectMessage("150=8|103=11|5002=30|526=T|58=invalid attribute: tag 1 (Account)");
        member.sendOrder("11=C|526=é");
        member.expectMessage("150=8|5002=30|58=invalid attribute: tag 526 (SecondaryClOrdID)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1=B", "528=P"})
    void shouldRefuseAReplaceWithAnotherAccountOrCapacity(String field) {
        TestInitiator member = exchange.logOn("fix-1");
        member.enterOrder("11=with|1=A|528=A");
        member.enterOrder("11=without");

        for (String target : List.of("with", "without")) {
            member.sendOrder("35=G|11=replace " + target + "|41=" + target + "|" + field);
            assertThat(member.expectMessage("35=9|5002=105").get(58)).contains("tag " + field.replaceAll("=.", " "));
        }
    }

    @Test
    void shouldResendTheFieldsFromDiskAndKeepThemThroughARestartFromASnapshot() {
        TestInitiator member = exchange.logOn("fix-1");
        int orderCount = 5_000;
        for (int index = 0; index < orderCount; index++) {
            member.enterOrder("11=" + index + createFields(index));
        }

        exchange.runForMs(1_000);
        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndRestart);
        exchange.waitUntilReady();
        member.reconnect();
        member.sendLogon("");
        member.expectMessage("35=A");
        member.send("35=2|7=2|16=" + (orderCount + 1));

        for (int index = 0; index < orderCount; index++) {
            Map<Integer, String> report = member.expectMessage("43=Y|11=" + index + createFields(index));
            assertThat(report.containsKey(1)).isEqualTo(!createFields(index).isEmpty());
        }
        member.send("35=H|11=1|55=ACME|54=1");
        member.expectMessage("150=I" + createFields(1));
    }

    @Test
    void shouldKeepAMaxFloorThatOnlyALaterQuantityExceeds() {
        TestInitiator member = exchange.logOn("fix-1");
        member.sendOrder("11=A|38=500|111=500");
        member.expectMessage("150=0|111=500");

        member.sendOrder("35=G|11=B|41=A|38=400|111=400");
        member.expectMessage("150=5|38=400");
        member.sendOrder("35=G|11=C|41=B|38=5000|111=500");
        member.expectMessage("150=5|38=5000|111=500");
    }

    /** Some blocks of the message store have no attributes, and the others have some of the greatest length. */
    private static String createFields(int index) {
        return index % 3 == 0 || index / 300 == 2 ? "" : "|528=W|1=%032d|526=%036d".formatted(index, -index);
    }

    private TestInitiator logOnForContraMember(String username) {
        TestInitiator initiator = exchange.connect(username);
        initiator.sendLogon("5007=Y");
        initiator.expectMessage("35=A");
        return initiator;
    }
}
