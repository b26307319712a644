package com.wakefield.wex.marketdata.conflation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A node whose writes take longer than the interval of its subscribers. */
class OverloadTest {
    private static final int SUBSCRIBER_COUNT = 500;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.startProcess("relay");
    private final Conflator conflator =
            new Conflator(process.getLoop(), Listings.generate(1), topicIndex -> {}, FeedLimits.DEFAULTS);
    private final EncodingCache encodings =
            new EncodingCache(conflator.getTopics(), (symbol, book) -> new UnsafeBuffer(new byte[1]));
    private long writeCostNs;

    @Test
    void shouldLengthenEveryIntervalAlikeAndAnnounceItUntilTheOverloadEnds() {
        List<Subscriber> subscribers =
                Stream.generate(Subscriber::new).limit(SUBSCRIBER_COUNT).toList();
        process.getLoop()
                .createTimer(() -> conflator.publishBook(0, new Book(0), Book.TOP_DEPTH, 0))
                .scheduleRepeating(MILLISECONDS.toNanos(1));
        writeCostNs = MILLISECONDS.toNanos(250) / SUBSCRIBER_COUNT;

        simulation.runFor(Duration.ofSeconds(10));
        assertThat(subscribers).allSatisfy(subscriber -> {
            assertThat(subscriber.bookCount).isBetween(37, 43);
            assertThat(subscriber.session.getIntervalMs()).isBetween(200, 350);
        });

        writeCostNs = 0;
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(subscribers).allMatch(subscriber -> subscriber.session.getIntervalMs() == 100);
    }

    private final class Subscriber implements UpdateSink {
        private final SubscriberSession session = conflator.openSession(
                new Conflation(1, 100),
                encodings,
                this,
                conflator.getAccountQuotas().tryReserve("feed-1"));
        private int bookCount;

        Subscriber() {
            session.getRequests().subscribe(Symbols.ALL, 0);
        }

        @Override
        public void sendBook(DirectBuffer encodedBook, long changedSinceNs) {
            bookCount++;
            process.chargeCpuTime(writeCostNs);
        }

        @Override
        public void sendConfirmation(long timeNs) {}

        @Override
        public void sendPing(long position) {}

        @Override
        public void flush() {}

        @Override
        public void sendRejection(long symbol, SubscribeRejectReason reason) {
            throw new AssertionError("a subscription was rejected: " + reason);
        }
    }
}
