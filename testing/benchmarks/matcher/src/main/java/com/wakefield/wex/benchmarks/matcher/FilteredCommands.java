package com.wakefield.wex.benchmarks.matcher;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;

/** The flow of a {@link CommandGenerator} without the commands whose target has filled, which an engine detects. */
final class FilteredCommands implements AutoCloseable {
    private final MatchingEngine engine = new MatchingEngine(this::onReport);
    private final CommandGenerator generator;
    private final InputHandler consumer;
    private long commandCount;
    private boolean isTargetClosed;

    FilteredCommands(Scenario scenario, long seed, InputHandler consumer) {
        this.consumer = consumer;
        generator = new CommandGenerator(scenario, seed, engine, this::onCandidate);
        InputSource.openMarket(engine, scenario.symbolCount, CommandGenerator.SESSION_COUNT);
    }

    /** Passes {@code count} commands to the consumer. */
    void generateCommands(long count) {
        long endCount = commandCount + count;
        while (commandCount < endCount) {
            generator.generateCommand();
        }
    }

    @Override
    public void close() {
        engine.close();
    }

    private void onCandidate(long timestampNs, Frame input) {
        engine.onInput(timestampNs, input);
        if (!isTargetClosed) {
            consumer.onInput(timestampNs, input);
            commandCount++;
        }
    }

    private void onReport(ReportDecoder report) {
        isTargetClosed = report.reportType() == ReportType.NOT_OPEN;
    }
}
