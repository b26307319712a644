package com.wakefield.wex.marketdata.websocket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.marketdata.SimulatedFeed;
import com.wakefield.wex.testsupport.RawSocket;
import java.util.ArrayList;
import java.util.List;

/** A WebSocket client on the simulated network that reads only when told to. Its JSON has single quotes. */
public final class SimulatedBrowser {
    private static final int TEXT_FRAME_TYPE = 0x81;
    private static final int CLOSE_FRAME_TYPE = 0x88;
    private static final int PING_FRAME_TYPE = 0x89;
    private static final int PONG_FRAME_TYPE = 0x8a;

    public final List<String> messages = new ArrayList<>();

    private final RawSocket socket;
    private int readOffset;

    /** Connects to {@code relay} and logs in. */
    public SimulatedBrowser(SimulatedFeed feed, String relay) {
        socket = new RawSocket(feed.simulation
                .startProcess("browser")
                .getLoop()
                .getNetwork()
                .connect(feed.getConfig(relay).getEndpoint(Service.WEBSOCKET)));
        socket.send(WebSocketFeedTest.formatUpgrade("").getBytes(ISO_8859_1));
        feed.waitUntil(() -> socket.getCloseText().endsWith("\r\n\r\n"));
        readOffset = socket.getCloseText().length();
        sendRequest("{'type':'login','username':'feed-1','password':'feed-password','depth':10}");
    }

    /** Adds the new text frames and any close code to {@link #messages}, and returns the payloads of the new pings. */
    List<String> readFrames() {
        String input = socket.getCloseText();
        List<String> pings = new ArrayList<>();
        while (readOffset + 4 <= input.length()) {
            int length = input.charAt(readOffset + 1);
            int payloadOffset = readOffset + (length == 126 ? 4 : 2);
            if (length == 126) {
                length = readUint16(input, readOffset + 2);
            }
            if (payloadOffset + length > input.length()) {
                break;
            }
            String payload = input.substring(payloadOffset, payloadOffset + length);
            switch (input.charAt(readOffset)) {
                case PING_FRAME_TYPE -> pings.add(payload);
                case CLOSE_FRAME_TYPE -> messages.add("closed " + readUint16(payload, 0));
                default -> messages.add(payload.replace('"', '\''));
            }
            readOffset = payloadOffset + length;
        }
        return pings;
    }

    /** Reads like a client library, which answers every ping. */
    public void readAndAnswerPings() {
        readFrames().forEach(this::sendPong);
    }

    public void sendRequest(String request) {
        sendFrame(TEXT_FRAME_TYPE, request.replace('\'', '"'));
    }

    void sendPong(String payload) {
        sendFrame(PONG_FRAME_TYPE, payload);
    }

    private void sendFrame(int type, String payload) {
        String length = payload.length() < 126
                ? "" + (char) (0x80 | payload.length())
                : "" + (char) 0xfe + (char) (payload.length() >> 8) + (char) (payload.length() & 0xff);
        socket.send(((char) type + length + "\0\0\0\0" + payload).getBytes(ISO_8859_1));
    }

    private static int readUint16(String input, int offset) {
        return (input.charAt(offset) << 8) | input.charAt(offset + 1);
    }
}
