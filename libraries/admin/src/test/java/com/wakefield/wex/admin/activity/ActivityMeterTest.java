package com.wakefield.wex.admin.activity;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.metrics.MetricSink;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ActivityMeterTest {
    @Test
    void shouldReportAsManySymbolsAsTheConsoleExpects() {
        ActivityMeter meter = new ActivityMeter(0);
        for (int count = 1; count <= 150; count++) {
            meter.addSymbolMessages(Symbols.encode("S" + count), count);
        }
        Map<String, Double> ratesBySymbol = new HashMap<>();

        meter.collectMetrics(
                new MetricSink() {
                    @Override
                    public void addCounter(String name, String help, long value, String... labels) {}

                    @Override
                    public void addGauge(String name, String help, double value, String... labels) {
                        ratesBySymbol.put(labels[1], value);
                    }
                },
                SECONDS.toNanos(1));

        assertThat(ratesBySymbol).hasSize(100).containsEntry("S51", 51.0);
    }
}
