package com.wakefield.wex.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.segment.RecordBuffer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas repair each other's output logs, so a day's bytes must not depend on the release or on a restart. */
class OutputFormatTest implements OutputAppender {
    private static final int ORDER_COUNT = 2_000;

    private final RecordBuffer entry = new RecordBuffer(LogRecord.MAX_LENGTH);
    private final Random random = new Random(1);
    private final CRC32C outputChecksum = new CRC32C();
    private long journalLength;
    private long outputLength;
    private long lastId;

    /** The figures of version 4 were recorded before there was a second encoding. */
    @ParameterizedTest
    @CsvSource({"4, 241133, 1269355957", "5, 229861, 4074318723"})
    void shouldStoreTheBytesOfTheVersionThatBeganTheDay(int firstVersion, long expectedLength, long expectedChecksum)
            throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        try (PartitionState state = new PartitionState(null)) {
            applyEntry(state, firstVersion, TestEntries.createEntry(List.of()));
            applyEntry(state, 5, TestEntries.createFirstEntry(2));
            applyOrders(state);
            state.writeSnapshot(new DataOutputStream(snapshot));
        }
        try (PartitionState state = new PartitionState(null)) {
            state.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
            applyOrders(state);
        }

        assertThat(List.of(outputLength, outputChecksum.getValue())).containsExactly(expectedLength, expectedChecksum);
    }

    @Override
    public long append(DirectBuffer payload, int offset, int length) {
        byte[] bytes = new byte[length];
        payload.getBytes(offset, bytes);
        outputChecksum.update(bytes);
        outputLength += length;
        return outputLength - length;
    }

    private void applyOrders(PartitionState state) {
        for (int count = 0; count < ORDER_COUNT; count++) {
            applyEntry(state, 5, TestEntries.createEntry(List.of(createOrder())));
        }
    }

    private DirectBuffer createOrder() {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Frame.allocate(input);
        boolean isBuy = ++lastId % 2 == 0;
        input.session(isBuy ? 1 : 2).loginNumber(1);
        Action action = lastId <= 10
                ? Action.ENTER
                : List.of(Action.ENTER, Action.ENTER, Action.REPLACE, Action.CANCEL)
                        .get(random.nextInt(4));
        input.request()
                .action(action)
                .requestId(lastId)
                .orderId(action == Action.CANCEL ? 0 : lastId)
                .firstOrderId(action == Action.ENTER ? 0 : lastId - 2)
                .symbol(TestEntries.SYMBOL);
        if (action != Action.CANCEL) {
            input.request()
                    .side(isBuy ? Side.BUY : Side.SELL)
                    .quantity(1 + random.nextInt(500))
                    .price(Prices.UNITS_PER_DOLLAR + 100 * random.nextInt(4));
        }
        return frame;
    }

    private void applyEntry(PartitionState state, int formatVersion, LogRecord source) {
        int length = source.getPayloadLength();
        entry.getBuffer().putBytes(LogRecord.HEADER_LENGTH, source.getBuffer(), source.getPayloadOffset(), length);
        LogRecord sealed = entry.seal(0, formatVersion, length, journalLength, 1, 100_000 * lastId, 0);
        journalLength = sealed.getEndPosition();
        state.apply(sealed, this);
    }
}
