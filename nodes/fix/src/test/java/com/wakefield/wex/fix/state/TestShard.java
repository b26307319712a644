package com.wakefield.wex.fix.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.message.MessageFormatter;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.FixCopiedMessageDecoder;
import com.wakefield.wex.protocol.codec.FixReportInputEncoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.transport.Clock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link FixState} without a node around it. */
final class TestShard implements AutoCloseable {
    private final List<DirectBuffer> outputBlocks = new ArrayList<>();
    private final MessageFormatter formatter = new MessageFormatter(new EpochClock());
    private FixState state = new FixState();

    FixState getState() {
        return state;
    }

    @Override
    public void close() {
        state.close();
    }

    void applyEntry(LogRecord entry) {
        state.apply(entry, this::appendOutput);
    }

    void applyInput(UnsafeBuffer input) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + input.capacity()]);
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity());
        entry.putByte(LogRecord.VERSION_OFFSET, (byte) ProtocolVersion.CURRENT);
        entry.putBytes(LogRecord.HEADER_LENGTH, input.byteArray());
        applyEntry(new LogRecord().wrap(entry, 0));
    }

    private long appendOutput(DirectBuffer payload, int offset, int length) {
        UnsafeBuffer block = new UnsafeBuffer(new byte[length]);
        block.putBytes(0, payload, offset, length);
        outputBlocks.add(block);
        return outputBlocks.size() - 1;
    }

    Stream<String> formatMessages(int session, long firstSeqNum) {
        MessageStore store = getStore(session);
        MessageFormatter.Target target = new MessageFormatter.Target(
                "s" + session,
                requireNonNull(state.findSession(session)).getIdentity().isDropCopy(),
                true);
        return LongStream.range(firstSeqNum, store.getNextSeqNum()).mapToObj(seqNum -> {
            Frame message = readMessage(store, store.getIndex(seqNum));
            return ISO_8859_1
                    .decode(formatter.format(target, seqNum, message, "", MessageFormatter.NOT_RESENT, false))
                    .toString();
        });
    }

    /** Follows a reference to the first message that it can mean. */
    private Frame readMessage(MessageStore store, long index) {
        DirectBuffer block = store.isInOpenBlock(index)
                ? store.getOpenBlock()
                : outputBlocks.get((int) store.getBlockPosition(index));
        Frame message = new Frame().wrap(block, MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET);
        if (message.getType() == FixTradeCancelMessageDecoder.TEMPLATE_ID) {
            TradeCancelResolver.resolveMessage(message, readMessage(store, TradeCancelResolver.getFillIndex(message)));
        }
        if (message.getType() != FixCopiedMessageDecoder.TEMPLATE_ID) {
            return message;
        }
        FixCopiedMessageDecoder copy = message.decode(new FixCopiedMessageDecoder());
        return readMessage(getStore(copy.sourceSession()), copy.firstIndex());
    }

    void applyReport(int receiver, Consumer<ReportEncoder> initializer) {
        FixReportInputEncoder encoder = new FixReportInputEncoder();
        UnsafeBuffer input = Frame.allocate(
                encoder,
                Frame.encodeForVersion(new ReportEncoder(), ProtocolVersion.CURRENT, initializer)
                        .byteArray());
        encoder.session(receiver);
        applyInput(input);
    }

    MessageStore getStore(int session) {
        return requireNonNull(state.findSession(session)).getMessageStore();
    }

    byte[] writeSnapshot() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.writeSnapshot(new DataOutputStream(snapshot));
        return snapshot.toByteArray();
    }

    void restoreSnapshot(byte[] snapshot) throws IOException {
        state.close();
        state = new FixState();
        state.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot)));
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
