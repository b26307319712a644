package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.FixText;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other members' orders wait for each iteration of the primary, so one session's work is spread over many. */
class BulkWorkTest {
    private static final int COUNT = 3_000;
    private static final int MAX_MESSAGES_PER_ITERATION = 250;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestInitiator member = exchange.logOn("fix-1");

    @ParameterizedTest
    @ValueSource(strings = {"", "|54=1"})
    void shouldApplyTheReportsOfAMassCancelInSmallBatches(String side) {
        IntStream.range(0, COUNT).forEach(index -> member.enterOrder("11=" + index));
        member.send("35=q|11=all|530=7" + side);
        member.expectMessage("150=4");
        MutableLong maxBatchSize = trackLargestBatch();

        // A slow save collects all reports that are read meanwhile.
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::pause);
        exchange.runForMs(50);
        exchange.getFixBackupProcesses().forEach(SimulatedProcess::resume);

        IntStream.range(1, COUNT).forEach(index -> member.expectMessage("150=4"));
        member.expectMessage("35=r|533=" + COUNT);
        assertThat(maxBatchSize.get()).isBetween(1L, (long) MAX_MESSAGES_PER_ITERATION);
    }

    @Test
    void shouldApplyTheResultsOfASearchInSmallBatches() {
        member.enterOrder("11=A");
        IntStream.range(0, 2 * COUNT).forEach(index -> member.sendOrder("35=G|47=A|41=A|11=replace-" + index));
        IntStream.range(0, 2 * COUNT).forEach(index -> member.expectMessage("35=3"));
        MutableLong maxBatchSize = trackLargestBatch();

        IntStream.range(0, COUNT).forEach(index -> member.send("35=F|41=unknown|11=" + index));

        IntStream.range(0, COUNT).forEach(index -> member.expectMessage("35=9|5002=102|11=" + index));
        assertThat(maxBatchSize.get()).isBetween(1L, (long) MAX_MESSAGES_PER_ITERATION);
    }

    @Test
    void shouldContinueAListOnlyWhileItsMemberIsLoggedOn() {
        IntStream.range(0, 100).forEach(index -> member.send("35=x|559=4|320=" + index));
        member.expectMessage("35=y|320=0");
        member.getConnection().close();
        member.readMessagesFor(2_000);
        assertThat(exchange.getFixState("fix-1").getPendingRequestCount()).isGreaterThan(90);

        member.reconnect();
        member.sendLogon("");

        List<Map<Integer, String>> messages = member.readMessagesFor(2_000);
        assertThat(messages.get(messages.size() - 1)).containsAllEntriesOf(FixText.parseFields("320=99|893=Y"));
    }

    /** Returns the most messages that one iteration of the primary stores for the member from now on. */
    private MutableLong trackLargestBatch() {
        MessageStore store = exchange.getFixState("fix-1").getMessageStore();
        MutableLong lastIndex = new MutableLong(store.getLastIndex());
        MutableLong maxBatchSize = new MutableLong();
        exchange.getProcess(exchange.getFixPrimary()).setIterationListener(() -> {
            maxBatchSize.set(Math.max(maxBatchSize.get(), store.getLastIndex() - lastIndex.get()));
            lastIndex.set(store.getLastIndex());
        });
        return maxBatchSize;
    }
}
