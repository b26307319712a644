package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.transport.node.Node;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A member reads slowly through a backup's proxy. */
class ReaderProgressTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldAcceptAnOrderAtABackupAfterMinutesOfSlowReading() {
        TestInitiator member = exchange.logOn(
                "fix-1", exchange.getFixGateways(Node.Role.BACKUP).get(0));
        member.getConnection().setReadEnabled(false);
        for (int index = 0; index < 20_000; index++) {
            member.send("35=H|11=unknown|55=ACME|54=1");
            exchange.runForMs(index % 10 == 0 ? 1 : 0);
        }
        for (int timeMs = 0; timeMs < 200_000; timeMs += 100) {
            member.limitNextRead(1_000);
            member.send("35=0");
            exchange.runForMs(100);
        }
        TestInitiator seller = exchange.logOn("fix-2");
        seller.enterOrder("11=sell|54=2");

        member.sendOrder("11=buy");

        assertThat(seller.readMessagesFor(100)).as("fills").hasSize(1);
    }
}
