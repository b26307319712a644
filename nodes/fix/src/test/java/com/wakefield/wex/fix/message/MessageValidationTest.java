package com.wakefield.wex.fix.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The structure of a message, as the FIX 4.4 session specification has it checked. */
class MessageValidationTest {
    private static final String ORDER = "11=A|55=ACME|54=1|38=100|40=2|44=10|";

    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @CsvSource({
        "999=x, 371=999|373=0",
        "0=x, 371=0|373=0",
        "-1=x, 371=-1|373=0",
        "9999=x, 371=9999|373=0",
        "47=A, 371=47|373=0",
        "270=1, 371=270|373=2",
        "5006=1, 371=5006|373=2",
        "58=, 371=58|373=4",
        "21=4, 371=21|373=5",
        "167=BOO, 371=167|373=5",
        "18=6 ?, 371=18|373=5",
        "140=+1, 371=140|373=6",
        "126=20040415, 371=126|373=6",
        "60=20270230-10:00:00, 371=60|373=6",
        "355=a, 371=355|373=6",
        "354=2|355=a, 371=355|373=6",
        "354=1|355=abc|def, 371=355|373=6",
        "58=a|58=b, 371=58|373=13",
        "59=0|59=3, 371=59|373=13",
        "50=desk, 371=50|373=14",
        "93=1|89=a|58=a, 371=58|373=14",
        "10=000, 371=10|373=14",
        "453=1|447=D|448=A, 371=447|373=15",
        "453=1|448=A|452=1|447=D, 371=447|373=15",
        "448=A, 371=448|373=15",
        "453=2|448=A|58=a, 371=453|373=16",
        "453=1|448=A|448=B, 371=453|373=16",
        "453=1|448=A|802=2|523=a, 371=802|373=16",
        "386=3|336=PRE-OPEN|336=AFTER-HOURS, 371=386|373=16"
    })
    void shouldRejectAnInvalidOrderWithoutUsingItsClOrdId(String fields, String expectedReject) {
        member.sendVerbatim("D", ORDER + fields);

        member.expectMessage("35=3|45=2|372=D|" + expectedReject);
        member.enterOrder("11=A");
    }

    @ParameterizedTest
    @CsvSource({
        "453=2|448=A|447=D|452=1|802=2|523=a|803=1|523=b|448=B|452=3|21=1|58=text|15=USD|167=CS, 59=0",
        "386=0|453=0|110=1|111=100|210=100|75=20270108|22=8|48=ACME|461=ESXXXX|100=WEX|460=05, 59=0",
        "354=3|355=a|b|59=3, 59=3",
        "354=6|355=a|59=3, 59=0",
        "354=9|355=a|10=000||59=4, 59=4"
    })
    void shouldAcceptGroupsNeutralValuesAndDataThatContainsSoh(String fields, String expectedReply) {
        member.sendVerbatim("D", ORDER + fields);

        member.expectMessage("150=0|" + expectedReply);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"9999=x", "168=20300101-00:00:00", "54=Z", "38=", "50=desk", "453=3", "55=A|55=B", "355=a|b"})
    void shouldNotRefuseACancelForAFieldThatItDoesNotNeed(String fields) {
        member.enterOrder("11=A");
        member.sendVerbatim("F", "11=B|41=A|" + fields);
        member.expectMessage("150=4|41=A");

        member.sendVerbatim("q", "11=C|530=7|" + fields.replace("54=", "40="));
        member.expectMessage("35=r|531=7");
    }

    @ParameterizedTest
    @CsvSource({
        "35=*, 35=3|372=*|373=11",
        "35=ZZ, 35=3|372=ZZ|373=11",
        "35=8, 35=j|372=8|380=3",
        "35=U1, 35=j|372=U1|380=3",
        "35=0|999=x, 35=3|371=999|373=0",
        "35=0|55=ACME, 35=3|371=55|373=2",
        "35=0|56=, 35=3|371=56|373=4",
        "35=1, 35=3|371=112|373=1",
        "35=2|7=5|16=4, 35=3|371=16|373=5",
        "35=D|11=A|54=1|40=1, 35=3|371=55|373=1"
    })
    void shouldRejectAnInvalidMessageAndExpectTheNextNumber(String message, String expectedReply) {
        member.send(message);

        member.expectMessage("45=2|" + expectedReply);
        member.enterOrder("11=A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"00000000-00:00:00", "00000101-00:00:00", "20270108-24:00:00", "20270108-10:00:00.", "x"})
    void shouldKeepAMalformedSendingTimeFromAffectingOtherSessions(String sendingTime) {
        member.send("35=0|52=" + sendingTime);
        member.expectMessage("35=3|371=52|373=6");
        exchange.runForMs(2_000);

        exchange.logOn("fix-2").enterOrder("11=A");
        member.enterOrder("11=A");
    }

    @ParameterizedTest
    @CsvSource({
        "35=1|115=FIRM|116=a=b|144=NYC, 35=3|128=FIRM|129=a=b|145=NYC|58=tag 112 is missing",
        "35=1|128=FIRM|129=desk|145=NYC, 35=3|115=FIRM|116=desk|144=NYC",
        "35=1|50=trader|142=NYC, 35=3|57=trader|143=NYC",
        "35=0|115=FIRM|116=, 35=3|128=FIRM|371=116|373=4",
        "35=8|115=FIRM|57=desk, 35=j|128=FIRM|50=desk",
        "35=8|115=FIRM|11=A|17=E, 35=j|128=FIRM|379=E",
        "35=V|262=quotes, 35=j|372=V|379=quotes",
        "35=AB|11=A, 35=j|372=AB|379=A"
    })
    void shouldReverseTheRouteInARejectAndInItsResend(String message, String expectedReply) {
        member.send(message);
        member.expectMessage(expectedReply);

        member.send("35=2|7=2|16=2");
        member.expectMessage("43=Y|" + expectedReply);
    }

    @Test
    void shouldOmitARoutingFieldThatIsTooLongToStore() {
        member.send("35=1|115=FIRM|116=" + "x".repeat(200));

        assertThat(member.expectMessage("35=3|128=FIRM")).doesNotContainKey(FIX44Tags.DeliverToSubID);
    }

    @Test
    void shouldCheckOrigSendingTimeOfAMessageThatWasAlreadyReceived() {
        member.enterOrder("11=A");

        member.sendOrder("11=A|34=2|43=Y");
        member.expectMessage("35=3|45=2|371=122|373=1");
        member.enterOrder("11=B");

        member.sendOrder("11=A|34=2|43=Y|122=29990101-00:00:00");
        member.expectMessage("35=3|45=2|373=10");
        member.expectLogout("tag 122");
    }
}
