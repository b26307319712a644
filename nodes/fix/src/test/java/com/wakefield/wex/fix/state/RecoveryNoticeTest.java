package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixLinkInputEncoder;
import com.wakefield.wex.protocol.codec.FixRestoreInputEncoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovered partition has lost reports that a drop copy has had. */
class RecoveryNoticeTest {
    private static final int TRADER = 1;
    private static final int DROP_COPY = 2;

    private final TestShard shard = new TestShard();

    @AfterEach
    void closeShard() {
        shard.close();
    }

    @ParameterizedTest
    @CsvSource({"1,2", "2,1"})
    void shouldSendADropCopyTheSameNewsAndCancelWhicheverLoginIsAhead(int firstReceiver, int secondReceiver) {
        createSessions();

        for (int receiver : List.of(firstReceiver, secondReceiver)) {
            shard.applyReport(
                    receiver,
                    report -> report.reportType(ReportType.ACCEPTED)
                            .session(TRADER)
                            .reportSequence(1)
                            .symbolSequence(1)
                            .symbol(Symbols.encode("ACME"))
                            .firstOrderId(7)
                            .exchangeOrderId(1_000)
                            .leavesQuantity(100));
            shard.applyReport(
                    receiver,
                    report ->
                            report.reportType(ReportType.NOTICE).session(TRADER).reportSequence(1_001));
        }

        for (int session : List.of(TRADER, DROP_COPY)) {
            assertThat(shard.formatMessages(session, 1).filter(message -> !message.contains("\00135=0\001")))
                    .satisfiesExactly(
                            acceptance -> assertThat(acceptance).contains("\00117=1-0-1\001"),
                            news -> assertThat(news).contains("after ExecID 1-0-0 are void"),
                            cancel -> assertThat(cancel).contains("\00117=1-G-1\001150=4\001"));
        }
    }

    @Test
    void shouldDescribeANativeOrderWhoseLastFillIsVoid() throws IOException {
        shard.applyInput(Frame.encodeForVersion(
                new FixAccountInputEncoder(),
                ProtocolVersion.CURRENT,
                account -> account.session(DROP_COPY).dropCopy(BooleanType.TRUE)));
        applyNativeReport(1, ReportType.ACCEPTED, 100, 100);
        applyNativeReport(2, ReportType.FILLED, 30, 70);
        applyNativeReport(3, ReportType.FILLED, 70, 0);

        for (int loginCount = 0; loginCount < 2; loginCount++) {
            shard.restoreSnapshot(shard.writeSnapshot());
            shard.applyInput(Frame.encodeForVersion(
                    new FixLinkInputEncoder(), ProtocolVersion.CURRENT, link -> link.session(DROP_COPY)));
            applyNativeReport(1, ReportType.ACCEPTED, 100, 100);
            applyNativeReport(2, ReportType.FILLED, 30, 70);
            applyNativeReport(1_003, ReportType.NOTICE, 0, 0);
            applyNativeReport(1_004, ReportType.CANCELED, 70, 0);
        }

        assertThat(shard.formatMessages(DROP_COPY, 5).map(message -> message.replace('\001', '|')))
                .satisfiesExactly(
                        news -> assertThat(news).contains("after ExecID 1-0-2 are void"),
                        tradeCancel ->
                                assertThat(tradeCancel).contains("|17=1-0-3-H|19=1-0-3|150=H|", "|14=30|", "|32=70|"),
                        cancel -> assertThat(cancel)
                                .contains("|150=4|", "|37=1000|", "|38=100|", "|40=2|44=10.00|", "|14=30|"));
    }

    @Test
    void shouldNotCancelAFillAtADropCopyThatHasNotHadIt() {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 3, ReportType.FILLED, 30, 70);
        applyReport(TRADER, 4, ReportType.FILLED, 20, 50);
        applyReport(DROP_COPY, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(DROP_COPY, 3, ReportType.FILLED, 30, 70);

        applyReport(DROP_COPY, 1_003, ReportType.NOTICE, 0, 0);

        assertThat(listCanceledExecIds(TRADER)).containsExactly("1-0-4", "1-0-3");
        assertThat(listCanceledExecIds(DROP_COPY)).containsExactly("1-0-3");
    }

    @Test
    void shouldCancelEachFillOnceInRepeatedRecoveriesAndThroughSnapshots() throws IOException {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 30, 70);
        for (long sequence : List.of(3L, 1_004L)) {
            applyReport(TRADER, sequence, ReportType.FILLED, 70, 0);
            shard.restoreSnapshot(shard.writeSnapshot());
            applyReport(TRADER, sequence + 1_000, ReportType.NOTICE, 0, 0);
        }

        assertThat(listCanceledExecIds(TRADER)).containsExactly("1-0-3", "1-0-1004");
        assertThat(shard.formatMessages(TRADER, 1).map(message -> message.replace('\001', '|')))
                .last()
                .asString()
                .contains("|150=H|39=1|", "|151=70|14=30|");
    }

    @Test
    void shouldReportABreakAsAnEventOfItsOwnWithoutReopeningShares() throws IOException {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 30, 70);
        applyReport(TRADER, 3, ReportType.FILLED, 20, 50);
        shard.restoreSnapshot(shard.writeSnapshot());
        applyReport(TRADER, 4, ReportType.BROKEN, 30, 50);
        applyReport(DROP_COPY, 4, ReportType.BROKEN, 30, 50);

        for (int session : List.of(TRADER, DROP_COPY)) {
            assertThat(formatLastMessage(session))
                    .contains("|17=1-0-4|19=1-0-2|150=H|39=1|", "|38=100|", "|151=50|14=20|", "|32=30|", "|5001=4|");
        }
    }

    @Test
    void shouldCountTheLaterFillsOfAClosedNativeOrderInABreak() {
        shard.applyInput(Frame.encodeForVersion(
                new FixAccountInputEncoder(),
                ProtocolVersion.CURRENT,
                account -> account.session(DROP_COPY).dropCopy(BooleanType.TRUE)));
        applyNativeReport(1, ReportType.ACCEPTED, 100, 100);
        applyNativeReport(2, ReportType.FILLED, 30, 70);
        applyNativeReport(3, ReportType.FILLED, 70, 0);

        applyNativeReport(4, ReportType.BROKEN, 30, 0);

        assertThat(formatLastMessage(DROP_COPY)).contains("|19=1-0-2|150=H|39=4|", "|151=0|14=70|6=10.000000|");
    }

    @Test
    void shouldCountAFillAgainWhoseBreakIsVoid() {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 30, 70);
        applyReport(TRADER, 3, ReportType.BROKEN, 30, 70);

        applyReport(TRADER, 1_003, ReportType.NOTICE, 0, 0);
        applyReport(TRADER, 1_004, ReportType.CANCELED, 70, 0);

        assertThat(formatLastMessage(TRADER)).contains("|150=4|", "|38=100|", "|14=30|");
    }

    @Test
    void shouldSendAFillAgainWhoseBreakIsVoidAndReferToThatInALaterBreak() throws IOException {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        for (int session : List.of(TRADER, DROP_COPY)) {
            applyReport(session, 2, ReportType.FILLED, 100, 0);
            applyReport(session, 3, ReportType.BROKEN, 100, 0);
        }

        for (int session : List.of(TRADER, DROP_COPY)) {
            applyReport(session, 1_003, ReportType.NOTICE, 0, 0);
            assertThat(formatLastMessage(session)).contains("|17=1-0-2-R1|150=F|39=2|", "|151=0|14=100|", "|32=100|");
        }

        shard.restoreSnapshot(shard.writeSnapshot());
        applyReport(TRADER, 1_004, ReportType.BROKEN, 100, 0);
        assertThat(formatLastMessage(TRADER)).contains("|17=1-0-1004|19=1-0-2-R1|150=H|39=4|", "|14=0|");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shouldReferOnlyToExecIdsThatALaggingDropCopyHolds(int lastReadSequence) throws IOException {
        createSessions();
        List<ReportType> types = List.of(ReportType.ACCEPTED, ReportType.FILLED, ReportType.BROKEN);
        for (int sequence = 1; sequence <= types.size(); sequence++) {
            applyReport(TRADER, sequence, types.get(sequence - 1), 100, sequence == 1 ? 100 : 0);
        }
        // The fill is void too if the drop copy has not read it.
        long lastValidSequence = Math.min(lastReadSequence, 2);
        Consumer<ReportEncoder> notice = report -> report.reportType(ReportType.NOTICE)
                .session(TRADER)
                .reportSequence(1_003)
                .previousOrderId(lastValidSequence);
        for (int sequence = 1; sequence <= lastReadSequence; sequence++) {
            applyReport(DROP_COPY, sequence, types.get(sequence - 1), 100, sequence == 1 ? 100 : 0);
        }
        shard.applyReport(TRADER, notice);
        shard.restoreSnapshot(shard.writeSnapshot());

        shard.applyReport(DROP_COPY, notice);

        if (lastReadSequence == 1) {
            assertThat(listCanceledExecIds(DROP_COPY)).isEmpty();
            assertThat(formatLastMessage(DROP_COPY)).doesNotContain("|150=F|");
            return;
        }
        assertThat(formatLastMessage(DROP_COPY)).contains("|17=1-0-2-R1|150=F|");
        applyReport(DROP_COPY, 1_004, ReportType.BROKEN, 100, 0);
        assertThat(listCanceledExecIds(DROP_COPY)).containsExactly("1-0-2", "1-0-2-R1");
    }

    @Test
    void shouldGiveADropCopyTheReinstatementOfANoticeThatALaterOneVoids() {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 100, 0);
        applyReport(TRADER, 3, ReportType.BROKEN, 100, 0);
        applyReport(TRADER, 1_003, ReportType.NOTICE, 0, 0);
        applyReport(DROP_COPY, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(DROP_COPY, 2, ReportType.FILLED, 100, 0);

        applyReport(DROP_COPY, 2_003, ReportType.NOTICE, 0, 0);
        applyReport(DROP_COPY, 2_004, ReportType.BROKEN, 100, 0);

        assertThat(listCanceledExecIds(DROP_COPY)).containsExactly("1-0-2", "1-0-2-R1");
        assertThat(shard.formatMessages(DROP_COPY, 1)).anyMatch(message -> message.contains("\00117=1-0-2-R1\001"));
    }

    @Test
    void shouldNameTheEndOfTheVoidReportsBecauseARecoveredShardRepeatsTheNews() {
        createSessions();

        applyReport(TRADER, 1_003, ReportType.NOTICE, 0, 0);

        assertThat(formatLastMessage(TRADER)).contains("; valid reports resume at ExecID 1-0-1003|");
    }

    @Test
    void shouldNotCallAnOrderFilledThatLacksBrokenShares() {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 30, 70);
        applyReport(TRADER, 3, ReportType.BROKEN, 30, 70);

        applyReport(TRADER, 4, ReportType.FILLED, 70, 0);

        assertThat(formatLastMessage(TRADER)).contains("|150=F|39=4|", "|38=100|", "|151=0|14=70|");
    }

    @Test
    void shouldNotCallAnOrderFilledThatIsReplacedToBelowItsBrokenShares() {
        createSessions();
        applyReport(TRADER, 1, ReportType.ACCEPTED, 100, 100);
        applyReport(TRADER, 2, ReportType.FILLED, 30, 70);
        applyReport(TRADER, 3, ReportType.BROKEN, 30, 70);

        applyReport(TRADER, 4, ReportType.REPLACED, 20, 0);

        assertThat(formatLastMessage(TRADER)).contains("|150=5|39=4|", "|151=0|14=0|");
    }

    @Test
    void shouldRequireAResetOfASessionThatIsCreatedAfterARestore() throws IOException {
        shard.applyInput(Frame.allocate(new FixRestoreInputEncoder()));
        shard.restoreSnapshot(shard.writeSnapshot());

        createSessions();

        assertThat(requireNonNull(shard.getState().findSession(TRADER)).getNextInboundSeqNum())
                .isEqualTo(SessionState.RESET_REQUIRED);
    }

    private String formatLastMessage(int session) {
        List<String> messages = shard.formatMessages(session, 1).toList();
        return messages.get(messages.size() - 1).replace('\001', '|');
    }

    private void createSessions() {
        for (int session : List.of(TRADER, DROP_COPY)) {
            shard.applyInput(Frame.encodeForVersion(
                    new FixAccountInputEncoder(),
                    ProtocolVersion.CURRENT,
                    account -> account.session(session).dropCopy(Booleans.encode(session == DROP_COPY))));
        }
    }

    private List<String> listCanceledExecIds(int session) {
        return shard.formatMessages(session, 1)
                .filter(message -> message.contains("\001150=H\001"))
                .map(message -> message.replaceFirst("(?s).*\00119=([^\001]+).*", "$1"))
                .toList();
    }

    private void applyNativeReport(long reportSequence, ReportType type, int quantity, int leavesQuantity) {
        applyReport(DROP_COPY, reportSequence, type, quantity, leavesQuantity);
    }

    /** {@code previousOrderId} names report 2: in a notice as the last to survive, and in a break as the fill. */
    private void applyReport(int receiver, long reportSequence, ReportType type, int quantity, int leavesQuantity) {
        shard.applyReport(
                receiver,
                report -> report.reportType(type)
                        .session(TRADER)
                        .reportSequence(reportSequence)
                        .symbolSequence(reportSequence)
                        .symbol(Symbols.encode("ACME"))
                        .firstOrderId(7)
                        .exchangeOrderId(1_000)
                        .previousOrderId(2)
                        .price(Prices.parse("10"))
                        .quantity(quantity)
                        .leavesQuantity(leavesQuantity));
    }
}
