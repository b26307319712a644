package com.wakefield.wex.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.config.AccessProtocol;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.config.NodeKind;
import com.wakefield.wex.config.Service;
import com.wakefield.wex.marketdata.RelayNode;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.transport.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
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
            TlsClient client = new TlsClient(socket, (input[0] & TLS_12_FLAG) != 0 ? "TLSv1.2" : "TLSv1.3");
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
            TlsClient client = new TlsClient(openSocket(), "TLSv1.3");
            client.send(SampleMessages.encodeWebSocketText("{\"type\":\"subscribe\",\"symbols\":\"all\"}"));
            client.waitForText("\"stale\":false");
            finished.exchange.verify();
        }
    }

    private RawSocket openSocket() {
        return new RawSocket(probed.peerProcess.getLoop().getNetwork().connect(endpoint));
    }

    private void startExchange() {
        probed = new ProbedExchange();
        inputCount = 0;
        ClusterConfig config = probed.exchange.getCluster().getConfig().withTls(FuzzTls.SETTINGS);
        NodeConfig plain = config.getNodes(NodeKind.RELAY).get(0);
        NodeConfig relay = new NodeConfig("tls-relay", NodeKind.RELAY, "tls-relay", plain.ports(), 0, plain.tier(), 1);
        endpoint = relay.getEndpoint(Service.WEBSOCKET);
        new RelayNode(probed.simulation.startProcess(relay.host()).getLoop(), config, relay);
    }

    /** Logs in when it is created. */
    private final class TlsClient {
        private final RawSocket socket;
        private final EmbeddedChannel channel;
        private final StringBuilder text = new StringBuilder();
        private int decryptedLength;

        TlsClient(RawSocket socket, String protocol) {
            this.socket = socket;
            SslHandler handler = new SslHandler(FuzzTls.createClientEngine(protocol));
            handler.setHandshakeTimeoutMillis(0);
            channel = new EmbeddedChannel(handler);
            send(SampleMessages.encodeWebSocketUpgrade());
            waitForText(" 101 ");
            send(SampleMessages.encodeWebSocketLogin(probed.getCredentials(AccessProtocol.FEED, 0)));
            waitForText("logged_in");
        }

        void send(byte[] bytes) {
            channel.writeOutbound(Unpooled.wrappedBuffer(bytes));
            exchangeBytes();
        }

        void waitForText(String expected) {
            probed.simulation.runUntil(
                    () -> {
                        exchangeBytes();
                        return text.indexOf(expected) >= 0;
                    },
                    RESPONSE_TIMEOUT);
        }

        private void exchangeBytes() {
            String records = socket.getCloseText().substring(decryptedLength);
            decryptedLength += records.length();
            if (!records.isEmpty()) {
                channel.writeInbound(Unpooled.wrappedBuffer(records.getBytes(ISO_8859_1)));
            }
            for (ByteBuf bytes = channel.readInbound(); bytes != null; bytes = channel.readInbound()) {
                text.append(bytes.toString(ISO_8859_1));
                bytes.release();
            }
            for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
                socket.send(ByteBufUtil.getBytes(bytes));
                bytes.release();
            }
        }
    }
}
