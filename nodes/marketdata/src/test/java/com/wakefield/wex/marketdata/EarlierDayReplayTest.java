package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.itch.UnfinishedSession;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One publisher misses the end of the day, and must then serve the same bytes as the other. */
class EarlierDayReplayTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final String OTHER_PUBLISHER = "publisher-0-1";

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    private final List<Long> readPositions = new ArrayList<>();
    private UnfinishedSession session;

    @BeforeEach
    void crashPublisherAfterCheckpoint() {
        feed.tradeFor(3_000);
        feed.getProcess(PUBLISHER).crash();
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains(CheckpointFile.NAME);
        session = findSession();
    }

    @Test
    void shouldContinueFromTheCheckpointWhileALoginWaits() {
        feed.tradeFor(5_000);
        List<String> expectedMessages = endDay(feed);
        startNextDayPublisher().serveUnfinishedSession(session, () -> {});
        SoupReader reader = logIn("270108P000");
        feed.runFor(500);
        assertThat(reader.packets).noneMatch(packet -> packet.matches("(?s)[AJ].*"));

        assertThat(tryCompleteSession(feed)).isTrue();

        assertThat(readPositions).doesNotContain(0L);
        assertWholeSession(reader, expectedMessages);
    }

    @Test
    void shouldReplayTheWholeJournalIfItLacksTheCheckpointAndNameTheSessionAfterTheRecovery() {
        try (SimulatedFeed recovered = new SimulatedFeed(1, 1)) {
            recovered.partition.appendControlInput(ControlInputs.encodeRecovery(1));
            recovered.tradeFor(4_000);
            List<String> expectedMessages = endDay(recovered);
            startNextDayPublisher().serveUnfinishedSession(session, () -> {});

            assertThat(tryCompleteSession(recovered)).isTrue();

            assertWholeSession(logIn("270108Q000"), expectedMessages);
            SoupReader voidSessionReader = logIn("270108P000");
            feed.runFor(2_500);
            assertThat(voidSessionReader.packets).contains("JS");
        }
    }

    @Test
    void shouldStoreNoEndUntilTheJournalHasOneAndThenServeItAfterARestart() {
        assertThat(tryCompleteSession(feed)).isFalse();
        session = findSession();
        List<String> expectedMessages = endDay(feed);

        assertThat(tryCompleteSession(feed)).isTrue();

        assertThat(UnfinishedSession.find(feed.getDisk(PUBLISHER), feed.cluster.day(), 0))
                .isEmpty();
        startNextDayPublisher();
        assertWholeSession(logIn("270108P000"), expectedMessages);
    }

    @Test
    void shouldStopWaitingForASessionThatTheReplicasLack() {
        AtomicBoolean hasWaitingLogin = new AtomicBoolean();
        startNextDayPublisher().serveUnfinishedSession(session, () -> hasWaitingLogin.set(true));
        assertThat(tryCompleteSession(feed)).isFalse();

        logIn("270108P000");
        feed.runFor(500);

        assertThat(hasWaitingLogin).isFalse();
    }

    private UnfinishedSession findSession() {
        return UnfinishedSession.find(feed.getDisk(PUBLISHER), feed.cluster.day(), 0)
                .orElseThrow();
    }

    private boolean tryCompleteSession(SimulatedFeed source) {
        return EarlierDayReplay.tryCompleteSession(session, position -> {
            readPositions.add(position);
            return source.partition.readEntry(position);
        });
    }

    /** Returns the session's messages, from a publisher that saw the end. */
    private static List<String> endDay(SimulatedFeed source) {
        source.partition.appendControlInput(ControlInputs.encodeMarketHours(false));
        source.partition.appendControlInput(ControlInputs.encodeAudit(ReservedCommandIds.END_OF_DAY, "", ""));
        SoupReader reader = SoupReader.logIn(source, OTHER_PUBLISHER, Service.ITCH, 1);
        source.runFor(500);
        assertThat(reader.packets).last().isEqualTo("Z");
        return reader.getMessages();
    }

    private PublisherNode startNextDayPublisher() {
        SimulatedProcess process = feed.simulation.startProcess(PUBLISHER);
        ClusterDay day = feed.cluster.day();
        PublisherNode publisher = new PublisherNode(
                process.getLoop(),
                process.getHost().getDisk("next-day"),
                List.of(feed.getDisk(PUBLISHER)),
                feed.cluster.withDay(day.createNextDay(day.tradingDay() + 1)),
                feed.getConfig(PUBLISHER));
        process.addExitHook(publisher::close);
        return publisher;
    }

    private SoupReader logIn(String sessionName) {
        return new SoupReader(feed, PUBLISHER, Service.ITCH, "Litch-1Password  %s%20d".formatted(sessionName, 1));
    }

    private void assertWholeSession(SoupReader reader, List<String> expectedMessages) {
        feed.runFor(500);
        assertThat(reader.getMessages()).isEqualTo(expectedMessages);
        assertThat(reader.packets).last().isEqualTo("Z");
    }
}
