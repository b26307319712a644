package com.wakefield.wex.system.days;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.client.SessionListener;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.system.ItchReader;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NextDayDeliveryIT extends SystemTestBase {
    /** Their reports exceed the buffers of a gateway and of both kernels. */
    private static final int LARGE_FILL_COUNT = 100_000;

    /** Their reports or ITCH messages exceed a reader's receive buffer, but fit in a node's send buffer. */
    private static final int SEND_BUFFER_FILL_COUNT = 10_000;

    @Test
    void shouldDeliverAllFillsToALaggingFixDropCopy() throws IOException {
        createCluster("--fix-shards 1 --sessions 2");
        try (FixFillReader dropCopy = logOnDropCopy()) {
            int expectedCount = createFills(LARGE_FILL_COUNT);
            runWex("admin close --dir D");

            WexProcess nextDay = startNextDay("");
            waitForProgressOrExit(nextDay);

            assertThat(dropCopy.countFillsUntilClosed()).isEqualTo(expectedCount);
            assertThat(nextDay.expectSuccess().readErrors()).doesNotContain("discards");
        }
    }

    @Test
    void shouldFailOnceForAStalledMemberAndThenRecordWhatIsDiscarded() throws IOException {
        createCluster("--fix-shards 1 --sessions 2");
        Path undeliveredFile = getUndeliveredFile();
        int firstDay = loadClusterConfig().tradingDay();
        FixFillReader dropCopy = logOnDropCopy();
        try (dropCopy) {
            runWex("order enter --dir D --session native-1 buy 1 ACME 10");
            runWex("admin close --dir D");
            String[] expectedLines = {
                "fix-drop-copy-1: 2 unconfirmed reports, connected", "native-1: 2 unsent reports, not connected"
            };

            startNextDay("--delivery-timeout 0").expectFailure("repeat the command", "fix-drop-copy-1");
            assertThat(loadClusterConfig().tradingDay()).isEqualTo(firstDay);

            assertThat(startNextDay("--delivery-timeout 1").expectSuccess().readErrors())
                    .contains(expectedLines);
            assertThat(undeliveredFile).content().contains(expectedLines);
            assertThat(loadClusterConfig().tradingDay()).isGreaterThan(firstDay);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"native-1", "drop-copy-1"})
    void shouldDeliverAllFillsToASlowNativeReader(String username) {
        createCluster("--sessions 2");
        int expectedCount = createFills(LARGE_FILL_COUNT);
        runWex("admin close --dir D");
        FillCounter counter = new FillCounter(MICROSECONDS.toNanos(100));

        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, createOptions(username), counter)) {
            loop.runUntil(session::isLoggedIn, 0);
            WexProcess nextDay = startNextDay("");
            loop.runUntil(() -> counter.terminated || counter.fillCount == expectedCount, 0);

            assertThat(counter.fillCount).isEqualTo(expectedCount);
            nextDay.expectSuccess();
        }
    }

    @Test
    void shouldAwaitConnectedMembersThatShowNoProgress() throws IOException {
        createCluster("--fix-shards 1 --sessions 2");
        Path undeliveredFile = getUndeliveredFile();
        int firstDay = loadClusterConfig().tradingDay();
        FixFillReader fixDropCopy = logOnDropCopy();
        try (fixDropCopy;
                EventLoop loop = new EventLoop(new SystemPlatform())) {
            int fillCount = createFills(LARGE_FILL_COUNT);
            runWex("admin close --dir D");
            SessionOptions options = createOptions("drop-copy-1");
            RawConnection dropCopy =
                    RawConnection.connect(loop, options.gateways().get(0), options.credentials());
            loop.runUntil(dropCopy::isOpen, 0);
            dropCopy.setReadEnabled(false);
            dropCopy.send(Frames.encodeLogin(firstDay, 1));
            loop.createTimer(() -> dropCopy.send(Frames.encode(new HeartbeatEncoder(), heartbeat -> {})))
                    .scheduleRepeating(MILLISECONDS.toNanos(200));

            // A slow reader's window can stay closed for as long, while it processes its receive buffer.
            WexProcess firstAttempt = startNextDay("--delivery-timeout 12");
            loop.runUntil(() -> !firstAttempt.getHandle().isAlive(), 0);
            firstAttempt.expectFailure("repeat the command", "drop-copy-1");
            assertThat(loadClusterConfig().tradingDay()).isEqualTo(firstDay);

            WexProcess repeat = startNextDay("--delivery-timeout 0");
            loop.runUntil(() -> !repeat.getHandle().isAlive(), 0);

            repeat.expectSuccess();
            assertThat(TextFiles.read(undeliveredFile).lines())
                    .anyMatch(line -> line.startsWith("drop-copy-1: "))
                    .anyMatch(line -> line.startsWith("fix-drop-copy-1: "));
            assertThat(runWex("order reports --dir D/days/" + firstDay + " --session drop-copy-1")
                            .lines())
                    .filteredOn(line -> line.startsWith("filled "))
                    .hasSize(fillCount);
        }
    }

    @Test
    void shouldNameAReaderThatDisconnectsWithItsLastReportsInTheSendQueue() throws IOException {
        createCluster("--publishers 1 --sessions 2");
        createFills(SEND_BUFFER_FILL_COUNT);
        Path undeliveredFile = getUndeliveredFile();
        List<JsonNode> publishers = waitForNodes(1, hasField("kind", "publisher"));
        SessionOptions options = createOptions("drop-copy-1");
        runWex("admin close --dir D");
        // The paused publisher starts the wait first, because the reader stalls and then sends no heartbeats.
        sendSignal("STOP", publishers);
        WexProcess nextDay = startNextDay("");

        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            waitForProgressOrExit(nextDay);
            try (TradingSession session = new TradingSession(loop, options, new FillCounter(0))) {
                loop.runUntil(session::isLoggedIn, 0);
                nextDay.waitWhileRunning(() -> nextDay.readErrors().contains("waiting for 2 readers"));
            }
        } finally {
            sendSignal("CONT", publishers);
        }

        nextDay.expectSuccess();
        assertThat(undeliveredFile).content().contains("drop-copy-1: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"native-1", "drop-copy-1"})
    void shouldDeliverAllFillsIfTheGatewayExitsAfterNextDay(String username) {
        createCluster("--sessions 2");
        int expectedCount = createFills(SEND_BUFFER_FILL_COUNT);
        List<JsonNode> gateways = waitForNodes(1, hasField("kind", "gateway"));
        runWex("admin close --dir D");
        FillCounter counter = new FillCounter(MICROSECONDS.toNanos(1_500));

        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, createOptions(username), counter)) {
            loop.runUntil(session::isLoggedIn, 0);
            WexProcess nextDay = startNextDay("");
            loop.runUntil(() -> !nextDay.getHandle().isAlive(), 0);
            assertThat(nextDay.expectSuccess().readErrors()).doesNotContain("discards");
            killNodes(gateways);
            loop.runUntil(() -> !session.isLoggedIn() || counter.fillCount == expectedCount, 0);

            assertThat(counter.fillCount).isEqualTo(expectedCount);
        }
    }

    @Test
    void shouldAwaitALaggingItchReaderOfARemovedPartition() throws IOException {
        createCluster("--partitions 2 --publishers 1 --sessions 2");
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.PUBLISHER).stream()
                .filter(node -> node.partition() == 1)
                .findAny()
                .orElseThrow()
                .getEndpoint(Service.ITCH);
        Listing listing = config.listings().stream()
                .filter(candidate -> candidate.partition() == 1)
                .findAny()
                .orElseThrow();
        int fillCount = createFills(SEND_BUFFER_FILL_COUNT, Symbols.encode(listing.symbol()), listing.referencePrice());
        runWex("admin close --dir D");

        try (ItchReader reader =
                new ItchReader(config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            reader.logIn(endpoint);
            // The timeout exceeds the 2 s for which a connection outlasts End of Session.
            WexProcess firstAttempt = startNextDay("--partitions 1 --delivery-timeout 4");
            WexProcess.waitUntil("the exit of next-day", () -> {
                boolean hasExited = !firstAttempt.getHandle().isAlive();
                return hasExited || !reader.trySendHeartbeat();
            });
            firstAttempt.expectFailure("repeat the command", "itch-1 in the ITCH session of partition 1");

            WexProcess.waitUntil("End of Session", () -> {
                reader.receiveMessages(endpoint);
                return reader.hasSessionEnded();
            });
            assertThat(reader.getMatchNumbers()).hasSize(fillCount / 2);
        }
        assertThat(startNextDay("--partitions 1").expectSuccess().readErrors()).doesNotContain("discards");
    }

    @Test
    void shouldAwaitAndNameTheReadersOfARemovedPartitionsFailedPublisher() {
        createCluster("--partitions 2 --publishers 2 --sessions 2 --set reserved_orders=1000");
        Path undeliveredFile = getUndeliveredFile();
        runWex("admin close --dir D");
        killNodes(waitForNodes(1, hasField("name", "publisher-1-0")));
        String expectedReader = "the ITCH readers of publisher-1-0";

        startNextDay("--partitions 1 --delivery-timeout 1").expectFailure("repeat the command", expectedReader);
        startNextDay("--partitions 1 --delivery-timeout 10").expectSuccess();

        assertThat(undeliveredFile).content().contains(expectedReader);
    }

    @Test
    void shouldEndTheItchSessionOfAPausedPublisher() throws IOException {
        createCluster("--publishers 1 --sessions 2");
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        List<JsonNode> publishers = waitForNodes(1, hasField("kind", "publisher"));
        runWex("admin close --dir D");

        try (ItchReader reader =
                new ItchReader(config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            readSystemEvents(reader, endpoint, "OSQM");
            sendSignal("STOP", publishers);
            WexProcess nextDay = startNextDay("");
            try {
                waitForProgressOrExit(nextDay);
            } finally {
                sendSignal("CONT", publishers);
            }
            assertThat(nextDay.expectSuccess().readErrors())
                    .contains("the ITCH session of partition 0")
                    .doesNotContain("discards");

            WexProcess.waitUntil("End of Session", () -> {
                try {
                    reader.receiveMessages(endpoint);
                } catch (ConnectException portClosedForDayChange) {
                    return false;
                }
                return reader.hasSessionEnded();
            });
            assertThat(reader.getEventCodes()).isEqualTo("OSQMEC");
        }
    }

    @Test
    void shouldEndTheItchSessionOfAPublisherThatWasDown() throws IOException {
        assertSessionEndsAfterFailure(publisher -> killNodes(List.of(publisher)));
    }

    @Test
    void shouldEndTheItchSessionOfAPublisherThatLostItsDisk() throws IOException {
        assertSessionEndsAfterFailure(this::destroyNode);
    }

    private void assertSessionEndsAfterFailure(Consumer<JsonNode> publisherFailure) throws IOException {
        createCluster("--publishers 1 --sessions 2");
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);
        Account account = config.getAccounts(AccessProtocol.ITCH).get(0);
        runWex("admin close --dir D");

        try (ItchReader reader = new ItchReader(account.credentials());
                ItchReader newDayReader = new ItchReader(account.credentials())) {
            readSystemEvents(reader, endpoint, "OSQM");
            publisherFailure.accept(
                    waitForNodes(1, hasField("kind", "publisher")).get(0));
            startNextDay("").expectSuccess();
            runWex("cluster start --dir D");
            readSystemEvents(newDayReader, endpoint, "O");

            // A login is rejected while the replay takes longer than 2 s, and must then be repeated.
            WexProcess.waitUntil("End of Session from the restarted publisher", () -> {
                reader.receiveMessages(endpoint);
                return reader.hasSessionEnded();
            });
            assertThat(reader.getEventCodes()).isEqualTo("OSQMEC");
        }
    }

    @Test
    void shouldServeAllEventsThatAPublisherAndAReplicaMissedTwoDaysAgo() throws IOException {
        createCluster("--publishers 1 --sessions 2");
        ClusterConfig config = loadClusterConfig();
        Endpoint endpoint = config.getNodes(NodeKind.PUBLISHER).get(0).getEndpoint(Service.ITCH);

        try (ItchReader reader =
                new ItchReader(config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            readSystemEvents(reader, endpoint, "OSQ");
            killNodes(waitForNodes(1, hasField("kind", "publisher")));
            // This replica's journal of the day lacks all later entries.
            killNodes(waitForNodes(1, hasField("name", "replica-0-0")));
            int fillCount = createFills(SEND_BUFFER_FILL_COUNT);
            runWex("admin close --dir D");
            startNextDay("").expectSuccess();
            startNextDay("").expectSuccess();
            runWex("cluster start --dir D");

            WexProcess.waitUntil("End of Session", () -> {
                reader.receiveMessages(endpoint);
                return reader.hasSessionEnded();
            });
            assertThat(reader.getEventCodes()).isEqualTo("OSQMEC");
            assertThat(reader.getMatchNumbers()).hasSize(fillCount / 2);
            assertThat(reader.getLevelQuantities()).isEmpty();
        }
    }

    @Test
    void shouldNotRemoveAPartitionWithoutEndingItsItchSession() throws IOException {
        assertRemovedSessionEnds(1);
    }

    @Test
    void shouldEndTheItchSessionOfAPartitionThatARepeatedCommandRemoves() throws IOException {
        assertRemovedSessionEnds(2);
    }

    private void assertRemovedSessionEnds(int attemptCount) throws IOException {
        createCluster("--partitions 2 --publishers 1 --sessions 2");
        ClusterConfig config = loadClusterConfig();
        List<Endpoint> endpoints = config.getNodes(NodeKind.PUBLISHER).stream()
                .map(node -> node.getEndpoint(Service.ITCH))
                .toList();
        runWex("admin close --dir D");

        try (ItchReader reader =
                new ItchReader(config.getAccounts(AccessProtocol.ITCH).get(0).credentials())) {
            readSystemEvents(reader, endpoints.get(1), "OSQM");
            killNodes(waitForNodes(1, hasField("name", "publisher-1-0")));
            boolean wasRefused = IntStream.range(0, attemptCount)
                    .allMatch(attempt -> startNextDay("--partitions 1").waitForExit() != 0);
            runWex("cluster start --dir D");

            WexProcess.waitUntil("End of Session or a rejected login", () -> {
                reader.receiveMessages(endpoints.get(wasRefused ? 1 : 0));
                return reader.hasSessionEnded() || reader.wasLoginRejected();
            });
            assertThat(reader.hasSessionEnded())
                    .as("End of Session of the removed partition")
                    .isTrue();
        }
    }

    @Test
    void shouldRemoveAPartitionWhosePublishersAreDownOnlyWhenTold() {
        createCluster("--partitions 2 --publishers 1 --sessions 2 --set reserved_orders=1000");
        Path undeliveredFile = getUndeliveredFile();
        runWex("admin close --dir D");
        killNodes(waitForNodes(1, hasField("name", "publisher-1-0")));

        startNextDay("--partitions 1").expectFailure("removes partitions [1]", "--discard-itch-sessions");
        startNextDay("--partitions 1 --discard-itch-sessions").expectSuccess();

        assertThat(undeliveredFile).content().contains("the ITCH session of partition 1");
    }

    @Test
    void shouldNameButNotAwaitNodesThatAreDown() {
        createCluster("--publishers 1 --sessions 2");
        Path undeliveredFile = getUndeliveredFile();
        runWex("admin close --dir D");
        killNodes(waitForNodes(2, hasField("kind", "publisher").or(hasField("kind", "gateway"))));

        assertThat(startNextDay("").expectSuccess().readErrors())
                .contains("discards")
                .doesNotContain("readers, such as");
        assertThat(undeliveredFile).content().contains("the ITCH session of partition 0", "no reply from gateway-0");
    }

    private static void readSystemEvents(ItchReader reader, Endpoint endpoint, String expectedCodes)
            throws IOException {
        reader.logIn(endpoint);
        WexProcess.waitUntil("the system events " + expectedCodes, () -> {
            reader.receiveMessages(endpoint);
            return reader.getEventCodes().equals(expectedCodes);
        });
    }

    private Path getUndeliveredFile() {
        return workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/undelivered.txt");
    }

    private WexProcess startNextDay(String options) {
        return startWex("admin next-day --dir D "
                + ClusterDay.parseDate(loadClusterConfig().tradingDay()).plusDays(1) + " " + options);
    }

    private static void waitForProgressOrExit(WexProcess nextDay) {
        WexProcess.waitUntil(
                "the wait for readers",
                () -> !nextDay.getHandle().isAlive() || nextDay.readErrors().contains("readers, such as"));
    }

    private int createFills(int minFillCount) {
        return createFills(minFillCount, Symbols.encode("ACME"), Prices.parse("10"));
    }

    /** Makes native-1 trade with itself, and returns the number of its fills. */
    private int createFills(int minFillCount, long symbol, int price) {
        FillCounter counter = new FillCounter(0);
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                TradingSession session = new TradingSession(loop, createOptions("native-1"), counter)) {
            loop.runUntil(session::isCaughtUp, 0);
            while (counter.fillCount < minFillCount) {
                for (int index = 0; index < 100; index++) {
                    session.enter(
                            session.getHighestOrderId() + 1,
                            symbol,
                            index % 2 == 0 ? Side.BUY : Side.SELL,
                            1,
                            price,
                            TimeInForce.DAY);
                }
                loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
            }
            // Its answer follows the last fill.
            session.massCancel(symbol);
            loop.runUntil(() -> session.getUnansweredCount() == 0, 0);
        }
        return counter.fillCount;
    }

    private SessionOptions createOptions(String username) {
        ClusterConfig config = loadClusterConfig();
        return new SessionOptions(
                List.of(config.getNodes(NodeKind.GATEWAY).get(0).getEndpoint(Service.ORDER)),
                findAccount(username).credentials(),
                config.tradingDay());
    }

    private FixFillReader logOnDropCopy() throws IOException {
        Account account = findAccount("fix-drop-copy-1");
        return new FixFillReader(
                account.credentials(),
                loadClusterConfig().getFixEndpoints(account).get(0));
    }

    private Account findAccount(String username) {
        return loadClusterConfig().accounts().stream()
                .filter(account -> account.credentials().username().equals(username))
                .findAny()
                .orElseThrow();
    }

    private static final class FillCounter implements SessionListener {
        private final long delayPerReportNs;
        private int fillCount;
        private boolean terminated;

        FillCounter(long delayPerReportNs) {
            this.delayPerReportNs = delayPerReportNs;
        }

        @Override
        public void onReport(ReportDecoder report) {
            fillCount += report.reportType() == ReportType.FILLED ? 1 : 0;
            LockSupport.parkNanos(delayPerReportNs);
        }

        @Override
        public void onTerminate(String cause) {
            terminated = true;
        }
    }
}
