package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovered partition has lost the acceptance of a FIX session's order. */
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
        for (int session : List.of(TRADER, DROP_COPY)) {
            shard.applyInput(Frame.encodeForVersion(
                    new FixAccountInputEncoder(),
                    ProtocolVersion.CURRENT,
                    account -> account.session(session).dropCopy(Booleans.encode(session == DROP_COPY))));
        }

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
}
