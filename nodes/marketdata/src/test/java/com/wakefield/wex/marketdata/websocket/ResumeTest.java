package com.wakefield.wex.marketdata.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.feed.FeedTransport;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribers that resume with a symbol sequence which the relay's book has not reached. */
@ParameterizedClass
@EnumSource(FeedTransport.class)
class ResumeTest {
    private static final String REJECTION = "{'type':'rejected','symbol':'ACME','reason':'unknown_sequence'}";

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    private final SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");

    ResumeTest(FeedTransport transport) {
        feed.transport = transport;
    }

    @ParameterizedTest
    @ValueSource(strings = {"['ACME']", "'all'"})
    void shouldRejectASequenceOfAnotherHistoryAndSendTheCurrentBook(String symbols) {
        browser.sendRequest("{'type':'subscribe','symbols':" + symbols + ",'min_sequences':{'ACME':6}}");

        assertThat(readAcmeMessages(2_500)).isEmpty();
        List<String> messages = readAcmeMessages(1_000);

        assertThat(messages).hasSize(2).startsWith(REJECTION);
        assertThat(messages.get(1)).contains("'symbol_sequence':0,", "'stale':false");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldRejectAForeignSequenceAlthoughFurtherSequencesAreRequested(int symbolIndex) {
        String symbol = Symbols.decode(TestClusters.SYMBOLS.get(symbolIndex));
        browser.sendRequest("{'type':'subscribe','symbols':['ACME'],'min_sequences':{'ACME':6}}");
        assertThat(readAcmeMessages(2_000)).isEmpty();

        browser.sendRequest("{'type':'subscribe','symbols':['%s'],'min_sequences':{'%s':6}}".formatted(symbol, symbol));

        assertThat(readAcmeMessages(1_500)).hasSize(2).startsWith(REJECTION);
    }

    @Test
    void shouldIgnoreTheSequencesOfAnotherDay() {
        browser.sendRequest(
                "{'type':'subscribe','symbols':['ACME'],'min_sequences':{'ACME':6},'trading_day':20270107}");

        assertThat(readAcmeMessages(100)).singleElement().asString().contains("'symbol_sequence':0,");
    }

    @Test
    void shouldWaitAsLongAsTheRelayIsBehind() {
        feed.subscribeToAll(0, 10, 0);
        List<String> publishers = List.of("publisher-0-0", "publisher-0-1");
        publishers.forEach(name -> feed.getProcess(name).pause());
        feed.partition.enterOrder(TestClusters.ACME, Side.BUY, 100, 100_000);
        browser.sendRequest("{'type':'subscribe','symbols':['ACME'],'min_sequences':{'ACME':1}}");

        assertThat(readAcmeMessages(10_000)).isEmpty();
        publishers.forEach(name -> feed.getProcess(name).resume());

        assertThat(readAcmeMessages(5_000)).isNotEmpty().allMatch(message -> message.contains("'symbol_sequence':1,"));
    }

    private List<String> readAcmeMessages(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            feed.runFor(10);
            browser.readAndAnswerPings();
        }
        return browser.messages.stream()
                .filter(message -> message.contains("'ACME'"))
                .toList();
    }
}
