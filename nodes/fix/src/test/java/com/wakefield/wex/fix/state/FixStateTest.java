package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixLinkInputEncoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixReportInputEncoder;
import com.wakefield.wex.protocol.codec.FixSessionMessageDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applies the reports of native session 1 to a drop copy. */
class FixStateTest {
    private static final int DROP_COPY_SESSION = 2;

    private FixState state = new FixState();

    @BeforeEach
    void createDropCopy() {
        FixAccountInputEncoder account = new FixAccountInputEncoder();
        UnsafeBuffer input = Frame.allocate(account);
        account.session(DROP_COPY_SESSION).dropCopy(BooleanType.TRUE);
        applyInput(input);
    }

    @AfterEach
    void closeState() {
        state.close();
    }

    @Test
    void shouldIgnoreARepeatedReportAfterASnapshot() throws IOException {
        applyReport(1, ReportType.ACCEPTED, 7, 100);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.writeSnapshot(new DataOutputStream(snapshot));
        state.close();
        state = new FixState();
        state.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        applyReport(1, ReportType.ACCEPTED, 7, 100);

        assertThat(listMessages()).containsExactly("order 7: 0");
    }

    @Test
    void shouldCancelTheOrdersThatARecoveredPartitionHasLost() {
        applyReport(1, ReportType.ACCEPTED, 7, 100);
        applyReport(2, ReportType.ACCEPTED, 8, 100);

        applyReport(1_002, ReportType.NOTICE, 0, 0);
        // The drop copy logs in again, and reads the stream from its start.
        applyInput(Frame.encodeForVersion(
                new FixLinkInputEncoder(), ProtocolVersion.CURRENT, link -> link.session(DROP_COPY_SESSION)));
        applyReport(1, ReportType.ACCEPTED, 7, 100);
        applyReport(1_002, ReportType.NOTICE, 0, 0);
        applyReport(1_003, ReportType.CANCELED, 7, 0);

        assertThat(listMessages())
                .containsExactly(
                        "order 7: 0",
                        "order 8: 0",
                        "partition 0 has lost data: its reports after ExecID 1-0-1 are void, and its open orders are canceled; valid reports resume at ExecID 1-0-1002",
                        "order 8: 4",
                        "order 7: 4");
    }

    /** In a notice, {@code previousOrderId} says that report 1 is the last to survive. */
    private void applyReport(long reportSequence, ReportType type, long orderId, int leavesQuantity) {
        ReportEncoder report = new ReportEncoder();
        UnsafeBuffer reportFrame = Frame.allocate(report);
        report.reportType(type)
                .session(1)
                .reportSequence(reportSequence)
                .orderId(orderId)
                .firstOrderId(orderId)
                .previousOrderId(1)
                .leavesQuantity(leavesQuantity);
        FixReportInputEncoder encoder = new FixReportInputEncoder();
        UnsafeBuffer input = Frame.allocate(encoder, reportFrame.byteArray());
        encoder.session(DROP_COPY_SESSION);
        applyInput(input);
    }

    private void applyInput(UnsafeBuffer input) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + input.capacity()]);
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity());
        entry.putBytes(LogRecord.HEADER_LENGTH, input.byteArray());
        state.apply(new LogRecord().wrap(entry, 0), (payload, offset, length) -> 0);
    }

    /** Returns each order's ExecTypes and the other messages' texts. A drop copy's first message is a Heartbeat. */
    private List<String> listMessages() {
        MessageStore store =
                requireNonNull(state.findSession(DROP_COPY_SESSION)).getMessageStore();
        return LongStream.range(2, store.getNextSeqNum())
                .mapToObj(seqNum -> new Frame()
                        .wrap(store.getOpenBlock(), MessageStore.getSlotOffset(seqNum) + MessageStore.FRAME_OFFSET))
                .map(FixStateTest::describeMessage)
                .toList();
    }

    private static String describeMessage(Frame frame) {
        if (frame.getType() == FixSessionMessageDecoder.TEMPLATE_ID) {
            return frame.decode(new FixSessionMessageDecoder()).text();
        }
        FixOrderMessageDecoder message = frame.decode(new FixOrderMessageDecoder());
        return "order " + message.order().orderId() + ": " + (char) message.subtype();
    }
}
