package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.DeltaCodec;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The native orders of a short history, in format 4: without attributes, and with a delta codec for each type. */
public final class Format4History implements History {
    private static final int BLOCK_LENGTH = 1 << 16;

    private final UnsafeBuffer block = new UnsafeBuffer(new byte[BLOCK_LENGTH]);

    public Format4History(History source) {
        try (HistoryReader reader = source.openReader();
                HistoryWriter writer = new HistoryWriter(new EncodingSink())) {
            while (reader.readNext()) {
                reader.dispatchRecord(new Copier(writer));
            }
        }
    }

    @Override
    public String getName() {
        return "format-4";
    }

    @Override
    public HistoryReader openReader() {
        return new HistoryReader(getName(), new ArrayDeque<>(List.of(block))::poll);
    }

    private record Copier(HistoryWriter writer) implements HistoryListener {
        @Override
        public void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {
            writer.recordRequest(session, request, attributes, timeNs);
        }

        @Override
        public void onReport(int receivingSession, ReportDecoder report, long timeNs) {
            writer.recordReport(receivingSession, report, timeNs);
        }

        @Override
        public void onStreamOpened(int receivingSession, StreamOpenedDecoder stream, long timeNs) {
            writer.recordStreamOpened(receivingSession, stream, timeNs);
        }

        @Override
        public void onFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {
            writer.recordFlush(maxTransitNs, maxBacklogCount, timeNs);
        }
    }

    private final class EncodingSink implements BlockSink {
        private final DeltaCodec[] codecs = HistoryFormat.createCodecs();
        private int offset = HistoryFormat.HEADER_LENGTH;

        @Override
        public UnsafeBuffer claimBlock() {
            return new UnsafeBuffer(new byte[BLOCK_LENGTH]);
        }

        @Override
        public void commitBlock(UnsafeBuffer records) {
            for (int rawOffset = 0; records.getInt(rawOffset) != RecordCompressor.NO_RECORD; ) {
                int type = records.getInt(rawOffset);
                block.putByte(offset++, (byte) type);
                offset += codecs[type].encode(records, rawOffset + RecordCompressor.RAW_HEADER_LENGTH, block, offset);
                rawOffset += RecordCompressor.computeRawLength(
                        type, records.getInt(rawOffset + RecordCompressor.ATTRIBUTES_LENGTH_OFFSET));
            }
        }

        @Override
        public void close() {
            block.putInt(HistoryFormat.LIMIT_OFFSET, offset, ByteOrder.LITTLE_ENDIAN);
            HistoryFormat.sealBlock(block, 0);
            block.putInt(HistoryFormat.VERSION_OFFSET, 4, ByteOrder.LITTLE_ENDIAN);
        }
    }
}
