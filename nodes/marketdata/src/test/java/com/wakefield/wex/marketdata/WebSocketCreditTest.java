package com.wakefield.wex.marketdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.Service;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.testsupport.RawSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that do not answer every ping, as RFC 6455 section 5.5.3 allows. */
class WebSocketCreditTest {
    private static final int PING_FRAME_TYPE = 0x89;
    private static final int PONG_FRAME_TYPE = 0x8a;
    private static final int TEXT_FRAME_TYPE = 0x81;

    @AutoClose
    private final SimulatedFeed feed = new SimulatedFeed(1, 1);

    private final List<String> messages = new ArrayList<>();
    private RawSocket socket;
    private int readOffset;

    @BeforeEach
    void subscribe() {
        socket = new RawSocket(feed.simulation
                .startProcess("browser")
                .getLoop()
                .getNetwork()
                .connect(feed.getConfig("relay-1-0").getEndpoint(Service.WEBSOCKET)));
        socket.send(WebSocketFeedTest.formatUpgrade("").getBytes(ISO_8859_1));
        feed.waitUntil(() -> socket.getCloseText().endsWith("\r\n\r\n"));
        readOffset = socket.getCloseText().length();
        sendRequest("{'type':'login','username':'feed-1','password':'feed-password','depth':10}");
        sendRequest("{'type':'subscribe','symbols':'all'}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCatchUpAClientThatAnswersOneOfThePingsOfEachRead(boolean answersFirst) {
        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 100) {
            feed.tradeFor(100);
            readFrames().forEach(ping -> sendFrame(PONG_FRAME_TYPE, ping));
        }
        feed.tradeFor(1_000);
        feed.runFor(5_000);

        for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs += 10) {
            List<String> pings = readFrames();
            if (!pings.isEmpty()) {
                sendFrame(PONG_FRAME_TYPE, pings.get(answersFirst ? 0 : pings.size() - 1));
            }
            feed.runFor(10);
        }

        for (long symbol : TestClusters.SYMBOLS) {
            String expected =
                    "'" + Symbols.decode(symbol) + "','symbol_sequence':" + feed.partition.getSequence(symbol) + ",";
            assertThat(messages).anyMatch(message -> message.contains(expected));
        }
    }

    @Test
    void shouldSendNoHeartbeatsWhileBooksAreWithheld() {
        feed.tradeFor(3_000);
        readFrames();

        assertThat(messages).last().asString().contains("'book'");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 499, 501, 999, 1_001})
    void shouldNotBeSilentForASecondOnceAClientWithoutCreditReads(int idleMs) {
        feed.tradeFor(3_000);
        feed.runFor(idleMs);

        int silenceMs = 0;
        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
            messages.clear();
            readFrames().forEach(ping -> sendFrame(PONG_FRAME_TYPE, ping));
            silenceMs = messages.isEmpty() ? silenceMs + 10 : 0;
            assertThat(silenceMs).isLessThan(1_000);
            feed.runFor(10);
        }
    }

    /** Adds the new text frames to {@link #messages}, and returns the payloads of the new pings. */
    private List<String> readFrames() {
        String input = socket.getCloseText();
        List<String> pings = new ArrayList<>();
        while (readOffset + 4 <= input.length()) {
            int length = input.charAt(readOffset + 1);
            int payloadOffset = readOffset + (length == 126 ? 4 : 2);
            if (length == 126) {
                length = (input.charAt(readOffset + 2) << 8) | input.charAt(readOffset + 3);
            }
            if (payloadOffset + length > input.length()) {
                break;
            }
            String payload = input.substring(payloadOffset, payloadOffset + length);
            if (input.charAt(readOffset) == PING_FRAME_TYPE) {
                pings.add(payload);
            } else {
                messages.add(payload.replace('"', '\''));
            }
            readOffset = payloadOffset + length;
        }
        return pings;
    }

    private void sendRequest(String request) {
        sendFrame(TEXT_FRAME_TYPE, request.replace('\'', '"'));
    }

    private void sendFrame(int type, String payload) {
        socket.send(("" + (char) type + (char) (0x80 | payload.length()) + "\0\0\0\0" + payload).getBytes(ISO_8859_1));
    }
}
