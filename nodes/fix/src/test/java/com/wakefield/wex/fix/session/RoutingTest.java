package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A session that sends requests on behalf of other firms. */
class RoutingTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestInitiator hub = exchange.logOn("fix-1");

    @Test
    void shouldDeliverEachReportToItsFirmAfterAFailoverAndInAResend() {
        hub.sendOrder("11=A|115=ALPHA|116=desk");
        hub.expectMessage("150=0|11=A|128=ALPHA|129=desk");
        hub.sendOrder("11=own");
        assertThat(hub.expectMessage("150=0")).doesNotContainKey(FIX44Tags.DeliverToCompID);
        exchange.killAndRestart(exchange.getFixPrimary());
        exchange.waitUntilReady();
        hub.reconnect();
        hub.sendLogon("");
        assertThat(hub.expectMessage("35=A")).doesNotContainKey(FIX44Tags.DeliverToCompID);

        hub.sendOrder("11=B|115=BETA");
        hub.expectMessage("150=0|11=B|128=BETA");
        exchange.logOn("fix-2").enterOrder("11=sell|54=2");
        hub.expectMessage("150=F|11=A|128=ALPHA|129=desk");

        hub.send("35=2|7=2|16=3");
        hub.expectMessage("150=0|11=A|43=Y|128=ALPHA");
        assertThat(hub.expectMessage("11=own|43=Y")).doesNotContainKey(FIX44Tags.DeliverToCompID);
    }

    @Test
    void shouldDeliverEachAnswerToTheSenderOfItsRequest() {
        hub.enterOrder("11=A|115=ALPHA");

        hub.sendOrder("11=refused|55=NONE|115=BETA");
        hub.expectMessage("150=8|128=BETA");
        hub.sendOrder("35=G|11=replace|41=A|44=10.005|115=BETA");
        hub.expectMessage("35=9|128=BETA");
        hub.send("35=H|11=A|55=ACME|54=1|115=BETA");
        hub.expectMessage("150=I|128=BETA");
        hub.send("35=q|11=all|530=7|115=BETA");
        hub.expectMessage("150=4|128=ALPHA");
        hub.expectMessage("35=r|128=BETA");
        hub.send("35=q|11=bids|530=7|54=1|115=BETA");
        hub.expectMessage("35=r|128=BETA");
    }

    @Test
    void shouldAnswerAReplaceACancelAndARetryOnTheirOwnRoutes() {
        hub.enterOrder("11=A|115=ALPHA|50=TRADING");

        hub.sendOrder("35=G|11=B|41=A|38=200|115=ALPHA|50=RISK");
        hub.expectMessage("150=5|128=ALPHA|57=RISK");
        hub.sendOrder("11=A|97=Y|115=BETA");
        hub.expectMessage("150=I|128=BETA");
        exchange.logOn("fix-2").enterOrder("11=sell|54=2");
        hub.expectMessage("150=F|128=ALPHA|57=TRADING");
        hub.send("35=F|11=C|41=B|115=ALPHA|50=RISK");
        hub.expectMessage("150=4|128=ALPHA|57=RISK");
    }

    @Test
    void shouldNotRouteADropCopy() {
        hub.enterOrder("11=A|115=ALPHA");

        assertThat(exchange.logOn("fix-drop-copy-1").expectMessage("150=0"))
                .doesNotContainKey(FIX44Tags.DeliverToCompID);
    }

    @Test
    void shouldRejectOrdersButNotCancelsPastTheLimitOfRoutes() {
        for (int index = 0; index < 1_000; index++) {
            hub.enterOrder("11=" + index + "|115=FIRM" + index);
        }

        hub.sendOrder("11=refused|115=NEW");
        hub.expectMessage("35=3|371=115|128=NEW");
        hub.send("35=F|11=cancel|41=7|115=NEW");
        hub.expectMessage("150=4|128=FIRM7");
        hub.enterOrder("11=again|115=FIRM999");
    }
}
