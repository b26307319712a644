package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.history.History;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ItchSessionNameTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final String STANDBY = "publisher-0-1";
    private static final String FIRST_NAME = "270108P000";
    private static final String SECOND_NAME = "0108ABCDEF";

    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void shouldResumeUnderTheNewNameAfterAColdStartThatLostNothing() {
        SoupReader reader = logIn(PUBLISHER, "", 1);
        enterBid();
        int nextSequence = reader.getMessages().size() + 1;

        startHistory(SECOND_NAME, feed.partition.getEndPosition());
        enterBid();

        assertThat(reader.packets).last().isEqualTo("+the current session is " + SECOND_NAME);
        assertThat(reader.getMessages()).hasSize(nextSequence - 1);
        SoupReader resumedReader = logIn(STANDBY, FIRST_NAME, nextSequence);
        assertThat(resumedReader.packets.get(0)).isEqualTo("A%s%20d", SECOND_NAME, nextSequence);
        assertThat(resumedReader.getMessages()).hasSize(1);
        assertThat(logIn(STANDBY, FIRST_NAME, nextSequence + 1).packets.get(0)).isEqualTo("JS");
    }

    @Test
    void shouldRejectTheEarlierNameIfAMessageIsFromAnEntryThatWasNotKnownAsSaved() {
        long savedPosition = feed.partition.getEndPosition();
        SoupReader reader = logIn(PUBLISHER, "", 1);
        enterBid();

        startHistory(SECOND_NAME, savedPosition);

        assertThat(logIn(PUBLISHER, FIRST_NAME, reader.getMessages().size() + 1).packets)
                .containsExactly("JS", "+the current session is " + SECOND_NAME);
    }

    @Test
    void shouldKeepTheNamesInACheckpointAndDeriveThemOnAnEmptyDisk() {
        startHistory(SECOND_NAME, feed.partition.getEndPosition());
        feed.tradeFor(3_000);
        assertThat(feed.getDisk(PUBLISHER).listFiles()).contains(CheckpointFile.NAME);
        List.of(PUBLISHER, STANDBY).forEach(name -> feed.getProcess(name).crash());
        feed.getDisk(STANDBY).wipe();

        for (String publisher : List.of(PUBLISHER, STANDBY)) {
            feed.startNode(publisher);
            // These arrive before the publisher is current.
            List<SoupReader> readers = List.of("", FIRST_NAME, SECOND_NAME).stream()
                    .map(name -> sendLogin(publisher, name, 1))
                    .toList();
            feed.runFor(1_500);

            assertThat(readers)
                    .allSatisfy(reader -> assertThat(reader.packets.get(0)).startsWith("A" + SECOND_NAME));
        }
    }

    private void startHistory(String name, long savedPosition) {
        long historyId = Long.parseLong("ZZ" + name.substring(4), 36);
        feed.partition.appendControlInput(History.encodeInput(historyId, savedPosition));
        feed.runFor(200);
    }

    private void enterBid() {
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 90_000);
        feed.runFor(200);
    }

    private SoupReader logIn(String publisher, String name, int sequence) {
        SoupReader reader = sendLogin(publisher, name, sequence);
        feed.runFor(200);
        return reader;
    }

    private SoupReader sendLogin(String publisher, String name, int sequence) {
        return new SoupReader(feed, publisher, Service.ITCH, "Litch-1Password  %10s%20d".formatted(name, sequence));
    }
}
