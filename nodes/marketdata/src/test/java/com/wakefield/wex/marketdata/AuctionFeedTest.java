package com.wakefield.wex.marketdata;

import static com.wakefield.wex.marketdata.TestClusters.ACME;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.BookCodec;
import com.wakefield.wex.client.feed.TradingStatus;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.AuctionType;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A {@link VerifyingSubscriber} compares each book, with its imbalance, with that of the reference book. */
class AuctionFeedTest {
    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, new MockPartition(TestClusters.LISTINGS), 1);

    @Test
    void shouldShowThePriceBandsOnlyInContinuousTrading() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 0);
        feed.partition.appendControlInput(ControlInputs.encodeReferencePrice(ACME, Prices.parse("10")));
        feed.partition.appendControlInput(ControlInputs.encodeSymbolRules(ACME, 0, 0, HaltReason.NONE, 2));
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.findBook(ACME).toString()).contains("bands 9.00-11.00");

        feed.partition.appendControlInput(AuctionInputs.encodeHalt(ACME, HaltReason.NONE));
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.findBook(ACME).getUpperBand()).isZero();
    }

    @Test
    void shouldShowTheReasonAndTheImbalanceUntilTheReopening() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 1, 0);
        collectOrders();
        feed.waitUntil(subscriber::isCurrent);

        Book book = subscriber.client.findBook(ACME);
        assertThat(book.getStatus()).isEqualTo(TradingStatus.REOPENING);
        assertThat(book.getHaltReason()).isEqualTo(HaltReason.NEWS_PENDING);
        assertThat(book.getImbalance()).hasToString("REOPENING 200@9.90 surplus -100");

        feed.partition.appendControlInput(AuctionInputs.encodeStep());
        feed.waitUntil(subscriber::isCurrent);
        assertThat(book.toString()).contains("TRADING", "volume 200").doesNotContain("NEWS", "surplus");
    }

    @Test
    void shouldShowOnlyTheBooksBeforeAndAfterAnAuctionOfSeveralSteps() {
        VerifyingSubscriber subscriber = feed.subscribeToAll(0, 10, 0);
        feed.partition.appendControlInput(
                ControlInputs.encodePartitionRules(new PartitionRules(MarketRules.VERSION, 100, 100, 1)));
        collectOrders();
        feed.waitUntil(subscriber::isCurrent);

        feed.partition.appendControlInput(AuctionInputs.encodeStep());
        feed.partition.appendControlInput(AuctionInputs.encodeStep());
        feed.runFor(100);
        assertThat(subscriber.client.findBook(ACME).getVolume()).isZero();

        feed.partition.appendControlInput(AuctionInputs.encodeStep());
        feed.waitUntil(subscriber::isCurrent);
        assertThat(subscriber.client.findBook(ACME).getVolume()).isEqualTo(200);
    }

    @Test
    void shouldShowAReopeningAsAHaltInTheSecondBookFormat() {
        Book book = new Book(ACME);
        book.setStatus(TradingStatus.REOPENING);
        book.setHaltReason(HaltReason.VOLATILITY);
        book.getImbalance().set(AuctionType.REOPENING, 1, 1, 1);

        BookCodec.downgradeBook(book, 2);

        assertThat(book.getStatusWord()).isEqualTo(TradingStatus.HALTED.getCode());
    }

    private void collectOrders() {
        feed.partition.appendControlInput(AuctionInputs.encodeHalt(ACME, HaltReason.NEWS_PENDING));
        feed.partition.appendControlInput(AuctionInputs.encodeResumption(ACME, 1));
        feed.partition.enterOrder(ACME, Side.BUY, 100, 101_000);
        feed.partition.enterOrder(ACME, Side.BUY, 100, 101_000);
        feed.partition.enterOrder(ACME, Side.SELL, 300, 99_000);
        feed.partition.appendControlInput(AuctionInputs.encodeTimer(0));
        feed.partition.appendControlInput(AuctionInputs.encodeTimer(1_000_000));
    }
}
