package com.wakefield.wex.benchmarks.matcher;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.packing.OrderPacker;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The whole matching engine: it also decodes, deduplicates and validates each command, and encodes each report. */
final class WexTarget implements BenchmarkTarget {
    private static final int MAX_BYTES_PER_INPUT = LogRecord.HEADER_LENGTH + Requests.INPUT_FRAME_LENGTH;

    private final MatchingEngine engine = new MatchingEngine(this::onReport);
    private final UnsafeBuffer journal = new UnsafeBuffer(ByteBuffer.allocateDirect(BATCH_SIZE * MAX_BYTES_PER_INPUT));
    private final LogRecord entry = new LogRecord();
    private final OrderPacker packer = new OrderPacker();
    private final int inputsPerEntry;
    private int inputCount;
    private int entryOffset;
    private int journalLength;
    private long tradeDigest;

    WexTarget(Scenario scenario, int inputsPerEntry) {
        this.inputsPerEntry = inputsPerEntry;
        engine.reserveCapacity(scenario.restingOrderCount);
        InputSource.openMarket(engine, scenario.symbolCount, CommandGenerator.SESSION_COUNT);
    }

    MatchingEngine getEngine() {
        return engine;
    }

    @Override
    public void onInput(long timestampNs, Frame input) {
        if (inputCount++ % inputsPerEntry == 0) {
            appendPackedOrders();
            entryOffset = journalLength;
            journalLength += LogRecord.HEADER_LENGTH;
        }
        if (!packer.tryAdd(input)) {
            appendPackedOrders();
            appendFrame(input);
        }
    }

    @Override
    public long executeBatch() {
        appendPackedOrders();
        for (int offset = 0; offset < journalLength; offset += entry.getLength()) {
            engine.onEntry(entry.wrap(journal, offset), (timestampNs, input) -> {});
        }
        inputCount = 0;
        journalLength = 0;
        return tradeDigest;
    }

    @Override
    public void close() {
        engine.close();
    }

    private void appendPackedOrders() {
        if (!packer.isEmpty()) {
            appendFrame(packer.finishFrame());
        }
    }

    private void appendFrame(Frame input) {
        journal.putBytes(journalLength, input.getBuffer(), input.getOffset(), input.getLength());
        journalLength += input.getLength();
        journal.putInt(entryOffset + LogRecord.LENGTH_OFFSET, journalLength - entryOffset, LITTLE_ENDIAN);
    }

    private void onReport(ReportDecoder report) {
        if (report.liquidityRaw() == Liquidity.ADDED.value()) {
            tradeDigest = BenchmarkTarget.addTrade(tradeDigest, report.session(), report.price(), report.quantity());
        }
    }
}
