package com.wakefield.wex.simulator.fuzz;

import static com.wakefield.wex.testsupport.Frames.encode;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.Conflation;
import com.wakefield.wex.client.feed.FeedClient;
import com.wakefield.wex.client.feed.FeedOptions;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.AddressChallengeDecoder;
import com.wakefield.wex.protocol.codec.AddressChallengeEncoder;
import com.wakefield.wex.protocol.codec.BookAgeProbeEncoder;
import com.wakefield.wex.protocol.codec.BookDatagramEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.DatagramAckEncoder;
import com.wakefield.wex.protocol.codec.DatagramHelloEncoder;
import com.wakefield.wex.protocol.codec.DatagramOfferDecoder;
import com.wakefield.wex.protocol.codec.DatagramOfferEncoder;
import com.wakefield.wex.protocol.codec.DatagramsStartedDecoder;
import com.wakefield.wex.protocol.codec.DatagramsStartedEncoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsDecoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsEncoder;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.StartDatagramsDecoder;
import com.wakefield.wex.protocol.codec.StartDatagramsEncoder;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.datagram.DatagramBuffer;
import com.wakefield.wex.transport.datagram.DatagramKey;
import com.wakefield.wex.transport.datagram.DatagramSocket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * Completes the datagram handshake with a relay or with the client library, and then sends the input as datagrams with
 * valid tags. The first byte holds flags, and each datagram follows a byte with its length.
 */
final class DatagramFuzzTarget implements FuzzTarget {
    /** The datagrams go to the client library instead of the relay. */
    private static final int CLIENT_FLAG = 1;

    private static final int UNTAGGED_FLAG = 2;
    private static final Endpoint MOCK_RELAY = new Endpoint("mock-relay", 1);
    private static final Credentials CREDENTIALS = new Credentials("client", "password");
    private static final byte[] ZERO_NONCE = new byte[OpenDatagramsEncoder.clientNonceLength()];
    private static final Duration STEP_DURATION = Duration.ofMillis(1);
    private static final int MAX_DATAGRAM_COUNT = 16;

    private final DatagramBuffer buffer = new DatagramBuffer();
    private ProbedExchange probed = new ProbedExchange();
    private int relayInputCount;

    @Override
    public List<byte[]> createSeeds() {
        List<byte[]> messages = SampleMessages.createRelayMessages();
        byte[] clientInput = joinDatagrams(Stream.of(1, 3)
                .map(sequence -> Frames.concatenate(List.of(
                        encode(
                                new BookDatagramEncoder(),
                                header -> header.sequence(sequence).requiredMask(3)),
                        Frames.concatenate(messages.subList(1, 5)),
                        encode(new FeedPongEncoder(), pong -> {})))));
        byte[] relayInput = joinDatagrams(Stream.of(0, 1, 2)
                .map(index -> encode(
                        new DatagramAckEncoder(),
                        ack -> ack.sequence(index + 1)
                                .highestSequence(index)
                                .receivedMask(1)
                                .position(index)
                                .replyRequested(BooleanType.TRUE))));
        return List.of(
                FuzzTarget.createSeed(CLIENT_FLAG, clientInput),
                FuzzTarget.createSeed(0, relayInput),
                FuzzTarget.createSeed(UNTAGGED_FLAG, relayInput));
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length > 0 && (input[0] & CLIENT_FLAG) != 0) {
            sendToClient(input);
        } else if (input.length > 0) {
            sendToRelay(input);
            if (++relayInputCount % ProbedExchange.SPARE_SESSION_COUNT == 0) {
                close();
                probed = new ProbedExchange();
            }
        }
    }

    @Override
    public void close() {
        try (ProbedExchange finished = probed) {
            finished.exchange.verify();
        }
    }

    private void sendToRelay(byte[] input) {
        Simulation simulation = probed.simulation;
        Credentials credentials = probed.getCredentials(AccessProtocol.FEED, 0);
        RawConnection connection = probed.connect(Service.FEED, credentials);
        connection.send(encode(new OpenFeedEncoder(), open -> open.depth((short) Book.MAX_DEPTH)));
        connection.send(encode(new BookAgeProbeEncoder(), probe -> {}));
        connection.send(encode(new OpenDatagramsEncoder(), open -> {}));
        DatagramOfferDecoder offer = waitForMessage(simulation, connection, DatagramOfferDecoder::new);
        byte[] serverNonce = ZERO_NONCE.clone();
        offer.getServerNonce(serverNonce, 0, serverNonce.length);
        DatagramKey key = buffer.deriveKey(credentials.password(), serverNonce, ZERO_NONCE);
        DatagramSocket socket =
                probed.peerProcess.getLoop().getNetwork().connectDatagramSocket(probed.getEndpoint(Service.FEED));
        buffer.startDatagram(new DatagramHelloEncoder()).sessionId(offer.sessionId());
        buffer.send(socket, null, key);
        simulation.runUntil(() -> buffer.receive(socket) != null, Duration.ofSeconds(1));
        long token = buffer.readFrame().decode(new AddressChallengeDecoder()).token();
        connection.send(encode(new StartDatagramsEncoder(), start -> start.token(token)));
        connection.send(encode(new SubscribeBookEncoder(), subscribe -> subscribe.symbol(Symbols.ALL)));
        waitForMessage(simulation, connection, DatagramsStartedDecoder::new);

        for (UnsafeBuffer datagram : splitDatagrams(input)) {
            if (datagram.capacity() >= Frame.HEADER_LENGTH + Long.BYTES) {
                datagram.putLong(Frame.HEADER_LENGTH, offer.sessionId(), LITTLE_ENDIAN);
            }
            sendDatagram(input[0], datagram, socket, null, key);
            simulation.runFor(STEP_DURATION);
        }
        socket.close();
        connection.close();
    }

    private void sendToClient(byte[] input) {
        try (Simulation simulation = new Simulation(1)) {
            EventLoop relayLoop = simulation.startProcess(MOCK_RELAY.host()).getLoop();
            RawConnection connection = new RawConnection();
            relayLoop.listen(MOCK_RELAY, RawConnection.OPTIONS, new MockAcceptor(connection));
            DatagramSocket socket = relayLoop.getNetwork().bindDatagramSocket(MOCK_RELAY);
            FeedOptions options = new FeedOptions(
                    List.of(MOCK_RELAY), CREDENTIALS, SimulatedCluster.TRADING_DAY, new Conflation(Book.MAX_DEPTH, 0));
            FeedClient client =
                    new FeedClient(simulation.startProcess("client").getLoop(), options, (book, changedSinceNs) -> {});
            client.subscribe(Symbols.ALL);
            connection.send(SampleMessages.createRelayMessages().get(0));
            byte[] clientNonce = ZERO_NONCE.clone();
            waitForMessage(simulation, connection, OpenDatagramsDecoder::new)
                    .getClientNonce(clientNonce, 0, clientNonce.length);
            DatagramKey key = buffer.deriveKey(CREDENTIALS.password(), ZERO_NONCE, clientNonce);
            connection.send(encode(new DatagramOfferEncoder(), offer -> {}));
            simulation.runFor(STEP_DURATION);
            SocketAddress address = requireNonNull(buffer.receive(socket));
            buffer.startDatagram(new AddressChallengeEncoder()).token(1);
            buffer.send(socket, address, key);
            waitForMessage(simulation, connection, StartDatagramsDecoder::new);
            connection.send(encode(new DatagramsStartedEncoder(), started -> {}));
            simulation.runUntil(client::usesDatagrams, Duration.ofSeconds(1));

            for (UnsafeBuffer datagram : splitDatagrams(input)) {
                sendDatagram(input[0], datagram, socket, address, key);
                simulation.runFor(STEP_DURATION);
            }
        }
    }

    private void sendDatagram(
            int flags, UnsafeBuffer datagram, DatagramSocket socket, SocketAddress target, DatagramKey key) {
        if ((flags & UNTAGGED_FLAG) != 0) {
            socket.send(ByteBuffer.wrap(datagram.byteArray()), target);
        } else {
            buffer.clear();
            buffer.appendFrames(datagram, 0, datagram.capacity());
            buffer.send(socket, target, key);
        }
    }

    private static <T extends MessageDecoderFlyweight> T waitForMessage(
            Simulation simulation, RawConnection connection, Supplier<T> decoderFactory) {
        simulation.runUntil(() -> !connection.getMessages(decoderFactory).isEmpty(), Duration.ofSeconds(1));
        return connection.getMessages(decoderFactory).get(0);
    }

    private static byte[] joinDatagrams(Stream<byte[]> datagrams) {
        return Frames.concatenate(datagrams
                .flatMap(datagram -> Stream.of(new byte[] {(byte) datagram.length}, datagram))
                .toList());
    }

    private static List<UnsafeBuffer> splitDatagrams(byte[] input) {
        List<UnsafeBuffer> datagrams = new ArrayList<>();
        for (int offset = 1; offset < input.length && datagrams.size() < MAX_DATAGRAM_COUNT; ) {
            int endOffset = Math.min(input.length, offset + 1 + Byte.toUnsignedInt(input[offset]));
            datagrams.add(new UnsafeBuffer(Arrays.copyOfRange(input, offset + 1, endOffset)));
            offset = endOffset;
        }
        return datagrams;
    }

    /** Passes only the first connection to {@code peer}. */
    private record MockAcceptor(RawConnection peer) implements Acceptor {
        @Override
        public String findPassword(String username) {
            return CREDENTIALS.password();
        }

        @Override
        public ConnectionHandler accept(Connection connection, String username) {
            return peer.isOpen() || peer.isClosed() ? new RawConnection() : peer;
        }
    }
}
