package com.wakefield.wex.fix.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.protocol.codec.FixSessionInputEncoder;
import com.wakefield.wex.protocol.codec.FixUpgradeInputEncoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The files in format-2 to format-5 are from the four releases: a shard's journal, its snapshot while three requests
 * are pending, and the messages that it stored. Each journal has the inputs whose results differ in later formats. That
 * of format 5 continues the previous one with an upgrade.
 */
class ReleasedFormatTest {
    private static final int BUYER = 3;
    private static final int DROP_COPY = 7;
    private static final int LATE_DROP_COPY = 100;

    private final TestShard shard = new TestShard();

    private enum Release {
        FIRST("format-2", 51_099, 8_230_837_124_873_060_626L),
        SECOND("format-3", 54_104, -9_014_547_535_460_778_766L),
        THIRD("format-4", 94_010, 6_039_823_356_072_132_301L),
        FOURTH("format-5", 94_010, 787_877_378_436_991_532L);

        private final String directory;
        private final int snapshotPosition;
        private final long finalStateHash;

        Release(String directory, int snapshotPosition, long finalStateHash) {
            this.directory = directory;
            this.snapshotPosition = snapshotPosition;
            this.finalStateHash = finalStateHash;
        }

        byte[] readFile(String name) throws IOException {
            try (InputStream input = new GZIPInputStream(
                    ReleasedFormatTest.class.getResourceAsStream("/" + directory + "/" + name + ".gz"))) {
                return input.readAllBytes();
            }
        }
    }

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @ParameterizedTest
    @CsvSource({
        "FIRST,false",
        "FIRST,true",
        "SECOND,false",
        "SECOND,true",
        "THIRD,false",
        "THIRD,true",
        "FOURTH,false",
        "FOURTH,true"
    })
    void shouldReplayTheJournalToTheSameMessages(Release release, boolean takesSnapshot) throws IOException {
        replayJournal(release, takesSnapshot);

        assertThat(shard.getState().getStateHash()).isEqualTo(release.finalStateHash);
        assertThat(shard.getState().getPendingRequestCount()).isZero();
        assertThat(Stream.of(3, 4, 7, 8).flatMap(session -> shard.formatMessages(session, 1)))
                .containsExactlyElementsOf(new String(release.readFile("messages"), ISO_8859_1)
                        .lines()
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void shouldReadOnlyTheDayOfAReleasedSnapshot(Release release) throws IOException {
        shard.restoreSnapshot(release.readFile("snapshot"));

        assertThat(shard.getState().getDay().tradingDay()).isEqualTo(2027_01_08);
        assertThat(shard.getState().requiresJournalReplay()).isTrue();
    }

    @Test
    void shouldReplayTheUpgradeToTheSecondRelease() throws IOException {
        long firstSeqNum = replayAndUpgrade(Release.FIRST, FixFormat.V3);

        applyRequest(Action.ENTER, "order-7", "", OrderFlags.NONE);
        applyRequest(Action.REPLACE, "states post-only", "resting", OrderFlags.POST_ONLY);
        applyRequest(Action.REPLACE, "states nothing", "states post-only", OrderFlags.NONE);

        assertThat(shard.formatMessages(BUYER, firstSeqNum))
                .satisfiesExactly(
                        duplicate -> assertThat(duplicate).contains("\0015002=101\001", "\00139=4\001"),
                        refusal -> assertThat(refusal).contains("\00141=replaced\001", "tag 18"));
        assertThat(shard.getState().getPendingRequestCount()).isEqualTo(1);
        applyResetLogon(BUYER);
        assertThat(shard.formatMessages(BUYER, 2)).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource
    void shouldKnowEarlierClOrdIdsAndFlagsAfterTheUpgrade(Release release) throws IOException {
        long firstSeqNum = replayAndUpgrade(release, FixFormat.CURRENT);

        applyRequest(Action.ENTER, "order-7", "", OrderFlags.NONE);
        applyRequest(Action.REPLACE, "repeats post-only", "resting", OrderFlags.POST_ONLY);
        applyRequest(Action.REPLACE, "adds a flag", "resting", OrderFlags.CANCEL_BOTH);

        assertThat(shard.formatMessages(BUYER, firstSeqNum))
                .satisfiesExactly(
                        duplicate -> assertThat(duplicate).contains("\0015002=101\001", "\00139=4\001"),
                        refusal -> assertThat(refusal).contains("\00111=adds a flag\001", "tag 5005"));
        assertThat(shard.getState().getPendingRequestCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND"})
    void shouldDeliverAFillFromBeforeTheUpgradeOnceAfterAReset(Release release) throws IOException {
        replayJournal(release, true);
        long sequence = requireNonNull(shard.getState().findSession(BUYER))
                        .getStreamPositions()
                        .get(BUYER, 0)
                + 1;
        Consumer<ReportEncoder> fill = report -> report.reportType(ReportType.FILLED)
                .session(BUYER)
                .reportSequence(sequence)
                .symbolSequence(1)
                .firstOrderId(1)
                .symbol(Symbols.encode("ACME"))
                .matchId(12_345);
        shard.applyReport(BUYER, fill);

        applyUpgrade(FixFormat.CURRENT);
        shard.applyReport(DROP_COPY, fill);

        for (int session : List.of(BUYER, DROP_COPY)) {
            applyResetLogon(session);
            assertThat(shard.formatMessages(session, 2))
                    .filteredOn(message -> message.contains("\001527=12345\001"))
                    .hasSize(1);
            assertThat(shard.formatMessages(session, 2)).last().asString().contains("\001527=12345\001");
        }
    }

    @Test
    void shouldCopyEventsAroundAResetThatReusedTheIndexesOfTheFirstRelease() throws IOException {
        replayJournal(Release.FIRST, false);
        applyAcceptance(BUYER, 1);
        applyResetLogon(BUYER);
        applyUpgrade(FixFormat.CURRENT);
        applyAcceptance(BUYER, 2);
        addLateDropCopy();
        // These overwrite the slots from before the reset.
        IntStream.range(0, 1_000).forEach(index -> applyRequest(Action.ENTER, "order-7", "", OrderFlags.NONE));

        applyAcceptance(LATE_DROP_COPY, 1);
        applyAcceptance(LATE_DROP_COPY, 2);

        assertThat(shard.formatMessages(LATE_DROP_COPY, 1).filter(message -> message.contains("\00135=8\001")))
                .satisfiesExactly(
                        first -> assertThat(first).contains("\00117=3-9-1\001"),
                        second -> assertThat(second).contains("\00117=3-9-2\001"));
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND"})
    void shouldCopyTheEventsThatPrecededADropCopyOfAnEarlierRelease(Release release) throws IOException {
        replayJournal(release, false);
        applyAcceptance(BUYER, 1);
        addLateDropCopy();
        applyAcceptance(BUYER, 2);
        applyUpgrade(FixFormat.CURRENT);

        applyAcceptance(LATE_DROP_COPY, 1);
        applyAcceptance(LATE_DROP_COPY, 2);

        assertThat(shard.formatMessages(LATE_DROP_COPY, 2))
                .satisfiesExactly(
                        copied -> assertThat(copied).contains("\00117=3-9-2\001"),
                        missed -> assertThat(missed).contains("\00117=3-9-1\001"));
    }

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND"})
    void shouldTellADropCopyWhichReportsWereVoidedBeforeTheUpgrade(Release release) throws IOException {
        replayJournal(release, false);
        applyAcceptance(BUYER, 1);
        applyAcceptance(BUYER, 2);
        shard.applyReport(
                BUYER,
                notice -> notice.reportType(ReportType.NOTICE)
                        .session(BUYER)
                        .partition(9)
                        .previousOrderId(1)
                        .reportSequence(1_002));
        applyAcceptance(BUYER, 1_003);
        addLateDropCopy();
        shard.restoreSnapshot(shard.writeSnapshot());
        long firstSeqNum = shard.getStore(DROP_COPY).getNextSeqNum();

        applyUpgrade(FixFormat.CURRENT);

        assertThat(shard.formatMessages(DROP_COPY, firstSeqNum))
                .singleElement()
                .asString()
                .contains("\00135=B\001", "after ExecID 3-9-1 and before 3-9-1002 are void");
        assertThat(shard.formatMessages(LATE_DROP_COPY, 1)).isEmpty();
    }

    private void addLateDropCopy() {
        long memberId = requireNonNull(shard.getState().findSession(BUYER))
                .getIdentity()
                .memberId();
        shard.applyInput(Frame.encodeForVersion(
                new FixAccountInputEncoder(),
                ProtocolVersion.CURRENT,
                account -> account.session(LATE_DROP_COPY).memberId(memberId).dropCopy(BooleanType.TRUE)));
    }

    /** The journal has no report of this partition. */
    private void applyAcceptance(int receiver, long sequence) {
        shard.applyReport(
                receiver,
                report -> report.reportType(ReportType.ACCEPTED)
                        .session(BUYER)
                        .partition(9)
                        .reportSequence(sequence)
                        .symbolSequence(sequence)
                        .firstOrderId(sequence)
                        .exchangeOrderId(sequence)
                        .symbol(Symbols.encode("ACME")));
    }

    /** Returns the buyer's next MsgSeqNum. */
    private long replayAndUpgrade(Release release, FixFormat format) throws IOException {
        replayJournal(release, true);
        applyUpgrade(format);
        return shard.getStore(BUYER).getNextSeqNum();
    }

    private void applyUpgrade(FixFormat format) throws IOException {
        shard.applyInput(Frame.encodeForVersion(
                new FixUpgradeInputEncoder(),
                ProtocolVersion.CURRENT,
                upgrade -> upgrade.formatVersion(format.getVersion())));
        shard.restoreSnapshot(shard.writeSnapshot());
    }

    private void replayJournal(Release release, boolean takesSnapshot) throws IOException {
        UnsafeBuffer journal = new UnsafeBuffer(release.readFile("journal"));
        LogRecord entry = new LogRecord();
        for (int position = 0; position < journal.capacity(); position += entry.getLength()) {
            if (takesSnapshot && position == release.snapshotPosition) {
                shard.restoreSnapshot(shard.writeSnapshot());
                assertThat(shard.getState().getPendingRequestCount()).isEqualTo(3);
            }
            shard.applyEntry(entry.wrap(journal, position));
        }
    }

    private void applyResetLogon(int session) {
        FixSessionInputEncoder encoder = new FixSessionInputEncoder();
        UnsafeBuffer input = Frame.allocate(
                encoder, SessionMessages.createLogon(30, true, 0, 0).getBuffer().byteArray());
        encoder.session(session).nextInboundSeqNum(2);
        shard.applyInput(input);
    }

    private void applyRequest(Action action, String clOrdId, String targetClOrdId, int flags) {
        shard.applyInput(Frame.encodeForVersion(
                new FixRequestInputEncoder(),
                ProtocolVersion.CURRENT,
                input -> input.session(BUYER)
                        .msgType((byte) (action == Action.ENTER ? 'D' : 'G'))
                        .clOrdId(clOrdId)
                        .targetClOrdId(targetClOrdId)
                        .side((byte) '1')
                        .timeInForce((byte) '0')
                        .statedFlags((short) flags)
                        .request()
                        .action(action)
                        .symbol(Symbols.encode("ACME"))
                        .price(Prices.parse("10"))
                        .quantity(100)
                        .flags((short) flags)));
    }
}
