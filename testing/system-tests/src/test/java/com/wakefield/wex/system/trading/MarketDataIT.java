package com.wakefield.wex.system.trading;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.checker.reference.ReferenceLevel;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.system.ItchReader;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MarketDataIT extends SystemTestBase {
    private static final int MESSAGES_PER_STEP = 2_000;

    private ClusterConfig cluster;

    @BeforeEach
    void startCluster() {
        createCluster("--publishers 2 --relays 1,1 --sessions 4");
        cluster = loadClusterConfig();
    }

    @Test
    void shouldPrintABookThatCameThroughTwoTiers() {
        runWex("order enter --dir D buy 300 ACME 10.25");
        runWex("order enter --dir D sell 100 ACME market");

        WexProcess.waitUntil("the trade", () -> runWex("book ACME --dir D").contains("trades 1"));

        assertThat(runWex("book ACME --dir D").lines().map(line -> line.strip().replaceAll(" +", " ")))
                .containsExactly(
                        "ACME trading sequence 3 last trade 100 at 10.25 volume 100 trades 1",
                        "orders quantity bid | orders quantity ask",
                        "1 200 10.25 |");
        startWex("book NOSUCH --dir D").expectFailure("unknown-symbol");
    }

    @Test
    void shouldRebuildTheTrueBooksFromItchAcrossAPublisherKillAndAPrimaryKill() throws IOException {
        Credentials credentials =
                cluster.getAccounts(AccessProtocol.ITCH).get(0).credentials();
        NodeConfig publisher = cluster.getNodes(NodeKind.PUBLISHER).get(0);
        Endpoint first = publisher.getEndpoint(Service.ITCH);
        Endpoint standby = cluster.getNodes(NodeKind.PUBLISHER).get(1).getEndpoint(Service.ITCH);
        try (ItchReader fromStart = new ItchReader(credentials);
                ItchReader fromSnapshot = new ItchReader(credentials)) {
            WexProcess load = startWex(
                    "load --dir D --output O --profile steady --rate 3000 --seconds 12 --subscribers 20 --no-warm-up");
            fromStart.logIn(first);
            readUntil(fromStart, first, () -> fromStart.getNextSequence() > MESSAGES_PER_STEP);
            fromSnapshot.logIn(publisher.getEndpoint(Service.GLIMPSE));
            readUntil(fromSnapshot, publisher.getEndpoint(Service.GLIMPSE), fromSnapshot::hasSnapshotEnded);

            killNodes(findNodes(hasField("name", publisher.name())));
            fromStart.logIn(standby);
            fromSnapshot.logIn(standby);
            killNodes(List.of(waitForPrimary()));
            load.expectSuccess();
            assertThat(parseJson(TextFiles.read(workingDirectory.resolve("O/summary.json")))
                            .at("/feed/groups/0/datagram_subscribers")
                            .asInt())
                    .as("healthy subscribers on UDP")
                    .isEqualTo(12);

            Set<Long> expectedMatchIds = new HashSet<>();
            Map<String, Long> expectedLevels = replayJournal(expectedMatchIds);
            for (ItchReader reader : List.of(fromStart, fromSnapshot)) {
                readUntil(reader, standby, () -> reader.getLevelQuantities().equals(expectedLevels));
            }
            assertThat(expectedLevels).isNotEmpty();
            assertThat(fromStart.getMatchNumbers()).isNotEmpty().isEqualTo(expectedMatchIds);
        }
    }

    @Test
    void shouldAnnounceALaterDayOnceAndEndItsSession() throws IOException {
        Credentials credentials =
                cluster.getAccounts(AccessProtocol.ITCH).get(0).credentials();
        Endpoint endpoint = cluster.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        LocalDate firstDay = ClusterDay.parseDate(cluster.tradingDay());
        runWex("admin close --dir D");
        runWex("admin next-day --dir D " + firstDay.plusDays(1));
        try (ItchReader reader = new ItchReader(credentials)) {
            reader.logIn(endpoint);
            readUntil(reader, endpoint, () -> reader.getEventCodes().equals("O"));

            ZoneId zone = ZoneId.of("America/New_York");
            Instant beforeOpen = Instant.now();
            runWex("admin open --dir D");
            readUntil(reader, endpoint, () -> reader.getEventCodes().equals("OSQ"));
            long delayNs = reader.getLastEventTimeNs()
                    - LocalTime.ofInstant(beforeOpen, zone).toNanoOfDay();
            assertThat(Math.floorMod(delayNs, DAYS.toNanos(1)))
                    .isLessThan(Duration.between(beforeOpen, Instant.now()).toNanos());

            runWex("admin close --dir D");
            WexProcess nextDay = startWex("admin next-day --dir D " + firstDay.plusDays(2));
            readUntil(reader, endpoint, reader::hasSessionEnded);
            assertThat(reader.getEventCodes()).isEqualTo("OSQMEC");
            nextDay.expectSuccess();
        }
    }

    private static void readUntil(ItchReader reader, Endpoint fallback, BooleanSupplier condition) {
        WexProcess.waitUntil("the expected ITCH messages", () -> {
            reader.receiveMessages(fallback);
            return condition.getAsBoolean();
        });
    }

    /** Runs the primary's journal through the reference book, and returns the shares at each level. */
    private Map<String, Long> replayJournal(Set<Long> matchIds) {
        ReferenceExchange reference = new ReferenceExchange(report -> {
            if (report.reportType() == ReportType.FILLED) {
                matchIds.add(report.matchId());
            }
        });
        Path dataDirectory =
                workingDirectory.resolve(waitForPrimary().get("data_dir").asText());
        try (JournalReader journal = new JournalReader(new FileSystemDisk(dataDirectory), LogSizes.DEFAULTS)) {
            for (LogRecord entry = journal.readEntry(); entry != null; entry = journal.readEntry()) {
                entry.forEachInput(new Frame(), reference);
            }
        }
        Map<String, Long> quantities = new HashMap<>();
        for (ReferenceBook book : reference.getBooks()) {
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                for (ReferenceLevel level : book.getLevels(side)) {
                    quantities.put(
                            ItchReader.formatLevelKey(Symbols.decode(book.getSymbol()), side, level.getPrice()),
                            level.getQuantity());
                }
            }
        }
        return quantities;
    }
}
