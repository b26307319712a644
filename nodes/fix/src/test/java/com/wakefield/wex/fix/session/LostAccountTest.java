package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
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
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

        enterBid("native-1");

        dropCopy.expectMessage("150=0|11=7");
    }

    @ParameterizedTest
    @CsvSource({"fix-1, false", "fix-1, true", "native-1, false", "native-1, true"})
    void shouldCancelTheVoidFillOfTheLostSessionOnceOnEachDropCopy(String username, boolean keepsOrder) {
        List<Account> accounts = addAccount("member-1", AccessProtocol.FIX_DROP_COPY);
        exchange.changeConfig(accounts, List.of());
        List<TestInitiator> dropCopies = List.of(exchange.logOn("fix-drop-copy-1"), exchange.logOn("added"));
        TestInitiator seller = exchange.logOn("fix-2");
        long startPosition = readJournalEnd();
        enterBid(username);
        long keptPosition = keepsOrder ? readJournalEnd() : startPosition;
        seller.enterOrder("11=S|54=2|38=40");
        dropCopies.forEach(dropCopy -> List.of("150=0", "150=F").forEach(dropCopy::expectMessage));
        accounts.remove(exchange.getAccount(username));
        exchange.getProcesses(exchange.getConfig().getFixGateways(0)).forEach(SimulatedProcess::crash);
        exchange.changeConfig(accounts, List.of());
        exchange.recoverReplicaSet(
                exchange.getConfig().getReplicas(0), keptPosition, ControlInputs.encodeAudit(1, "operator", "promote"));

        Map<TestInitiator, Long> nextSeqNums = new HashMap<>();
        for (int expectedCount : new int[] {1, 0}) {
            restartShardWithAccounts(accounts);

            for (TestInitiator dropCopy : dropCopies) {
                dropCopy.reconnect();
                dropCopy.sendLogon("|789=" + nextSeqNums.getOrDefault(dropCopy, 4L));
                List<Map<Integer, String>> messages = dropCopy.readMessagesFor(3_000);
                nextSeqNums.put(
                        dropCopy,
                        messages.stream()
                                        .mapToLong(message -> Long.parseLong(message.get(FIX44Tags.MsgSeqNum)))
                                        .max()
                                        .orElseThrow()
                                + 1);
                assertThat(messages)
                        .filteredOn(message -> "H".equals(message.get(FIX44Tags.ExecType)))
                        .hasSize(expectedCount)
                        .allMatch(message -> message.get(FIX44Tags.LastQty).equals("40"));
            }
        }
    }

    private void enterBid(String username) {
        if (exchange.getAccount(username).protocol().isFix()) {
            exchange.logOn(username).enterOrder("11=7");
            return;
        }
        TradingSession session =
                exchange.logInNatively(exchange.getAccount(username).credentials(), report -> {});
        exchange.runForMs(100);
        session.enter(7, Symbols.encode("ACME"), Side.BUY, 100, Prices.parse("10"), TimeInForce.DAY);
        exchange.runForMs(100);
        session.close();
    }

    private long readJournalEnd() {
        exchange.runForMs(100);
        return JournalSummary.read(
                        exchange.getDisk(exchange.getConfig().getReplicas(0).get(0)), TestExchange.LOG_SIZES)
                .getIntactPosition();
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
