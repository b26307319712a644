package com.wakefield.wex.marketdata.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.marketdata.TestClusters;
import com.wakefield.wex.protocol.Symbols;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that do not answer every ping, as RFC 6455 section 5.5.3 allows. */
class WebSocketCreditTest {
    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    private final SimulatedBrowser browser = new SimulatedBrowser(feed, "relay-1-0");

    @BeforeEach
    void subscribe() {
        browser.sendRequest("{'type':'subscribe','symbols':'all'}");
    }

    @ParameterizedTest
    @CsvSource({"false,true", "true,true", "true,false"})
    void shouldCatchUpAClientThatAnswersOneOfThePingsOfEachRead(boolean answersFirst, boolean echoesPayload) {
        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 100) {
            feed.tradeFor(100);
            browser.readFrames().forEach(ping -> browser.sendPong(echoesPayload ? ping : ""));
        }
        feed.tradeFor(1_000);
        feed.runFor(5_000);

        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 10) {
            List<String> pings = browser.readFrames();
            if (!pings.isEmpty()) {
                browser.sendPong(echoesPayload ? pings.get(answersFirst ? 0 : pings.size() - 1) : "");
            }
            feed.runFor(10);
        }

        for (long symbol : TestClusters.SYMBOLS) {
            String expected =
                    "'" + Symbols.decode(symbol) + "','symbol_sequence':" + feed.partition.getSequence(symbol) + ",";
            assertThat(browser.messages).anyMatch(message -> message.contains(expected));
        }
    }

    @Test
    void shouldSendNoHeartbeatsWhileBooksAreWithheld() {
        feed.tradeFor(3_000);
        browser.readFrames();

        assertThat(browser.messages).last().asString().contains("'book'");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 499, 501, 999, 1_001})
    void shouldNotBeSilentForASecondOnceAClientWithoutCreditReads(int idleMs) {
        feed.tradeFor(3_000);
        feed.runFor(idleMs);

        int silenceMs = 0;
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
            browser.messages.clear();
            browser.readAndAnswerPings();
            silenceMs = browser.messages.isEmpty() ? silenceMs + 10 : 0;
            assertThat(silenceMs).isLessThan(1_000);
            feed.runFor(10);
        }
    }
}
