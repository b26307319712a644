package com.wakefield.wex.marketdata.conflation;

import static com.wakefield.wex.marketdata.TestClusters.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FailoverOptions;
import com.wakefield.wex.client.feed.FeedConnector;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.marketdata.FeedTopology;
import com.wakefield.wex.marketdata.MockPartition;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.marketdata.VerifyingSubscriber;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookUpdateDecoder;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.Credentials;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(FeedTransport.class)
class ConflatedFeedTest {
    private final SimulatedFeed feed = new SimulatedFeed(1, 1, 1, 1);

    ConflatedFeedTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "10,0", "1,100", "10,100"})
    void shouldDeliverOnlyTrueBooksThroughThreeTiers(int depth, int intervalMs) {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, depth, intervalMs);

        feed.tradeFor(2_000);
        feed.waitUntil(subscriber::isCurrent);

        assertThat(subscriber.client.findBook(ACME).getTradeCount()).isPositive();
        assertThat(subscriber.staleCount).isZero();
    }

    @Test
    void shouldSendEachBookAtMostOncePerInterval() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 250);
        subscriber.updateCount = 0;

        feed.tradeFor(2_000);

        assertThat(subscriber.updateCount).isBetween(70, 80);
    }

    @Test
    void shouldStartWithTheCurrentBookWithoutWaitingForTheInterval() {
        feed.tradeFor(100);
        feed.runFor(20);

        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 60_000);

        assertThat(subscriber.updateCount).isEqualTo(TestClusters.SYMBOLS.size());
    }

    @Test
    void shouldShowNoBookBeforeAnImageThatIsDelayedDuringABurst() {
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 0);
        feed.getProcess("relay-1-0").pause();
        subscriber.subscribe(ACME);
        feed.tradeFor(200);
        assertThat(subscriber.client.findBook(ACME)).isNull();

        feed.getProcess("relay-1-0").resume();
        feed.tradeFor(200);

        feed.waitUntil(subscriber::isCurrent);
    }

    @Test
    void shouldNotQueueUpdatesForAReaderThatStallsThroughASweep() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 100);
        feed.tradeFor(2_000);

        subscriber.process.pause();
        subscriber.updateCount = 0;
        feed.partition.enterOrder(ACME, Side.BUY, 1_000_000, 200_000);
        feed.tradeFor(5_000);
        subscriber.process.resume();
        feed.waitUntil(subscriber::isCurrent);

        assertThat(subscriber.updateCount)
                .as("updates read, of 500 without credit")
                .isLessThan(100);
    }

    @Test
    void shouldReportTheTimeOfTheOldestConflatedEvent() {
        VerifyingSubscriber immediate = feed.subscribeToAll(0, 1, 0);
        VerifyingSubscriber conflated = feed.subscribeToAll(0, 1, 500);
        feed.partition.enterOrder(ACME, Side.BUY, 100, 100_000);
        feed.waitUntil(conflated::isCurrent);

        feed.partition.enterOrder(ACME, Side.BUY, 200, 100_000);
        feed.waitUntil(immediate::isCurrent);
        long expectedTimestampNs = immediate.client.findBook(ACME).getTimestampNs();
        feed.partition.enterOrder(ACME, Side.BUY, 300, 100_000);
        feed.waitUntil(conflated::isCurrent);

        assertThat(conflated.lastChangedSinceNs)
                .isEqualTo(expectedTimestampNs)
                .isLessThan(conflated.client.findBook(ACME).getTimestampNs());
    }

    @Test
    void shouldNotServeACachedBookAfterItsLastSubscriberHasLeft() {
        VerifyingSubscriber first = feed.subscribeToAll(0, 10, 0);
        first.process.execute(() -> first.client.unsubscribe(Symbols.ALL));
        feed.tradeFor(200);
        feed.runFor(20);

        VerifyingSubscriber second = feed.subscribeToAll(0, 10, 0);

        assertThat(first.updateCount).isEqualTo(TestClusters.SYMBOLS.size());
        assertThat(second.updateCount).isEqualTo(TestClusters.SYMBOLS.size());
    }

    @Test
    void shouldShowTrueBooksWhileTenLevelSubscribersComeAndGo() {
        VerifyingSubscriber top = feed.subscribeToAll(0, 1, 0);
        VerifyingSubscriber deep = feed.startSubscriber(0, 10, 0);

        for (int step = 0; step < 100; step++) {
            deep.subscribe(ACME);
            feed.tradeFor(step % 23);
            deep.process.execute(() -> deep.client.unsubscribe(ACME));
            feed.tradeFor(step % 7 * 5);
        }
        deep.subscribe(ACME);

        feed.waitUntil(() -> top.isCurrent() && deep.isCurrent());
        assertThat(top.staleCount).isZero();
    }

    @Test
    void shouldShowAHaltAndTheClose() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 100);

        feed.partition.appendControlInput(ControlInputs.encodeHalt(ACME, true));
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.findBook(ACME).getStatus()).isEqualTo(TradingStatus.HALTED);

        feed.partition.appendControlInput(ControlInputs.encodeMarketHours(false));
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.findBook(ACME).getStatus()).isEqualTo(TradingStatus.CLOSED);
    }

    @Test
    void shouldShowAHaltAsClosedToAClientOfTheFirstBookFormat() {
        Book book = new Book(ACME);
        FeedConnector.Handler handler = new FeedConnector.Handler() {
            @Override
            public void onActivate(Connection connection) {
                connection.append(new OpenFeedEncoder()).intervalMs(0).depth((short) 1);
                connection.append(new SubscribeBookEncoder()).symbol(ACME).minSequence(0);
            }

            @Override
            public void onFrame(Connection connection, Frame frame) {
                BookUpdateDecoder update = frame.decode(new BookUpdateDecoder());
                new BookCodec()
                        .applyUpdate(
                                frame.getBuffer(),
                                frame.getPayloadOffset(update),
                                frame.getPayloadLength(update),
                                book);
            }
        };
        new FeedConnector(
                feed.simulation.startProcess("subscriber").getLoop(),
                new FeedTopology(feed.cluster).getEdgeRelays(0),
                TestClusters.FEED_CREDENTIALS,
                MockPartition.TRADING_DAY,
                FailoverOptions.DEFAULTS,
                handler);

        feed.partition.appendControlInput(ControlInputs.encodeHalt(ACME, true));

        feed.waitUntil(() -> book.getSequence() == 1);
        assertThat(book.getStatus()).isEqualTo(TradingStatus.CLOSED);
    }

    @Test
    void shouldServeASymbolThatIsListedDuringTheDay() {
        long symbol = Symbols.encode("IPO");
        VerifyingSubscriber subscriberOfAll = feed.subscribeToAll(0, 1, 0);
        VerifyingSubscriber lateSubscriber = feed.startSubscriber(0, 10, 0);

        feed.partition.appendControlInput(ControlInputs.encodeSymbolRules(symbol, 100_000, 0), symbol);
        feed.partition.enterOrder(symbol, Side.BUY, 100, 100_000);

        feed.waitUntil(() -> subscriberOfAll.client.findBook(symbol) != null);
        lateSubscriber.subscribe(symbol);
        feed.waitUntil(lateSubscriber::isCurrent);
        assertThat(lateSubscriber.client.findBook(symbol).getBids().getQuantity(0))
                .isEqualTo(100);
    }

    @Test
    void shouldStartASubscriptionThatPrecededTheListing() {
        long symbol = Symbols.encode("IPO");
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 10, 0);
        subscriber.subscribe(symbol);
        feed.waitUntil(() -> subscriber.errors.contains("IPO: UNKNOWN_SYMBOL"));

        feed.partition.appendControlInput(ControlInputs.encodeSymbolRules(symbol, 100_000, 0), symbol);
        feed.partition.enterOrder(symbol, Side.BUY, 100, 100_000);
        feed.runFor(50);

        assertThat(subscriber.client.findBook(symbol).getBids().getQuantity(0)).isEqualTo(100);
    }

    @Test
    void shouldDisconnectASubscriberWhoseAccountIsRemoved() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 0);

        feed.removeAllAccounts();
        feed.runFor(1_000);

        assertThat(subscriber.errors).startsWith(FeedLimits.ACCOUNT_CHANGED, "unknown username or wrong password");
        assertThat(feed.getNode("relay-3-0").isReady()).isTrue();
    }

    @Test
    void shouldRejectAnUnknownSymbolAndServeTheOthers() {
        VerifyingSubscriber subscriber = feed.startSubscriber(0, 1, 0);

        subscriber.subscribe(Symbols.encode("MISSING"));
        subscriber.subscribe(ACME);
        feed.waitUntil(subscriber::isCurrent);

        assertThat(subscriber.errors).containsExactly("MISSING: UNKNOWN_SYMBOL");
    }

    @ParameterizedTest
    @CsvSource({
        "feed-1,wrong,20270108,unknown username or wrong password",
        "itch-1,Password,20270108,unknown username or wrong password",
        "feed-1,feed-password,20270107,trading day is 20270108"
    })
    void shouldRefuseAnInvalidLogin(String username, String password, int tradingDay, String expectedError) {
        VerifyingSubscriber subscriber = new VerifyingSubscriber(
                feed,
                new FeedOptions(
                        new FeedTopology(feed.cluster).getEdgeRelays(0),
                        new Credentials(username, password),
                        tradingDay,
                        new Conflation(1, 0)));

        subscriber.subscribe(ACME);
        feed.runFor(1_000);

        assertThat(subscriber.errors).isNotEmpty().allMatch(error -> error.contains(expectedError));
        assertThat(subscriber.refusals).singleElement().asString().contains(expectedError);
        assertThat(subscriber.updateCount).isZero();
    }
}
