package com.wakefield.wex.server;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.LogRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class EarlierJournalClientTest {
    private static final int ENTRY_LENGTH = LogRecord.HEADER_LENGTH;

    @Test
    void shouldNotTakeEntriesThatOnlyOneReplicaHas() {
        assertThat(countCommonEntries(createEntries(1, 1))).isEmpty();
        assertThat(countCommonEntries(createEntries(1, 1), createEntries())).isEmpty();
        assertThat(countCommonEntries(createEntries(1), createEntries(2))).isEmpty();
    }

    @Test
    void shouldTakeTheEntriesBeforeTheFirstDifference() {
        assertThat(countCommonEntries(createEntries(1, 1, 1), createEntries(1, 1, 2)))
                .contains(2);
        assertThat(countCommonEntries(createEntries(1), createEntries(1, 2))).contains(1);
        assertThat(countCommonEntries(createEntries(1, 2), createEntries(1))).contains(1);
    }

    @Test
    void shouldFollowTheTwoReplicasThatAgree() {
        assertThat(countCommonEntries(createEntries(2, 2), createEntries(1), createEntries(2, 2)))
                .contains(2);
        assertThat(countCommonEntries(createEntries(), createEntries(1), createEntries()))
                .contains(0);
    }

    private static Optional<Integer> countCommonEntries(byte[]... replies) {
        Optional<Integer> length =
                EarlierJournalClient.findCommonEntries(List.of(replies)).map(DirectBuffer::capacity);
        assertThat(length.orElse(0) % ENTRY_LENGTH).isZero();
        return length.map(value -> value / ENTRY_LENGTH);
    }

    private static byte[] createEntries(long... epochs) {
        ByteBuffer entries = ByteBuffer.allocate(epochs.length * ENTRY_LENGTH).order(LITTLE_ENDIAN);
        for (int index = 0; index < epochs.length; index++) {
            entries.putInt(index * ENTRY_LENGTH + LogRecord.LENGTH_OFFSET, ENTRY_LENGTH)
                    .putLong(index * ENTRY_LENGTH + LogRecord.EPOCH_OFFSET, epochs[index]);
        }
        return entries.array();
    }
}
