package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@EnumSource(FeedTransport.class)
class FeedFailoverTest {
    private final FeedTransport transport;
    private SimulatedFeed feed;
    private List<VerifyingSubscriber> subscribers;

    FeedFailoverTest(FeedTransport transport) {
        this.transport = transport;
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"publisher-0-0", "relay-1-0", "relay-2-0"})
    void shouldMoveAwayFromADrainedNode(String nodeName) {
        startFeed(1);

        feed.getProcess(nodeName).execute(feed.getNode(nodeName)::startDrain);
        feed.waitUntil(feed.getNode(nodeName)::isDrained);
        feed.tradeFor(100);

        waitUntilAllAreCurrent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"replica-0-1", "publisher-0-0", "relay-1-0", "relay-2-0"})
    void shouldMoveAwayFromAKilledNode(String nodeName) {
        startFeed(1);

        feed.getProcess(nodeName).crash();
        feed.tradeFor(100);

        waitUntilAllAreCurrent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"replica-0-1", "publisher-0-0", "relay-1-0", "relay-2-0"})
    void shouldLeaveHalfOfTheCatchUpLimitAfterASilentFailure(String nodeName) {
        startFeed(1);

        feed.getProcess(nodeName).pause();
        feed.tradeFor(100);
        feed.runFor(400);

        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replica-", "publisher-", "relay-1-", "relay-2-"})
    void shouldMarkBooksStaleWhileAWholeTierIsFrozen(String namePrefix) {
        startFeed(1);
        List<SimulatedProcess> tier = feed.cluster.nodes().stream()
                .map(NodeConfig::name)
                .filter(name -> name.startsWith(namePrefix))
                .map(feed::getProcess)
                .toList();

        tier.forEach(SimulatedProcess::pause);
        feed.tradeFor(1_000);
        assertThat(subscribers).allMatch(VerifyingSubscriber::isEveryBookStale);
        feed.runFor(9_000);
        tier.forEach(SimulatedProcess::resume);

        waitUntilAllAreCurrent();
    }

    @Test
    void shouldReturnToARestartedParentWithoutStaleBooks() {
        startFeed(1);
        feed.getProcess("relay-1-0").crash();
        feed.tradeFor(600);
        long expectedStaleCount = subscribers.get(0).staleCount;

        feed.startNode("relay-1-0");
        feed.tradeFor(2_500);
        feed.getProcess("relay-1-1").crash();
        feed.tradeFor(100);

        waitUntilAllAreCurrent();
        assertThat(subscribers.get(0).staleCount).isEqualTo(expectedStaleCount);
    }

    @Test
    void shouldSendStaleMarksButNoStatusWhileARelayReplacesItsParent() {
        startFeed(1);
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);

        feed.getProcess("relay-1-0").crash();
        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
            feed.tradeFor(1);
            assertThat(subscriber.client.isReady()).isTrue();
        }

        assertThat(subscriber.markedCount).isPositive();
        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldTellSubscribersOfAnOutageThatLasts() {
        startFeed(1);

        Stream.of("relay-1-0", "relay-1-1").map(feed::getProcess).forEach(SimulatedProcess::crash);
        feed.tradeFor(310);
        assertThat(subscribers).noneMatch(subscriber -> subscriber.client.isReady());

        feed.startNode("relay-1-0");
        feed.waitUntil(() -> subscribers.stream().allMatch(subscriber -> subscriber.client.isReady()));
    }

    @Test
    void shouldLeaveARelayThatIsCutOffFromItsParents() {
        startFeed(1);

        feed.simulation.getNetwork().partition("relay-2-0", "relay-1-0");
        feed.simulation.getNetwork().partition("relay-2-0", "relay-1-1");
        feed.tradeFor(100);
        feed.runFor(650);

        assertThat(subscribers.get(0).staleCount).isPositive();
        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
    }

    @Test
    void shouldKeepSubscribersWhereTheyAreWhileEveryRelayLacksItsUpstream() {
        startFeed(1);
        List<Endpoint> expectedServers = getServers();

        Stream.of("publisher-0-0", "publisher-0-1").map(feed::getProcess).forEach(SimulatedProcess::crash);
        feed.tradeFor(2_000);
        feed.startNode("publisher-0-1");

        waitUntilAllAreCurrent();
        assertThat(getServers()).isEqualTo(expectedServers);
    }

    @Test
    void shouldLeaveAResponsiveReplicaThatGetsNoEntries() {
        startFeed(1);

        feed.getReplica(1).stopReplicating();
        feed.getReplica(2).stopReplicating();
        feed.tradeFor(100);
        feed.runFor(250);

        assertThat(subscribers).allMatch(subscriber -> subscriber.isCurrent() && subscriber.staleCount == 0);
    }

    @Test
    void shouldFailOverSoonAfterResumingOnAFrozenRelay() {
        startFeed(1);
        VerifyingSubscriber subscriber = subscribers.get(0);
        subscriber.setReadEnabled(false);
        feed.tradeFor(2_000);
        assertThat(subscriber.staleCount).isZero();

        feed.getProcess("relay-2-0").pause();
        subscriber.setReadEnabled(true);
        feed.runFor(500);

        assertThat(subscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldCatchUpAtTheThawAfterResumingInAFrozenTier() {
        startFeed(1);
        List<SimulatedProcess> tier = List.of(feed.getProcess("relay-2-0"), feed.getProcess("relay-2-1"));
        subscribers.forEach(subscriber -> subscriber.setReadEnabled(false));
        feed.tradeFor(2_000);

        tier.forEach(SimulatedProcess::pause);
        subscribers.forEach(subscriber -> subscriber.setReadEnabled(true));
        feed.tradeFor(1_000);
        feed.runFor(9_000);
        tier.forEach(SimulatedProcess::resume);
        feed.runFor(400);

        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
    }

    @Test
    void shouldLeaveARelayThatGetsNoPongs() {
        startFeed(1);

        feed.simulation.getNetwork().getLink("subscriber", "relay-2-0").setBlocked(true);
        feed.tradeFor(2_000);

        waitUntilAllAreCurrent();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void shouldLeaveAParentThatGetsNoSubscriptions(int tradingTimeMs) {
        feed = new SimulatedFeed(1, 2, 2);
        feed.transport = transport;
        feed.subscribeToAll(0, 1, 0);
        feed.tradeFor(200);

        feed.simulation.getNetwork().getLink("relay-2-0", "relay-1-0").setBlocked(true);
        VerifyingSubscriber deepSubscriber = feed.subscribeToAll(0, 10, 0);
        feed.tradeFor(tradingTimeMs);
        feed.runFor(900 - tradingTimeMs);

        assertThat(deepSubscriber.isCurrent()).isTrue();
    }

    @Test
    void shouldNotGoBackwardsOnARelayThatLags() {
        startFeed(1);
        for (String parent : List.of("relay-1-0", "relay-1-1")) {
            feed.simulation.getNetwork().getLink(parent, "relay-2-1").setBlocked(true);
        }
        TestClusters.SYMBOLS.forEach(symbol -> feed.partition.enterOrder(symbol, Side.BUY, 100, 100_000));
        feed.runFor(15);

        feed.getProcess("relay-2-0").crash();
        feed.runFor(205);

        assertThat(subscribers.get(0).client.isReady()).isTrue();
        assertThat(subscribers.get(0).isEveryBookStale()).isTrue();
        feed.simulation.getNetwork().heal();
        waitUntilAllAreCurrent();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void shouldShowOnlyTrueBooksThroughRandomFaults(long seed) {
        startFeed(seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<String> names = feed.cluster.nodes().stream().map(NodeConfig::name).toList();

        for (int step = 0; step < 60; step++) {
            String name = names.get(random.nextInt(names.size()));
            repairNode(name);
            switch (random.nextInt(6)) {
                case 0 -> feed.getProcess(name).crash();
                case 1 -> feed.getProcess(name).pause();
                case 2 -> feed.getProcess(name).getHost().losePower();
                default -> {}
            }
            feed.tradeFor(50);
            feed.runFor(random.nextInt(500));
        }
        names.forEach(this::repairNode);
        feed.simulation.runFor(Duration.ofSeconds(10));

        assertThat(subscribers).allMatch(VerifyingSubscriber::isCurrent);
    }

    private void startFeed(long seed) {
        feed = new SimulatedFeed(seed, 2, 2);
        feed.transport = transport;
        subscribers = List.of(feed.subscribeToAll(0, 10, 0), feed.subscribeToAll(1, 1, 20));
        feed.tradeFor(200);
    }

    private List<Endpoint> getServers() {
        return subscribers.stream()
                .map(subscriber -> subscriber.client.findServer())
                .toList();
    }

    private void repairNode(String name) {
        SimulatedProcess process = feed.getProcess(name);
        if (!process.isAlive()) {
            feed.startNode(name);
        } else if (process.isPaused()) {
            process.resume();
        }
    }

    private void waitUntilAllAreCurrent() {
        feed.waitUntil(() -> subscribers.stream().allMatch(VerifyingSubscriber::isCurrent));
    }
}
