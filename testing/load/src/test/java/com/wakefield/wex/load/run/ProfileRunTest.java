package com.wakefield.wex.load.run;

import static com.wakefield.wex.load.run.LoadFixture.ACKNOWLEDGE_ALL;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.load.run.LoadFixture.Received;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfileRunTest {
    private static final EchoGateway.Responder REFUSE_ODD_IDS = (session, request) ->
            request.orderId() % 2 == 1 ? ReportType.BUSY : EchoGateway.getAcknowledgement(request);

    private final LoadFixture fixture = new LoadFixture();

    @TempDir
    Path output;

    @Test
    void shouldSendTheOrderMixAtValidPricesFromZipfSessions() throws Exception {
        LoadSummary summary = fixture.runLoad(
                output,
                ACKNOWLEDGE_ALL,
                "--profile=steady",
                "--rate=250000",
                "--seconds=0.2",
                "--sessions=3",
                "--threads=2",
                "--seed=1");

        assertThat(summary.sent())
                .isCloseTo(50_000, within(1_000L))
                .isEqualTo(summary.answered())
                .isEqualTo(fixture.received.size());
        assertThat(getPercentage(request -> request.action() == Action.CANCEL)).isCloseTo(43, within(2.0));
        assertThat(getPercentage(request -> request.action() == Action.REPLACE)).isCloseTo(8, within(0.5));
        assertThat(getPercentage(request -> request.timeInForce() == TimeInForce.IOC))
                .isCloseTo(3, within(0.5));
        assertThat(getPercentage(request -> request.session() == 1)).isCloseTo(100 * 6 / 11.0, within(1.0));
        assertThat(fixture.received)
                .allMatch(request -> request.action() == Action.CANCEL || Prices.isValid(request.price()));
    }

    @Test
    void shouldCancelOnlyAcknowledgedOrdersAndEachOnceUnderOverload() throws Exception {
        fixture.runLoad(output, REFUSE_ODD_IDS, "--profile=overload", "--rate=20000", "--seconds=0.2", "--sessions=1");

        Set<Long> openOrderIds = new HashSet<>();
        for (Received request : fixture.received) {
            if (request.answer() == ReportType.ACCEPTED) {
                openOrderIds.add(request.orderId());
            } else if (request.action() == Action.CANCEL) {
                assertThat(openOrderIds.remove(request.firstOrderId())).isTrue();
            }
        }
    }

    @Test
    void shouldReportBusyAsInfinitelySlowAlsoAfterAMerge() throws Exception {
        LoadSummary summary =
                fixture.runLoad(output, REFUSE_ODD_IDS, "--profile=surge", "--rate=20000", "--seconds=0.2", "--seed=7");

        JsonNode json = JsonFiles.read(output.resolve("summary.json"), JsonNode.class);
        assertThat(json.get("busy").asLong())
                .isEqualTo(fixture.received.stream()
                        .filter(request -> request.answer() == ReportType.BUSY)
                        .count());
        assertThat(json.get("cancels_refused").asLong()).isZero();
        assertThat(json.at("/latency_us/p99").isNull()).isTrue();
        assertThat(json.at("/worst_second_p99_us").isNull()).isTrue();
        assertThat(json.at("/cancel_latency_us/p999").asLong()).isPositive();
        assertThat(json.at("/max_ack_gap_ms").asDouble()).isPositive();
        assertThat(output.resolve("run.json")).content().contains("\"profile\" : \"surge\"", "\"seed\" : 7");

        LoadSummary merged = LoadSummary.of(Measurements.read(output).merge(Measurements.read(output)));
        assertThat(merged.busy()).isEqualTo(2 * summary.busy());
        assertThat(merged.cancelLatencyUs()).isEqualTo(summary.cancelLatencyUs());
    }

    @Test
    void shouldLeaveAFloodingSessionOutOfThePeaksFigures() throws Exception {
        EchoGateway.Responder refuseSecondSession =
                (session, request) -> session == 2 ? ReportType.BUSY : EchoGateway.getAcknowledgement(request);

        LoadSummary summary = fixture.runLoad(
                output,
                refuseSecondSession,
                "--profile=steady",
                "--rate=10000",
                "--seconds=0.1",
                "--sessions=2",
                "--flood-rate=90000",
                "--seed=1");

        assertThat(getPercentage(request -> request.session() == 2)).isCloseTo(90, within(2.0));
        assertThat(summary.busy()).isPositive();
        assertThat(summary.peakBusyOrUnanswered()).isZero();
    }

    @Test
    void shouldSendBurstsAtTheSameMeanRateOnFewPriceLevels() throws Exception {
        LoadSummary summary = fixture.runLoad(
                output,
                ACKNOWLEDGE_ALL,
                "--profile=steady",
                "--rate=50000",
                "--seconds=0.2",
                "--sessions=4",
                "--threads=2",
                "--burst-interval-us=50000",
                "--price-levels=1",
                "--seed=1");

        for (HistoryFile history : HistoryFile.findAtLeastOne(output)) {
            Set<Long> timesNs = new HashSet<>();
            try (HistoryReader reader = history.openReader()) {
                while (reader.readNext()) {
                    if (reader.isRequest()) {
                        timesNs.add(reader.getTimeNs());
                    }
                }
            }
            assertThat(timesNs).hasSize(4);
        }
        assertThat(summary.sent()).isCloseTo(10_000, within(400L));
        Map<Long, Set<Integer>> pricesBySymbol = fixture.received.stream()
                .filter(request -> request.action() != Action.CANCEL)
                .collect(groupingBy(Received::symbol, mapping(Received::price, toSet())));
        assertThat(pricesBySymbol.values()).allMatch(prices -> prices.size() <= 2);
    }

    @Test
    void shouldCountRequestsWithoutAnAnswerAfterTheTimeout() throws Exception {
        LoadSummary summary = fixture.runLoad(
                output,
                (session, request) -> null,
                "--profile=steady",
                "--rate=1000",
                "--seconds=0.1",
                "--sessions=1",
                "--timeout=3");

        assertThat(summary.unanswered()).isPositive().isEqualTo(summary.sent());
        assertThat(summary.latencyUs().p50()).isNull();
        assertThat(summary.achievedRate()).isZero();
    }

    @Test
    void shouldNotOverwriteAnEarlierRun() throws Exception {
        Files.writeString(output.resolve("run.json"), "{}");

        assertThatThrownBy(() -> fixture.runLoad(output, ACKNOWLEDGE_ALL, "--profile=steady"))
                .hasMessageContaining("already holds a run");
        assertThat(output.resolve("run.json")).hasContent("{}");
    }

    @ParameterizedTest
    @CsvSource({
        "--workload=w, exactly one of --profile and --workload",
        "--rate=0, --rate is 0",
        "--seconds=NaN, --seconds is NaN",
        "--sessions=17, --sessions is 17; it must be from 1 to 16",
        "--price-levels=65, --price-levels is 65; it must be from 1 to 64",
        "--shard=3/2, must be I/N",
        "--ordered, --ordered needs a --workload",
        "--start-at=2000-01-01T00:00:00Z, choose a later time"
    })
    void shouldNameAnInvalidOptionAndLeaveNoFile(String option, String expectedMessage) {
        assertThatThrownBy(() -> fixture.runLoad(output, ACKNOWLEDGE_ALL, "--profile=steady", option))
                .hasMessageContaining(expectedMessage);
        assertThat(output).isEmptyDirectory();
    }

    private double getPercentage(Predicate<Received> predicate) {
        return 100.0 * fixture.received.stream().filter(predicate).count() / fixture.received.size();
    }
}
