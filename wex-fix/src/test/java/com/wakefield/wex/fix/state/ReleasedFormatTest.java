package com.wakefield.wex.fix.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.FixUpgradeInputEncoder;
import com.wakefield.wex.transport.Clock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files in format-2 are from the first release: a shard's journal, its snapshot while three requests are pending,
 * and the messages that it stored. The journal has each input whose result differs in later formats.
 */
class ReleasedFormatTest {
    private static final int SNAPSHOT_POSITION = 51_099;
    private static final long FINAL_STATE_HASH = 8_230_837_124_873_060_626L;
    private static final int BUYER = 3;

    private final List<DirectBuffer> outputBlocks = new ArrayList<>();
    private final MessageFormatter formatter = new MessageFormatter(new EpochClock());
    private FixState state = new FixState();

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void shouldReplayTheJournalToTheSameMessages() throws IOException {
        replayJournal(0);

        assertThat(state.getStateHash()).isEqualTo(FINAL_STATE_HASH);
        assertThat(Stream.of(3, 4, 7, 8).flatMap(session -> formatMessages(session, 1)))
                .containsExactlyElementsOf(
                        new String(readResource("messages"), ISO_8859_1).lines().toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldContinueFromTheSnapshot(boolean rewritesSnapshot) throws IOException {
        restoreSnapshot(readResource("snapshot"));
        if (rewritesSnapshot) {
            restoreSnapshot(writeSnapshot());
        }
        assertThat(state.getPendingRequestCount()).isEqualTo(3);

        replayJournal(SNAPSHOT_POSITION);

        assertThat(state.getStateHash()).isEqualTo(FINAL_STATE_HASH);
        assertThat(state.getPendingRequestCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKnowEarlierClOrdIdsAndOrdersAfterTheUpgrade(boolean startsFromSnapshot) throws IOException {
        if (startsFromSnapshot) {
            restoreSnapshot(readResource("snapshot"));
        }
        replayJournal(startsFromSnapshot ? SNAPSHOT_POSITION : 0);
        long firstSeqNum = getStore(BUYER).getNextSeqNum();
        applyInput(Frame.encodeForVersion(
                new FixUpgradeInputEncoder(), ProtocolVersion.CURRENT, upgrade -> upgrade.formatVersion(3)));
        restoreSnapshot(writeSnapshot());

        applyRequest(Action.ENTER, "order-7", "", OrderFlags.NONE);
        applyRequest(Action.REPLACE, "states post-only", "resting", OrderFlags.POST_ONLY);
        applyRequest(Action.REPLACE, "states nothing", "states post-only", OrderFlags.NONE);

        assertThat(formatMessages(BUYER, firstSeqNum))
                .satisfiesExactly(
                        duplicate -> assertThat(duplicate).contains("\0015002=101\001", "\00139=4\001"),
                        refusal -> assertThat(refusal).contains("\00141=replaced\001", "tag 18"));
        assertThat(state.getPendingRequestCount()).isEqualTo(1);
    }

    private void replayJournal(int startPosition) throws IOException {
        UnsafeBuffer journal = new UnsafeBuffer(readResource("journal"));
        LogRecord entry = new LogRecord();
        for (int position = startPosition; position < journal.capacity(); position += entry.getLength()) {
            state.apply(entry.wrap(journal, position), this::appendOutput);
        }
    }

    private void applyRequest(Action action, String clOrdId, String targetClOrdId, int flags) {
        applyInput(Frame.encodeForVersion(
                new FixRequestInputEncoder(),
                ProtocolVersion.CURRENT,
                input -> input.session(BUYER)
                        .msgType((byte) (action == Action.ENTER ? 'D' : 'G'))
                        .clOrdId(clOrdId)
                        .targetClOrdId(targetClOrdId)
                        .side((byte) '1')
                        .timeInForce((byte) '0')
                        .statedFlags((short) flags)
                        .request()
                        .action(action)
                        .symbol(Symbols.encode("ACME"))
                        .price(Prices.parse("10"))
                        .quantity(100)
                        .flags((short) flags)));
    }

    private void applyInput(UnsafeBuffer input) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + input.capacity()]);
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity());
        entry.putByte(LogRecord.VERSION_OFFSET, (byte) ProtocolVersion.CURRENT);
        entry.putBytes(LogRecord.HEADER_LENGTH, input.byteArray());
        state.apply(new LogRecord().wrap(entry, 0), this::appendOutput);
    }

    private long appendOutput(DirectBuffer payload, int offset, int length) {
        UnsafeBuffer block = new UnsafeBuffer(new byte[length]);
        block.putBytes(0, payload, offset, length);
        outputBlocks.add(block);
        return outputBlocks.size() - 1;
    }

    private Stream<String> formatMessages(int session, long firstSeqNum) {
        MessageStore store = getStore(session);
        MessageFormatter.Target target = new MessageFormatter.Target(
                "s" + session,
                requireNonNull(state.findSession(session)).getIdentity().isDropCopy());
        return LongStream.range(firstSeqNum, store.getNextSeqNum()).mapToObj(seqNum -> {
            long index = store.getIndex(seqNum);
            DirectBuffer block = store.isInOpenBlock(index)
                    ? store.getOpenBlock()
                    : outputBlocks.get((int) store.getBlockPosition(index));
            Frame message = new Frame().wrap(block, MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET);
            return ISO_8859_1
                    .decode(formatter.format(target, seqNum, message, MessageFormatter.NOT_RESENT, false))
                    .toString();
        });
    }

    private MessageStore getStore(int session) {
        return requireNonNull(state.findSession(session)).getMessageStore();
    }

    private byte[] writeSnapshot() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.writeSnapshot(new DataOutputStream(snapshot));
        return snapshot.toByteArray();
    }

    private void restoreSnapshot(byte[] snapshot) throws IOException {
        state.close();
        state = new FixState();
        state.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot)));
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input =
                new GZIPInputStream(ReleasedFormatTest.class.getResourceAsStream("/format-2/" + name + ".gz"))) {
            return input.readAllBytes();
        }
    }

    private static final class EpochClock implements Clock {
        @Override
        public long getMonotonicNs() {
            return 1;
        }

        @Override
        public long getWallClockNs() {
            return 0;
        }

        @Override
        public void sleepUntil(long deadlineNs) {}
    }
}
