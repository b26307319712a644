package com.wakefield.wex.marketdata.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.FeedLimits;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.EventLoop;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A parent's batch against a child's. The tests of the relay tree cover them on real links. */
class DifferenceBatchTest {
    private static final int TOPIC_INDEX = 0;

    private final EventLoop loop = new Simulation(1).startProcess("relay").getLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Conflator parent = createConflator();
    private final Conflator child = createConflator();
    private final ChildTopics childTopics = new ChildTopics(parent.getTopics());
    private final DifferenceBatch sender = new DifferenceBatch(parent);
    private final DifferenceBatch receiver = new DifferenceBatch(child);
    private long sequence;

    @BeforeEach
    void subscribe() {
        childTopics.subscribe(TOPIC_INDEX, TOPIC_INDEX, Book.MAX_DEPTH, 0, 0);
    }

    @Test
    void shouldRebuildEveryBookHoweverManyVersionsAreSkipped() {
        for (int step = 0; step < 500; step++) {
            IntStream.rangeClosed(0, step % 50).forEach(index -> publishRandomBook());

            applyFrame(encodeFrame());

            assertThat(describeBook(child)).isEqualTo(describeBook(parent));
        }
    }

    @Test
    void shouldRefuseEveryFlippedBitAndEveryTruncation() {
        String expected = describeBook(child);
        publishRandomBook();
        byte[] frame = encodeFrame();

        for (int bitIndex = Frame.HEADER_LENGTH * Byte.SIZE; bitIndex < frame.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = frame.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> applyFrame(damaged)).isInstanceOf(ProtocolException.class);
        }
        for (short length = Frame.HEADER_LENGTH; length < frame.length; length++) {
            byte[] truncated = Arrays.copyOf(frame, length);
            new UnsafeBuffer(truncated).putShort(0, length, ByteOrder.LITTLE_ENDIAN);
            assertThatThrownBy(() -> applyFrame(truncated)).isInstanceOf(ProtocolException.class);
        }
        assertThat(describeBook(child)).isEqualTo(expected);
    }

    @Test
    void shouldRefuseADifferenceFromAnotherBase() {
        publishRandomBook();
        encodeFrame();
        publishRandomBook();

        assertThatThrownBy(() -> applyFrame(encodeFrame())).hasMessageEndingWith("has base sequence 1, expected 0");
    }

    private Conflator createConflator() {
        return new Conflator(loop, Listings.generate(1), topicIndex -> {}, FeedLimits.DEFAULTS);
    }

    private byte[] encodeFrame() {
        DirectBuffer frame = sender.encodeFrame(childTopics, new int[] {TOPIC_INDEX}, 1);
        return Arrays.copyOf(frame.byteArray(), frame.capacity());
    }

    private void applyFrame(byte[] frame) {
        receiver.applyBooks(new Frame().wrap(new UnsafeBuffer(frame), 0));
    }

    private static String describeBook(Conflator conflator) {
        Book book = conflator.getTopics().readBook(TOPIC_INDEX, Book.MAX_DEPTH);
        return book + " at " + book.getTimestampNs();
    }

    private void publishRandomBook() {
        Book book = new Book(1);
        book.setLastEvent(++sequence, random.nextLong());
        book.setTrades(100 * sequence, sequence, Prices.MAX_PRICE, MarketRules.MAX_QUANTITY);
        random.ints(random.nextInt(30), 1, 14)
                .distinct()
                .sorted()
                .limit(Book.MAX_DEPTH)
                .forEach(ticks -> {
                    book.getBids().addLevel(100_000 - 100 * ticks, 100L * random.nextInt(1, 3), 1);
                    book.getAsks().addLevel(100_000 + 100 * ticks, Long.MAX_VALUE, random.nextInt(1, 3));
                });
        parent.publishBook(TOPIC_INDEX, book, Book.MAX_DEPTH, 0);
    }
}
