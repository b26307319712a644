package com.wakefield.wex.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.websocket.SimulatedBrowser;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas and publishers of a partition are restored from copied files, without an operator's recovery. */
class RestoredPartitionTest {
    private static final String PUBLISHER = "publisher-0-0";
    private static final List<String> RESTORED_NODES =
            List.of("replica-0-0", "replica-0-1", "replica-0-2", PUBLISHER, "publisher-0-1");
    private static final int LOST_BID_COUNT = 6;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1, 1);

    private final List<SimulatedDisk.Image> images = RESTORED_NODES.stream()
            .map(name -> feed.getDisk(name).createImage())
            .toList();

    @Test
    void shouldRejectAnItchLoginThatResumesALostHistory() {
        SoupReader reader = SoupReader.logIn(feed, PUBLISHER, Service.ITCH, 1);
        enterBids(LOST_BID_COUNT, 90_000);
        String sessionName = reader.packets.get(0).substring(1, 11);
        int nextSequence = reader.getMessages().size() + 1;
        restorePartition();
        enterBids(LOST_BID_COUNT + 1, 91_000);

        SoupReader resumedReader = new SoupReader(
                feed, PUBLISHER, Service.ITCH, "Litch-1Password  %10s%20d".formatted(sessionName, nextSequence));
        feed.runFor(3_000);

        assertThat(resumedReader.packets.get(0))
                .as("the answer to a login in the lost history")
                .isEqualTo("JS");
    }

    @Test
    void shouldServeTheCurrentBookFromARelayThatOutlivesARestore() {
        SimulatedBrowser browser = subscribeToAcme();
        enterBids(LOST_BID_COUNT, 90_000);
        assertThat(readLastBook(browser, 100)).contains("'symbol_sequence':" + LOST_BID_COUNT + ",");
        restorePartition();
        readLastBook(browser, 12_000);

        assertThat(readLastBook(subscribeToAcme(), 1_000))
                .as("the book 12 s after the restore")
                .contains("'symbol_sequence':0,", "'stale':false");
    }

    @Test
    void shouldRejectTheVoidSequenceOfAConnectedSubscriberThroughTwoTiers() {
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-2-0");
        browser.sendRequest("{'type':'subscribe','symbols':['ACME']}");
        enterBids(LOST_BID_COUNT, 90_000);
        readLastBook(browser, 100);
        restorePartition();
        enterBids(1, 91_000);

        assertThat(readLastBook(browser, 5_000)).contains("'symbol_sequence':1,", "'stale':false");
        assertThat(browser.messages)
                .filteredOn(message -> message.contains("'symbol':'ACME'"))
                .endsWith("{'type':'rejected','symbol':'ACME','reason':'unknown_sequence'}", readLastBook(browser, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {LOST_BID_COUNT, LOST_BID_COUNT + 1})
    void shouldReplaceAVoidBookWhoseSequenceTheNewHistoryHasReached(int bidCount) {
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-2-0");
        browser.sendRequest("{'type':'subscribe','symbols':['ACME']}");
        enterBids(LOST_BID_COUNT, 90_000);
        String voidBook = readLastBook(browser, 100);

        restorePartition(bidCount);

        assertThat(readLastBook(browser, 5_000))
                .as("the book after " + voidBook)
                .contains("'symbol_sequence':" + bidCount + ",", "'stale':false", "9.1");
    }

    private void restorePartition() {
        restorePartition(0);
    }

    private void restorePartition(int newBidCount) {
        RESTORED_NODES.forEach(name -> feed.getProcess(name).crash());
        RESTORED_NODES.forEach(name -> feed.getDisk(name).restoreImage(images.get(RESTORED_NODES.indexOf(name))));
        feed.partition = new MockPartition(TestClusters.LISTINGS);
        feed.partition.appendControlInput(History.encodeInput(History.MIN_ID, feed.partition.getEndPosition()));
        enterBids(newBidCount, 91_000);
        RESTORED_NODES.forEach(feed::startNode);
        feed.waitUntil(feed.getNode(PUBLISHER)::isReady);
    }

    private void enterBids(int bidCount, int price) {
        for (int index = 0; index < bidCount; index++) {
            feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, price);
        }
        feed.runFor(200);
    }

    private SimulatedBrowser subscribeToAcme() {
        SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");
        browser.sendRequest("{'type':'subscribe','symbols':['ACME']}");
        return browser;
    }

    private String readLastBook(SimulatedBrowser browser, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            feed.runFor(10);
            browser.readAndAnswerPings();
        }
        return browser.messages.stream()
                .filter(message -> message.contains("'symbol_sequence'"))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }
}
