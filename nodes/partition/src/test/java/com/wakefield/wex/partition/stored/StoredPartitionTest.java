package com.wakefield.wex.partition.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.TestEntries;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredPartitionTest {
    private static final int VERSION_WITHOUT_TRADE_LOG = 3;

    private final RecordBuffer journal = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
    private int endPosition;
    private int lastChecksum;

    @Test
    void shouldReadTheTradesOfADayThatAnEarlierReleaseBegan(@TempDir Path directory) throws IOException {
        appendEntry(VERSION_WITHOUT_TRADE_LOG, TestEntries.createEntry(List.of()));
        appendEntry(ProtocolVersion.CURRENT, TestEntries.createFirstEntry(2));
        appendEntry(
                ProtocolVersion.CURRENT,
                TestEntries.createEntry(List.of(encodeOrder(1, Side.BUY), encodeOrder(2, Side.SELL))));
        byte[] bytes = new byte[endPosition];
        journal.getBuffer().getBytes(0, bytes);
        Files.write(directory.resolve("journal-0000000000000000.log"), bytes);

        List<Integer> filledSessions = new ArrayList<>();
        try (StoredPartition partition = new StoredPartition(new FileSystemDisk(directory), LogSizes.DEFAULTS)) {
            partition.readTrades(report -> {
                if (report.reportType() == ReportType.FILLED) {
                    filledSessions.add(report.session());
                }
            });
        }

        assertThat(filledSessions).containsExactlyInAnyOrder(1, 2);
    }

    private void appendEntry(int formatVersion, LogRecord entry) {
        int length = entry.getPayloadLength();
        journal.getBuffer()
                .putBytes(endPosition + LogRecord.HEADER_LENGTH, entry.getBuffer(), entry.getPayloadOffset(), length);
        LogRecord sealed = journal.seal(endPosition, formatVersion, length, endPosition, 1, 1, lastChecksum);
        lastChecksum = sealed.getChecksum();
        endPosition += sealed.getLength();
    }

    private static DirectBuffer encodeOrder(int session, Side side) {
        OrderInputEncoder input = new OrderInputEncoder();
        DirectBuffer frame = Frame.allocate(input);
        input.session(session).loginNumber(1);
        input.request()
                .action(Action.ENTER)
                .orderId(1)
                .symbol(TestEntries.SYMBOL)
                .side(side)
                .quantity(100)
                .price(Prices.UNITS_PER_DOLLAR);
        return frame;
    }
}
