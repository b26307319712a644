package com.wakefield.wex.fix.message;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.List;
import org.junit.jupiter.api.Test;

class MalformedInputTest {
    private static final List<String> MESSAGES = List.of(
            TestInitiator.formatOrder(""),
            TestInitiator.formatOrder("35=G|41=0"),
            "35=F|41=0",
            "35=q|530=1|55=ZETA",
            "35=H|54=1|55=ACME",
            "35=AF|584=A|585=1|55=ACME",
            "35=x|320=A|559=4",
            "35=1|112=test",
            "35=2|7=1|16=3",
            "35=4|123=Y|36=1",
            "35=A|98=0|108=1",
            "35=0",
            "35=5");
    private static final List<Integer> TAGS = List.of(
            0, 7, 11, 16, 18, 34, 35, 36, 38, 40, 41, 43, 44, 49, 52, 54, 55, 59, 97, 108, 110, 112, 122, 123, 141, 530,
            263, 320, 559, 584, 585, 789, 790, 5005, 5006, -1);
    private static final List<String> VALUES = List.of(
            "",
            "0",
            "1",
            "7",
            "Y",
            "-",
            "-1",
            ".",
            "1.2.3",
            "\u00ff",
            "\0",
            "a\nb",
            "9".repeat(18),
            "9".repeat(30),
            "x".repeat(200),
            "x".repeat(1_500));

    @Test
    void shouldSendOnlyValidFixAndKeepServingWhateverTheFieldsHold() {
        try (TestExchange exchange = new TestExchange()) {
            TestInitiator otherMember = exchange.logOn("fix-2");
            TestInitiator member = exchange.logOn("fix-1");

            for (int count = 0; count < 3_000; count++) {
                String field = exchange.pickRandom(TAGS) + "=" + exchange.pickRandom(VALUES);
                if (member.getConnection().isClosed() || count % 20 == 19) {
                    member.reconnect();
                    member.nextSeqNum = 1;
                    member.sendLogon("141=Y|" + field);
                } else {
                    member.send(exchange.pickRandom(MESSAGES) + "|11=" + count + "|" + field);
                }
                exchange.runForMs(1);
            }

            otherMember.enterOrder("11=A");
        }
    }
}
