package com.wakefield.wex.simulator;

import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.DUPLICATE;
import static com.wakefield.wex.protocol.codec.ReportType.FILLED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClientScenarioTest extends ScriptedScenario {
    @Test
    void shouldExecuteOnceWhenAFilledOrderIsResentAfterAFailover() {
        RequestDecoder firstOffer = enterOrder(counterparty, Side.SELL);
        RequestDecoder secondOffer = enterOrder(counterparty, Side.SELL);
        blockLinks(gateways, List.of(trader));
        RequestDecoder order = enterOrder(trader, Side.BUY);
        assertThat(getReportTypes(counterparty, firstOffer)).containsExactly(ACCEPTED, FILLED);

        primary.crash();
        gateways.forEach(gateway -> gateway.getHost().losePower());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getReportTypes(trader, order)).isEmpty();
        simulation.getNetwork().heal();
        exchange.waitUntilRecovered();

        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED, FILLED, DUPLICATE);
        assertThat(getReportTypes(counterparty, secondOffer)).containsExactly(ACCEPTED);
    }

    @Test
    void shouldFailARunInWhichACancelWaitsForOverFiveSeconds() {
        blockLinks(gateways, List.of(trader));
        simulation.schedule(Duration.ofMillis(5_100).toNanos(), simulation.getNetwork()::heal);

        assertThatThrownBy(exchange::verifyAvailability).hasMessageContaining("waited for over 5000 ms");
    }

    @Test
    void shouldAnswerOnceWithoutARetryWhenThePrimaryFailsBeforeReplying() {
        blockLinks(List.of(primary), gateways);
        RequestDecoder order = enterOrder(trader, Side.BUY);

        primary.getHost().losePower();
        simulation.runFor(Duration.ofMillis(250));

        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED);
    }

    @Test
    void shouldFenceADelayedOrderOnceAStandbyHasLoggedIn() {
        RequestDecoder offer = enterOrder(counterparty, Side.SELL);
        trader.getProcess().pause();
        sendOrder(trader, Side.BUY);
        SimulatedProcess superseded = trader.detachProcess();
        exchange.waitUntilRecovered();

        superseded.resume();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(superseded.isAlive()).isFalse();
        assertThat(getReportTypes(counterparty, offer)).containsExactly(ACCEPTED);
    }

    @Test
    void shouldDeliverEveryFillToAMemberThatResumesReadingInAnIdleMarket() {
        int orderCount = 25_000;
        RequestDecoder lastOrder = sendOrder(trader, Side.BUY);
        for (int count = 2; count <= orderCount; count++) {
            lastOrder = count % 200 == 0 ? enterOrder(trader, Side.BUY) : sendOrder(trader, Side.BUY);
        }
        trader.getProcess().pause();
        counterparty.send(counterparty
                .getGenerator()
                .createLimitOrder(symbol, Side.SELL, 100 * orderCount, RequestGenerator.MID_PRICE, TimeInForce.DAY));
        simulation.runFor(Duration.ofMillis(500));

        trader.getProcess().resume();
        // Less than the timeout after which a gateway restarts a replay that does not advance.
        simulation.runFor(Duration.ofMillis(150));

        assertThat(getReportTypes(trader, lastOrder)).containsExactly(ACCEPTED, FILLED);
    }

    @Test
    void shouldMoveAMemberOffAGatewayThatCannotReachThePartition() {
        gateways.get(1).crash();
        simulation.runFor(Duration.ofSeconds(1));
        exchange.waitUntilRecovered();
        RequestDecoder order = enterOrder(trader, Side.BUY);

        blockLinks(replicas, List.of(gateways.get(0)));
        trader.send(trader.getGenerator().createCancel(order, 0));
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(getReportTypes(trader, order)).startsWith(ACCEPTED, CANCELED);
    }

    @Test
    void shouldCancelThroughTwoBackupsAtTheOnlyGateway() {
        gateways.get(1).crash();
        simulation.runFor(Duration.ofSeconds(1));
        RequestDecoder order = enterOrder(trader, Side.BUY);
        blockLinks(gateways, List.of(primary, backups.get(0)));
        blockLinks(List.of(primary), List.of(backups.get(1)));

        trader.send(trader.getGenerator().createCancel(order, 0));
        simulation.runFor(Duration.ofMillis(100));

        assertThat(getReportTypes(trader, order)).containsExactly(ACCEPTED, CANCELED);
    }

    @Test
    void shouldDelayNobodyWhileAMemberReceivesNothing() {
        blockLinks(gateways, List.of(counterparty));
        for (int round = 0; round < 100; round++) {
            for (int count = 0; count < 100; count++) {
                sendOrder(counterparty, count % 2 == 0 ? Side.BUY : Side.SELL);
            }
            assertOrdersAreAccepted(2);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PUBLISHER", "RELAY"})
    void shouldKeepTradingAndMarkBooksStaleWhileTheFeedIsFrozen(NodeKind kind) {
        cluster.getNodes(kind).forEach(node -> node.getProcess().pause());
        assertOrdersAreAccepted(500);
        assertThat(exchange.getSubscribers())
                .allMatch(subscriber -> subscriber.findBook(symbol).isStale());

        cluster.getNodes(kind).forEach(node -> node.getProcess().resume());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(exchange.getSubscribers()).allMatch(Subscriber::isCaughtUp);
    }

    @ParameterizedTest
    @EnumSource(names = {"PUBLISHER", "RELAY"})
    void shouldDelayNoOrderWhileTheSocketsOfAFrozenFeedFillUp(NodeKind kind) {
        cluster.getNodes(kind).forEach(node -> node.getProcess().pause());
        long startPosition = cluster.getMonitor(0).getSavedPosition();

        // Many times the socket buffers, and within the links' idle timeout.
        while (cluster.getMonitor(0).getSavedPosition() - startPosition < 600_000) {
            for (int count = 0; count < 200; count++) {
                sendOrder(counterparty, count % 2 == 0 ? Side.BUY : Side.SELL);
            }
            assertOrdersAreAccepted(2);
        }
    }

    @Test
    void shouldMakeASubscriberCurrentWithinASecondOfReadingAgain() {
        Subscriber subscriber = exchange.getSubscribers().get(0);
        subscriber.getProcess().pause();
        assertOrdersAreAccepted(1_000);
        assertThat(subscriber.isCaughtUp()).isFalse();

        subscriber.getProcess().resume();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(subscriber.isCaughtUp()).isTrue();
    }
}
