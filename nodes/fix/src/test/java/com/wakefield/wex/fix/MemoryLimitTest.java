package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.message.WexTags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.testsupport.SimulatedNetwork;
import com.wakefield.wex.transport.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Member 1 uses up its share of the shard's memory in each test. Member 2 must be able to trade afterwards. */
class MemoryLimitTest {
    private static final int MAX_STATE_BYTES = 400_000;
    private static final int MAX_REQUEST_COUNT = 10_000;

    private final TestExchange exchange =
            new TestExchange(TestExchange.LOG_SIZES, Map.of("fix_state_bytes", Integer.toString(MAX_STATE_BYTES)));

    @AfterEach
    void verifyThatTheOtherMemberTrades() {
        try (exchange) {
            TestInitiator otherMember = exchange.logOn("fix-2");
            otherMember.enterOrder("11=A");
            otherMember.enterOrder("11=B");
            assertThat(getStateBytes()).isLessThan(MAX_STATE_BYTES);
        }
    }

    @Test
    void shouldRefuseTheOrdersButNotTheCancelsOfTheLargestSessionThroughAFailover() {
        TestInitiator member = logOnAndExceedShare();
        assertThat(getStateBytes()).isGreaterThan(MAX_STATE_BYTES / 2.0);

        exchange.killAndWipe(exchange.getFixPrimary());
        long reportCount = member.nextSeqNum - 2;
        member.logOnWithReset();
        for (int count = 0; count < reportCount; count++) {
            member.expectMessage("35=8|97=Y|11=" + count + "-without-a-counter");
        }

        for (int count = 0; count < 3_000; count++) {
            member.sendOrder("11=" + count + "-past-the-limit");
            member.expectMessage("150=8|5002=104");
        }
        member.send("35=F|11=cancel|41=0-without-a-counter");
        member.expectMessage("150=4");
    }

    @Test
    void shouldLimitTheClOrdIdsOfCancelsToo() {
        TestInitiator member = exchange.logOn("fix-1");

        for (int count = 0; count < MAX_REQUEST_COUNT; count++) {
            member.send("35=F|41=unknown|11=" + count + "-without-a-counter");
            member.expectMessage("35=9|5002=102");
        }
    }

    @Test
    void shouldLogOutADropCopyThatFollowsTooManyOpenOrders() {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.waitUntil(session::isLoggedIn);

        Map<Integer, String> message = Map.of();
        for (int orderId = 1; orderId < MAX_REQUEST_COUNT && !message.containsKey(FIX44Tags.Text); orderId++) {
            session.enter(orderId, Symbols.encode("ZETA"), Side.BUY, 1, Prices.parse("1"), TimeInForce.DAY);
            message = dropCopy.expectMessage("");
        }

        assertThat(message.get(FIX44Tags.Text)).contains("exceeded its share");
        dropCopy.reconnect();
        dropCopy.sendLogon("");
        dropCopy.expectLogout("exceeded its share");
    }

    @Test
    void shouldResumeADropCopyThatLogsOnAfterFallingBelowItsShare() {
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.waitUntil(session::isLoggedIn);
        long symbol = Symbols.encode("ZETA");
        // In each round, the last orders are reported when the burst has been applied, and its cancels have not.
        int orderId = 0;
        while (orderId < 10 * MAX_REQUEST_COUNT && !dropCopy.getConnection().isClosed()) {
            blockReplication(false, true);
            for (int count = 0; count < 100; count++) {
                session.enter(++orderId, symbol, Side.BUY, 1, Prices.parse("1"), TimeInForce.DAY);
            }
            exchange.runForMs(20);
            blockReplication(true, true);
            session.massCancel(++orderId, symbol);
            exchange.runForMs(20);
            blockReplication(true, false);
            exchange.runForMs(300);
            for (int count = 0; count < 20; count++) {
                session.enter(++orderId, Symbols.encode("ACME"), Side.BUY, 1, Prices.parse("1"), TimeInForce.DAY);
            }
            exchange.runForMs(20);
            blockReplication(false, false);
            exchange.runForMs(600);
        }
        assertThat(dropCopy.getConnection().isClosed()).isTrue();
        session.massCancel(Symbols.ALL);
        exchange.runForMs(100);
        long nextSeqNum =
                exchange.getFixState("fix-drop-copy-1").getMessageStore().getNextSeqNum();

        dropCopy.reconnect();
        dropCopy.sendLogon("");
        exchange.runForMs(1_000);

        assertThat(exchange.getFixState("fix-drop-copy-1").getMessageStore().getNextSeqNum())
                .isGreaterThan(nextSeqNum + 100);
    }

    @Test
    void shouldAnswerManyOrdersOfARestrictedSessionThatConfirmsNothing() {
        TestInitiator member = logOnAndExceedShare();

        for (int batch = 0; batch < 200; batch++) {
            IntStream.range(0, 100).forEach(index -> member.sendOrder("11=refused"));
            IntStream.range(0, 100).forEach(index -> member.expectMessage("150=8|5002=104"));
        }
    }

    /** Each change of the route takes memory. */
    @Test
    void shouldSlowDownARestrictedSessionThatKeepsGrowingAndStillRunItsCancel() {
        TestInitiator member = logOnAndExceedShare();
        member.skipHeartbeats();

        for (int batch = 0; batch < 60; batch++) {
            IntStream.range(0, 100).forEach(index -> member.sendOrder("11=refused|115=FIRM" + index % 2));
            exchange.runForMs(5);
        }
        member.send("35=F|11=cancel|41=0-without-a-counter");

        List<Map<Integer, String>> replies = new ArrayList<>(member.readMessagesFor(2_000));
        assertThat(replies).hasSizeBetween(3_000, 5_500);
        replies.addAll(member.readMessagesFor(30_000));
        assertThat(replies)
                .filteredOn(reply -> "4".equals(reply.get(FIX44Tags.ExecType)))
                .hasSize(1);
    }

    @Test
    void shouldNotDelayTheCancelsOfAThrottledSessionForItsLists() {
        TestInitiator member = logOnAndExceedShare();
        for (int count = 0; count < 5_000; count++) {
            member.sendOrder("11=refused|115=FIRM" + count % 2);
            exchange.runForMs(count % 100 == 0 ? 5 : 0);
        }
        member.readMessagesFor(20_000);
        member.send("35=x|320=list|559=4");
        member.readMessagesFor(50);

        for (int count = 0; count < 20; count++) {
            member.send("35=F|11=cancel-" + count + "|41=" + count + "-without-a-counter");
            assertThat(member.readMessagesFor(5))
                    .as("answers to cancel %d", count)
                    .hasSize(1);
        }
    }

    @Test
    void shouldRunAMemberWideMassCancelOnceOrRefuseIt() {
        TestInitiator member = logOnAndExceedShare();
        for (int count = 0; count < 1_000; count++) {
            member.send("35=q|530=1|55=ZETA|5012=Y|11=" + count);
            member.expectMessage("35=r|531=1");
        }

        member.send("35=q|530=1|55=ZETA|5012=Y|11=0|97=Y");
        member.expectMessage("35=r|531=0|5002=101");
        member.send("35=q|530=1|55=ZETA|5012=Y|11=new");
        member.expectMessage("35=r|531=0|5002=104");
        member.send("35=q|530=1|55=ZETA|11=own");
        member.expectMessage("35=r|531=1");
    }

    private TestInitiator logOnAndExceedShare() {
        TestInitiator member = exchange.logOn("fix-1");
        Map<Integer, String> reply = Map.of();
        for (int count = 0; count < MAX_REQUEST_COUNT && !reply.containsKey(WexTags.REASON_CODE); count++) {
            member.sendOrder("11=" + count + "-without-a-counter");
            reply = member.expectMessage("35=8");
        }
        assertThat(reply).containsEntry(WexTags.REASON_CODE, "104");
        return member;
    }

    private void blockReplication(boolean blocksEntries, boolean blocksAcks) {
        SimulatedNetwork network = exchange.getSimulation().getNetwork();
        String primaryHost = exchange.getFixPrimary().host();
        for (NodeConfig backup : exchange.getFixGateways(Node.Role.BACKUP)) {
            network.getLink(primaryHost, backup.host()).setBlocked(blocksEntries);
            network.getLink(backup.host(), primaryHost).setBlocked(blocksAcks);
        }
    }

    private double getStateBytes() {
        return RecordedMetrics.collectFrom(exchange.getNode(exchange.getFixPrimary()))
                .get("fix_state_bytes");
    }
}
