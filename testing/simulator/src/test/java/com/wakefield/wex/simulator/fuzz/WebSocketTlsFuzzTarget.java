package com.wakefield.wex.simulator.fuzz;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends each input to the WebSocket port of a further relay, which has TLS. Its first byte holds flags. The relay must
 * keep running, and still serve a book to a correct client.
 */
final class WebSocketTlsFuzzTarget implements FuzzTarget {
    /** A handshake and a login precede the input. */
    private static final int LOGIN_FLAG = 1;

    /** After that login, the input is encrypted. */
    private static final int ENCRYPT_FLAG = 2;

    private static final int TLS_12_FLAG = 4;
    private static final int INPUTS_PER_EXCHANGE = 200;
    private static final Duration CONNECTION_DURATION = Duration.ofMillis(8);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    private ProbedExchange probed;
    private Endpoint endpoint;
    private int inputCount;

    WebSocketTlsFuzzTarget() {
        startExchange();
    }

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        FuzzTls.createClientHellos().forEach(hello -> seeds.add(FuzzTarget.createSeed(0, hello)));
        seeds.add(FuzzTarget.createSeed(
                LOGIN_FLAG | TLS_12_FLAG, FuzzTls.createClientHellos().get(0)));
        seeds.add(FuzzTarget.createSeed(
                LOGIN_FLAG | ENCRYPT_FLAG, Frames.concatenate(SampleMessages.createClientMessages(Service.WEBSOCKET))));
        return seeds;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
        RawSocket socket = openSocket();
        if ((input[0] & LOGIN_FLAG) == 0) {
            socket.send(bytes);
        } else {
            FuzzTlsClient client = logIn(socket, (input[0] & TLS_12_FLAG) != 0 ? "TLSv1.2" : "TLSv1.3");
            Consumer<byte[]> sender = (input[0] & ENCRYPT_FLAG) != 0 ? client::send : socket::send;
            sender.accept(bytes);
        }
        probed.simulation.tryRunUntil(socket::isClosed, CONNECTION_DURATION);
        socket.close();
        if (++inputCount == INPUTS_PER_EXCHANGE) {
            close();
            startExchange();
        }
    }

    @Override
    public void close() {
        try (ProbedExchange finished = probed) {
            FuzzTlsClient client = logIn(openSocket(), "TLSv1.3");
            client.send(SampleMessages.encodeWebSocketText("{\"type\":\"subscribe\",\"symbols\":\"all\"}"));
            waitForText(client, "\"stale\":false");
            finished.exchange.verify();
        }
    }

    private RawSocket openSocket() {
        return new RawSocket(probed.peerProcess.getLoop().getNetwork().connect(endpoint));
    }

    private void startExchange() {
        probed = new ProbedExchange();
        inputCount = 0;
        endpoint = FuzzTls.startRelay(probed, probed.simulation.startProcess(FuzzTls.RELAY_HOST));
    }

    private FuzzTlsClient logIn(RawSocket socket, String protocol) {
        FuzzTlsClient client = new FuzzTlsClient(socket, protocol);
        client.send(SampleMessages.encodeWebSocketUpgrade());
        waitForText(client, " 101 ");
        client.send(SampleMessages.encodeWebSocketLogin(probed.getCredentials(AccessProtocol.FEED, 0)));
        waitForText(client, "logged_in");
        return client;
    }

    private void waitForText(FuzzTlsClient client, String expected) {
        probed.simulation.runUntil(() -> client.hasReceived(expected), RESPONSE_TIMEOUT);
    }
}
