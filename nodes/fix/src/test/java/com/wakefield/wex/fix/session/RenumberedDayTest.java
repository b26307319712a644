package com.wakefield.wex.fix.session;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The day's date may have begun before, in a cluster that is lost. */
class RenumberedDayTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldRequireAResetOnlyOfAnEngineThatHasSequenceNumbers() {
        ClusterConfig config = exchange.getConfig();
        ClusterConfig renumbered = new ClusterConfig(
                config.day(),
                config.settings(),
                config.nodes(),
                config.listings(),
                config.accounts(),
                config.clusterSecret(),
                config.tls(),
                config.members(),
                config.removedSessions(),
                List.of(new MarketCommand(MarketCommand.Action.RENUMBER, "1")),
                config.renamedSymbols(),
                config.revision());
        FixGatewayNode primary = (FixGatewayNode) exchange.getNode(exchange.getFixPrimary());
        exchange.getProcess(exchange.getFixPrimary()).execute(() -> primary.onConfigChange(renumbered));
        TestInitiator member = exchange.connect("fix-1");

        member.nextSeqNum = 7;
        member.sendLogon("");

        member.expectLogout("log on with ResetSeqNumFlag");
        member.logOnWithReset();
        exchange.logOn("fix-2").enterOrder("11=A");
    }
}
