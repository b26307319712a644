package com.wakefield.wex.marketdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.marketdata.itch.UnfinishedSession;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.auction.HaltReason;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.disk.DiskFile;
import java.time.Instant;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system events, trading actions and timestamps of whole days. */
class ItchDayTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final int SYMBOL_COUNT = TestClusters.SYMBOLS.size();
    private static final DirectBuffer OPEN = ControlInputs.encodeMarketHours(true);
    private static final DirectBuffer CLOSE = ControlInputs.encodeMarketHours(false);
    private static final DirectBuffer END_OF_DAY = ControlInputs.encodeAudit(ReservedCommandIds.END_OF_DAY, "", "");

    private SimulatedFeed feed;
    private SoupReader reader;

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldAnnounceEachEventOfALaterDayOnce() {
        startDay(ProtocolVersion.CURRENT, CLOSE);
        assertThat(describeEvents(reader)).isEqualTo("O" + "R".repeat(SYMBOL_COUNT));

        appendInputs(OPEN, OPEN);
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        appendInputs(CLOSE, CLOSE, END_OF_DAY);

        assertThat(describeEvents(reader))
                .isEqualTo("O" + "R".repeat(SYMBOL_COUNT) + "t".repeat(SYMBOL_COUNT) + "SQAMDEC");
        assertThat(reader.packets).last().isEqualTo("Z");
        feed.runFor(3_000);
        assertThat(reader.connection.isClosed()).isTrue();
        assertThat(reader.packets).last().isEqualTo("Z");
    }

    @Test
    void shouldStartSystemHoursAtThePreOpenAndTradeAfterTheCross() {
        startDay(ProtocolVersion.CURRENT, CLOSE);
        String listings = "O" + "R".repeat(SYMBOL_COUNT);
        String quotationStates = "q".repeat(SYMBOL_COUNT);

        appendInputs(AuctionInputs.encodePreOpen());
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        feed.partition.enterOrder(TestClusters.ACME, Side.SELL, 60, 100_000);
        appendInputs(AuctionInputs.encodeTimer(1_000_000_000), OPEN, AuctionInputs.encodeStep());

        assertThat(describeEvents(reader))
                .isEqualTo(listings + quotationStates + "SAA" + "I".repeat(SYMBOL_COUNT) + quotationStates + "QCCQ"
                        + "t".repeat(SYMBOL_COUNT));
        assertThat(describeSnapshot()).isEqualTo("OSQ" + "Rt".repeat(SYMBOL_COUNT) + "AG");
    }

    @Test
    void shouldLetASlowReaderFinishTheDayAfterTheOtherNodesHaveLeftIt() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        feed.simulation.getNetwork().setSocketBufferBytes(4_000);
        SoupReader slow = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1);
        slow.connection.setReadEnabled(false);
        feed.tradeFor(1_000);
        appendInputs(CLOSE, END_OF_DAY);
        Stream.of("replica-0-0", "replica-0-1", "replica-0-2", "publisher-0-1")
                .map(feed::getProcess)
                .forEach(SimulatedProcess::crash);
        feed.runFor(1_500);
        ManagedNode publisher = (ManagedNode) feed.getNode(PUBLISHER);
        assertThat(publisher.hasFinishedDay()).isFalse();

        slow.connection.setReadEnabled(true);
        feed.runFor(3_000);

        assertThat(slow.getMessages()).isEqualTo(reader.getMessages());
        assertThat(slow.packets).last().isEqualTo("Z");
        assertThat(publisher.hasFinishedDay()).isTrue();
    }

    @Test
    void shouldServeTheRestOfAnEndedSessionOnTheNextDay() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        feed.tradeFor(3_000);
        appendInputs(CLOSE, END_OF_DAY);
        feed.runFor(100);
        startNextDay();

        SoupReader late =
                new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  270108P000%20d".formatted(101));
        feed.runFor(500);

        assertThat(late.packets.get(0)).startsWith("A270108P000").endsWith(" 101");
        assertThat(late.getMessages())
                .isEqualTo(reader.getMessages().stream().skip(100).toList());
        assertThat(late.packets).last().isEqualTo("Z");
    }

    @Test
    void shouldNotCallTheSessionOfARepeatedDateReplacedByThatOfTheFirst() {
        startDay(ProtocolVersion.CURRENT, END_OF_DAY);
        feed.runFor(100);
        startLaterDay(4);

        SoupReader late = new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  0108ABCDEF%20d".formatted(2));
        feed.runFor(500);

        assertThat(late.packets).last().asString().startsWith("+the session is of another day");
    }

    @ParameterizedTest
    @CsvSource({"0108ABCDEF,3", "270108P000,1"})
    void shouldRebuildThePreviousDayIfItHasOnlyAnEarlierDayOfThatDateOrItsFilesAreDeleted(String name, int dayCount) {
        startDay(ProtocolVersion.CURRENT, END_OF_DAY);
        feed.runFor(100);
        ClusterDay day = feed.cluster.day();
        ClusterDay previousDay = new ClusterDay(day.clusterId(), day.dayCounter() + dayCount - 1, day.tradingDay());
        AtomicBoolean isRebuildRequested = new AtomicBoolean();
        startLaterDay(dayCount)
                .serveUnfinishedSession(
                        UnfinishedSession.find(feed.getDisk("empty"), previousDay, 0)
                                .orElseThrow(),
                        () -> isRebuildRequested.set(true));
        if (dayCount == 1) {
            feed.getDisk(PUBLISHER).delete("itch.log");
            new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(name, 1));
            feed.runFor(500);
            assertThat(isRebuildRequested).isFalse();
        }

        new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(name, 1));
        feed.runFor(500);

        assertThat(isRebuildRequested).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "true,270111P000,+a restore or promotion has lost",
        "true,0111ABCDEF,+a restore or promotion has lost",
        "true,T70111P000,+a restore or promotion has lost",
        "true,270107P000,+the session is of another day",
        "true,270111P001,+the session is of another day",
        "false,270111P000,+the session is of another day"
    })
    void shouldCallALaterDayLostOnlyAfterARestore(boolean isRestored, String name, String expectedCause) {
        startDay(ProtocolVersion.CURRENT, OPEN);
        appendInputs(isRestored ? ControlInputs.encodeRecovery(1) : CLOSE);

        SoupReader late = new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(name, 2));
        feed.runFor(500);

        assertThat(late.packets).last().asString().startsWith(expectedCause);
    }

    @ParameterizedTest
    @CsvSource({"270106P000,+a restore or promotion has lost", "270104P000,+the session is of another day"})
    void shouldCallADayLostThatItsHistoryHasSkipped(String name, String expectedCause) {
        startDay(ProtocolVersion.CURRENT, OPEN);
        ClusterDay day = feed.cluster.day();
        ClusterDay previousDay = new ClusterDay(day.clusterId(), day.dayCounter() - 1, 2027_01_05);
        ((PublisherNode) feed.getNode(PUBLISHER))
                .serveUnfinishedSession(
                        UnfinishedSession.find(feed.getDisk("empty"), previousDay, 0)
                                .orElseThrow(),
                        () -> {});

        SoupReader late = new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(name, 2));
        feed.runFor(500);

        assertThat(late.packets).last().asString().startsWith(expectedCause);
    }

    @Test
    void shouldRebuildThePreviousDayIfItsLogIsDamaged() {
        startDay(ProtocolVersion.CURRENT, END_OF_DAY);
        feed.runFor(100);
        AtomicBoolean isRebuildRequested = new AtomicBoolean();
        startLaterDay(1)
                .serveUnfinishedSession(
                        UnfinishedSession.find(feed.getDisk("empty"), feed.cluster.day(), 0)
                                .orElseThrow(),
                        () -> isRebuildRequested.set(true));
        try (DiskFile file = feed.getDisk(PUBLISHER).open("itch.log")) {
            file.truncate(10);
        }

        for (int loginCount = 0; loginCount < 2; loginCount++) {
            new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  270108P000%20d".formatted(1));
            feed.runFor(500);
        }

        assertThat(isRebuildRequested).isTrue();
    }

    @Test
    void shouldResumeAnEndedSessionByItsEarlierName() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        int nextSequence = reader.getMessages().size() + 1;
        appendInputs(
                History.encodeInput(Long.parseLong("ZZABCDEF", 36), feed.partition.getEndPosition()),
                CLOSE,
                END_OF_DAY);
        feed.runFor(100);
        startNextDay();

        String login = "Litch-1Password  270108P000%20d";
        SoupReader late = new SoupReader(feed, PUBLISHER, Service.ITCH, login.formatted(nextSequence));
        SoupReader diverged = new SoupReader(feed, PUBLISHER, Service.ITCH, login.formatted(nextSequence + 1));
        feed.runFor(500);

        assertThat(late.packets)
                .startsWith("A0108ABCDEF%20d".formatted(nextSequence))
                .endsWith("Z");
        assertThat(describeEvents(late)).isEqualTo("MEC");
        assertThat(diverged.packets).containsExactly("JS", "+the current session is 0108ABCDEF");
    }

    @ParameterizedTest
    @CsvSource({
        "270108P000,+the current session is 0108ABCDEF",
        "T70108P000,+the current session is T108ABCDEF",
        "T108ABCDEF,+the session is of another day"
    })
    void shouldNameTheReplacementOfAVoidSessionOnTheNextDay(String name, String expectedCause) {
        startDay(ProtocolVersion.CURRENT, OPEN);
        long savedPosition = feed.partition.getEndPosition();
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        appendInputs(History.encodeInput(Long.parseLong("ZZABCDEF", 36), savedPosition), CLOSE, END_OF_DAY);
        feed.runFor(100);
        startNextDay();

        SoupReader late = new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(name, 2));
        feed.runFor(500);

        assertThat(late.packets).hasSize(2).startsWith("JS");
        assertThat(late.packets.get(1)).startsWith(expectedCause);
    }

    @ParameterizedTest
    @CsvSource({"5,2", "4,1"})
    void shouldWithdrawBandsThatWereRemovedDuringAHalt(int version, int expectedCount) {
        long symbol = Symbols.encode("NEW");
        startDay(version, OPEN);
        appendInputs(
                ControlInputs.encodeSymbolRules(symbol, 100_000, 0, HaltReason.NONE, 1),
                ControlInputs.encodeHalt(symbol, true));
        restartFromCheckpoint();

        appendInputs(ControlInputs.encodeSymbolRules(symbol, 100_000, 0), ControlInputs.encodeHalt(symbol, false));

        List<String> bands = readFields(Service.ITCH, "J", "NEW");
        assertThat(bands).hasSize(expectedCount);
        assertThat(bands.stream().skip(1)).allMatch("\0".repeat(16)::equals);
    }

    @Test
    void shouldGiveASnapshotTheReasonOfAMarketHaltAfterTheClose() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        appendInputs(AuctionInputs.encodeHalt(Symbols.ALL, HaltReason.CIRCUIT_BREAKER_3), CLOSE);
        restartFromCheckpoint();

        assertThat(readFields(Service.GLIMPSE, "H", "ACME")).containsExactly("H MWC3");
    }

    @ParameterizedTest
    @CsvSource({"5,NEW_ISSUE,2,Y2", "5,NONE,0,'N '", "4,NEW_ISSUE,2,'  '"})
    void shouldStateTheIpoFlagAndTheTierOfAListing(int version, HaltReason reason, int tier, String expected) {
        long symbol = Symbols.encode("NEW");
        startDay(version, OPEN);
        appendInputs(
                ControlInputs.encodeSymbolRules(symbol, 100_000, 0, reason, tier),
                ControlInputs.encodeHalt(symbol, false));
        restartFromCheckpoint();

        for (Service service : List.of(Service.ITCH, Service.GLIMPSE)) {
            assertThat(readFields(service, "R", "NEW"))
                    .extracting(fields -> fields.substring(12, 14))
                    .containsExactly(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"5,3", "4,1"})
    void shouldNotReuseTheMatchNumberOfABrokenCross(int version, int expectedNumberCount) {
        startDay(version, CLOSE);
        SoupReader trades =
                new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password      TRADES%20d".formatted(1));
        appendInputs(AuctionInputs.encodePreOpen());
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 300, 100_000);
        for (int count = 0; count < 3; count++) {
            feed.partition.enterOrder(TestClusters.ACME, Side.SELL, 100, 100_000);
        }
        appendInputs(OPEN, AuctionInputs.encodeStep());

        feed.partition.breakTrade(0);
        feed.partition.breakTrade(1);
        feed.runFor(20);

        for (SoupReader source : List.of(reader, trades)) {
            List<Long> numbers = source.getMessages().stream()
                    .filter(message -> message.startsWith("Q") || message.startsWith("B"))
                    .map(message -> ISO_8859_1.encode(message).getLong(message.startsWith("Q") ? 31 : 11))
                    .toList();
            assertThat(numbers).hasSize(5).startsWith(numbers.get(0), numbers.get(0), numbers.get(2), numbers.get(2));
            assertThat(numbers.stream().distinct()).hasSize(expectedNumberCount);
        }
    }

    @Test
    void shouldGiveADateThatBeginsAgainANewSessionName() {
        ClusterConfig cluster = TestClusters.createCluster(List.of(1));
        ClusterConfig repeated = new ClusterConfig(
                cluster.day(),
                cluster.settings(),
                cluster.nodes(),
                cluster.listings(),
                cluster.accounts(),
                cluster.clusterSecret(),
                cluster.tls(),
                cluster.members(),
                cluster.removedSessions(),
                List.of(new MarketCommand(MarketCommand.Action.RENUMBER, "1")),
                cluster.renamedSymbols(),
                cluster.revision());
        feed = new SimulatedFeed(1, new MockPartition(TestClusters.LISTINGS), repeated);
        reader = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1);
        feed.runFor(20);

        assertThat(reader.packets.get(0)).startsWith("A270108Q000");
    }

    @Test
    void shouldNotCountItsOwnPauseAsAReadersSilence() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        feed.getProcess(PUBLISHER).pause();
        feed.runFor(20_000);
        feed.getProcess(PUBLISHER).resume();
        feed.runFor(100);

        assertThat(reader.packets).noneMatch(packet -> packet.contains("no heartbeat"));
    }

    @Test
    void shouldOpenTheFirstDayAfterItsDirectory() {
        startDay(ProtocolVersion.CURRENT, OPEN);

        assertThat(describeEvents(reader)).isEqualTo("O" + "R".repeat(SYMBOL_COUNT) + "t".repeat(SYMBOL_COUNT) + "SQ");
    }

    @Test
    void shouldOpenNeitherAHaltedNorADelistedSymbol() {
        long newSymbol = Symbols.encode("RENAMED");
        startDay(ProtocolVersion.CURRENT, CLOSE);

        appendInputs(
                ControlInputs.encodeHalt(TestClusters.SYMBOLS.get(0), true),
                ControlInputs.encodeDelisting(TestClusters.SYMBOLS.get(1), true),
                ControlInputs.encodeSymbolRules(newSymbol, 100_000, 0),
                OPEN,
                ControlInputs.encodeHalt(TestClusters.SYMBOLS.get(0), false));

        assertThat(describeEvents(reader)).endsWith("Rhh" + "t".repeat(SYMBOL_COUNT - 1) + "SQt");
    }

    @Test
    void shouldSummarizeTheDayInASnapshot() {
        startDay(ProtocolVersion.CURRENT, CLOSE);
        assertThat(describeSnapshot()).isEqualTo("O" + "R".repeat(SYMBOL_COUNT) + "G");

        appendInputs(OPEN, ControlInputs.encodeHalt(TestClusters.SYMBOLS.get(0), true), CLOSE);

        assertThat(describeSnapshot()).isEqualTo("OSQMRh" + "Rt".repeat(SYMBOL_COUNT - 1) + "G");
    }

    @Test
    void shouldGiveASnapshotTheTradingStatesThatItchHasAnnounced() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        appendInputs(
                ControlInputs.encodeHalt(Symbols.ALL, true),
                CLOSE,
                ControlInputs.encodeHalt(Symbols.ALL, false),
                ControlInputs.encodeSymbolRules(Symbols.encode("NEW"), 100_000, 0));
        String expected = "OSQM" + "Rh".repeat(SYMBOL_COUNT) + "RG";
        assertThat(describeSnapshot()).isEqualTo(expected);

        feed.tradeFor(1_000);
        feed.getProcess(PUBLISHER).crash();
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains(CheckpointFile.NAME);
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        assertThat(describeSnapshot()).isEqualTo(expected);
    }

    @Test
    void shouldRejectATooHighSequenceNumberWithinTwoSeconds() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        SoupReader rejected = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1_000_000);
        feed.runFor(2_000);

        assertThat(rejected.packets).startsWith("JS");
    }

    @Test
    void shouldKeepTheMessagesOfADayThatTheFirstVersionStarted() {
        startDay(1, CLOSE);

        appendInputs(OPEN, CLOSE, END_OF_DAY);

        String halts = "h".repeat(SYMBOL_COUNT);
        assertThat(describeEvents(reader))
                .isEqualTo("OSQ" + "Rt".repeat(SYMBOL_COUNT) + halts + "M" + "t".repeat(SYMBOL_COUNT) + "Q" + halts
                        + "MEC");
        assertThat(getLastTimeOfDay()).isEqualTo("14:30");
    }

    @Test
    void shouldStartSystemHoursAtOnceOnADayThatTheThirdVersionStarted() {
        startDay(3, CLOSE);

        appendInputs(OPEN);

        assertThat(describeEvents(reader)).isEqualTo("OS" + "R".repeat(SYMBOL_COUNT) + "t".repeat(SYMBOL_COUNT) + "Q");
    }

    @ParameterizedTest
    @CsvSource({"4,250.00,100", "4,250.01,40", "4,1000,40", "4,1000.01,10", "4,10000,10", "4,10000.01,1", "3,20000,100"
    })
    void shouldStateTheRoundLotOfTheListingPrice(int version, String price, int expectedLot) {
        startDay(version, OPEN);
        appendInputs(ControlInputs.encodeSymbolRules(Symbols.encode("NEW"), Prices.parse(price), 0));
        feed.tradeFor(1_000);
        feed.getProcess(PUBLISHER).crash();
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        SoupReader snapshot = SoupReader.logIn(feed, PUBLISHER, Service.GLIMPSE, 1);
        feed.runFor(20);

        for (SoupReader source : List.of(reader, snapshot)) {
            assertThat(source.getMessages())
                    .filteredOn(message -> message.startsWith("R") && message.startsWith("NEW ", 11))
                    .extracting(message -> ISO_8859_1.encode(message).getInt(21))
                    .containsExactly(expectedLot);
        }
    }

    @Test
    void shouldContinueTheDayFromACheckpoint() {
        startDay(ProtocolVersion.CURRENT, OPEN);
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).getHost().losePower();
        feed.startNode(PUBLISHER);
        appendInputs(OPEN, CLOSE, END_OF_DAY);

        SoupReader restarted = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1);
        SoupReader standby = SoupReader.logIn(feed, "publisher-0-1", Service.ITCH, 1);
        feed.runFor(1_000);

        assertThat(restarted.getMessages()).isEqualTo(standby.getMessages());
        assertThat(restarted.packets).last().isEqualTo("Z");
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-08T14:30:00Z,09:30",
        "2027-01-09T00:30:00Z,19:30",
        "2027-03-14T06:59:00Z,01:59",
        "2027-03-15T13:30:00Z,09:30"
    })
    void shouldStampMessagesWithTheTimeOfDayInNewYork(Instant time, String expected) {
        startDay(ProtocolVersion.CURRENT, OPEN);

        feed.partition.setTime(time);
        appendInputs(CLOSE);

        assertThat(getLastTimeOfDay()).isEqualTo(expected);
    }

    @Test
    void shouldServeAndCheckpointADayInWhichAnEarlierReleaseListedTooManySymbols() {
        startDay(4, OPEN);
        for (int index = SYMBOL_COUNT; index < MarketRules.MAX_SYMBOLS_PER_PARTITION + 2; index++) {
            feed.partition.appendControlInput(ControlInputs.encodeSymbolRules(Symbols.encode("S" + index), 100_000, 0));
        }
        feed.runFor(5_000);
        feed.tradeFor(2_000);
        feed.getProcess(PUBLISHER).crash();
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
        SoupReader snapshot = SoupReader.logIn(feed, PUBLISHER, Service.GLIMPSE, 1);
        feed.runFor(1_000);

        for (SoupReader source : List.of(reader, snapshot)) {
            assertThat(source.getMessages())
                    .filteredOn(message -> message.startsWith("R") && message.startsWith("S6553", 11))
                    .extracting(message -> (int) ISO_8859_1.encode(message).getChar(1))
                    .endsWith(65_535, 0, 0);
        }
    }

    private void startDay(int version, DirectBuffer marketHours) {
        feed = new SimulatedFeed(1, new MockPartition(TestClusters.LISTINGS, version), 1);
        reader = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1);
        appendInputs(marketHours);
    }

    private void startNextDay() {
        startLaterDay(1);
    }

    private PublisherNode startLaterDay(int dayCount) {
        feed.getProcess(PUBLISHER).crash();
        SimulatedProcess process = feed.simulation.startProcess(PUBLISHER);
        ClusterDay day = feed.cluster.day();
        PublisherNode nextPublisher = new PublisherNode(
                process.getLoop(),
                process.getHost().getDisk("next-day"),
                List.of(feed.getDisk(PUBLISHER)),
                feed.cluster.withDay(
                        new ClusterDay(day.clusterId(), day.dayCounter() + dayCount, day.tradingDay() + 1)),
                feed.getConfig(PUBLISHER));
        process.addExitHook(nextPublisher::close);
        return nextPublisher;
    }

    private void restartFromCheckpoint() {
        feed.tradeFor(1_000);
        feed.getProcess(PUBLISHER).crash();
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains(CheckpointFile.NAME);
        feed.startNode(PUBLISHER);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
    }

    /** Returns the text after the symbol of each message of {@code type} about {@code symbol}. */
    private List<String> readFields(Service service, String type, String symbol) {
        SoupReader source = SoupReader.logIn(feed, PUBLISHER, service, 1);
        feed.runFor(100);
        return source.getMessages().stream()
                .filter(message -> message.startsWith(type) && message.startsWith(symbol + " ", 11))
                .map(message -> message.substring(19))
                .toList();
    }

    private void appendInputs(DirectBuffer... inputs) {
        Stream.of(inputs).forEach(feed.partition::appendControlInput);
        feed.runFor(20);
    }

    private String describeSnapshot() {
        SoupReader snapshot = SoupReader.logIn(feed, PUBLISHER, Service.GLIMPSE, 1);
        feed.runFor(20);
        return describeEvents(snapshot);
    }

    /** Returns a character per message: a system event's code, a trading state in lower case, or else the type. */
    private static String describeEvents(SoupReader source) {
        return source.getMessages().stream()
                .map(message -> switch (message.charAt(0)) {
                    case 'S' -> message.substring(11);
                    case 'H' -> message.substring(19, 20).toLowerCase(Locale.ROOT);
                    default -> message.substring(0, 1);
                })
                .collect(Collectors.joining());
    }

    private String getLastTimeOfDay() {
        List<String> messages = reader.getMessages();
        long timeOfDayNs = ISO_8859_1.encode(messages.get(messages.size() - 1)).getLong(3);
        return LocalTime.ofNanoOfDay(timeOfDayNs).withNano(0).toString();
    }
}
