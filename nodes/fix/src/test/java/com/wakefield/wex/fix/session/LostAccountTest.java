package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A promotion can keep a session in a shard's journal, and lose the change that has added its account. */
class LostAccountTest {
    private static final int SESSION = 100;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final List<Account> keptAccounts = exchange.getConfig().accounts();

    @ParameterizedTest
    @CsvSource({
        "FIX, member-2, FIX",
        "FIX, member-1, FIX_DROP_COPY",
        "FIX_DROP_COPY, member-2, FIX_DROP_COPY",
        "FIX_DROP_COPY, member-1, FIX"
    })
    void shouldNotGiveTheSessionToAnotherAccount(AccessProtocol lostProtocol, String member, AccessProtocol protocol) {
        exchange.changeConfig(addAccount("member-1", lostProtocol), List.of());
        exchange.logOn("added");
        restartShardWithAccounts(addAccount(member, protocol));
        TestInitiator newcomer = exchange.connect("added");

        newcomer.sendLogon("|141=Y");

        newcomer.expectDisconnectWithoutMessage();
        assertThat(exchange.getFixState("added").getLoginNumber()).isEqualTo(1);
    }

    @Test
    void shouldServeADropCopyThatHasReadTheLostSession() {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        exchange.logOn("fix-1").enterOrder("11=A");
        dropCopy.expectMessage("150=0|11=A");
        Account lost = exchange.getAccount("fix-1");
        restartShardWithAccounts(
                keptAccounts.stream().filter(account -> !account.equals(lost)).toList());
        dropCopy.reconnect();
        dropCopy.sendLogon("");
        dropCopy.expectMessage("35=A");

        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.runForMs(100);
        session.enter(7, Symbols.encode("ACME"), Side.BUY, 100, Prices.parse("10"), TimeInForce.DAY);

        dropCopy.expectMessage("150=0|11=7");
    }

    private List<Account> addAccount(String member, AccessProtocol protocol) {
        List<Account> accounts = new ArrayList<>(keptAccounts);
        accounts.add(new Account(SESSION, member, protocol, new Credentials("added", "password")));
        return accounts;
    }

    private void restartShardWithAccounts(List<Account> accounts) {
        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::crash);
        exchange.changeConfig(accounts, List.of());
        exchange.getConfig().getNodes(NodeKind.GATEWAY).forEach(exchange::killAndRestart);
        exchange.getConfig().getFixGateways(0).forEach(exchange::startNode);
        exchange.waitUntilReady();
    }
}
