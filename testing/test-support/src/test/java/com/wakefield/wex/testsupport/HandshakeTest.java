package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.ConnectionTest.ENDPOINT;
import static com.wakefield.wex.testsupport.ConnectionTest.OPTIONS;
import static com.wakefield.wex.testsupport.ConnectionTest.TIMEOUT;
import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.AuthenticatedEncoder;
import com.wakefield.wex.protocol.codec.ChallengeEncoder;
import com.wakefield.wex.protocol.codec.ChallengeResponseEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.HeartbeatEncoder;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.NodeIdentity;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop serverLoop = simulation.startProcess("server").getLoop();
    private final EventLoop clientLoop = simulation.startProcess("client").getLoop();
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();
    private RawSocket rawPeer;

    @ParameterizedTest
    @CsvSource({"user, wrong", "unknown, secret", "unknown, -"})
    void shouldRefuseWrongCredentialsWithoutRevealingWhichPartIsWrong(String username, String password) {
        serverLoop.listen(ENDPOINT, OPTIONS, server);
        clientLoop.connect(ENDPOINT, OPTIONS, new Credentials(username, password), client);
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.AUTHENTICATION_FAILED);
        assertThat(client.closeMessage).isEqualTo("unknown username or wrong password");
        assertThat(server.openCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"day 1, partition-0", "day 2, partition-1"})
    void shouldRefuseANodeOfAnotherDayOrReplicaSetByName(String day, String replicaSet) {
        connectAsNode(new NodeIdentity("b", day, replicaSet));

        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.IDENTITY_MISMATCH);
        assertThat(client.closeMessage)
                .isEqualTo("b belongs to " + replicaSet + " of " + day + ", but a belongs to partition-0 of day 2");
        assertThat(server.openCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "partition-0"})
    void shouldAcceptANodeOfTheSameDay(String replicaSet) {
        connectAsNode(new NodeIdentity("b", "day 2", replicaSet));

        simulation.runFor(Duration.ofMillis(50));

        assertThat(client.openCount).isOne();
    }

    @Test
    void shouldReportARefusedConnection() {
        clientLoop.connect(ENDPOINT, OPTIONS, CREDENTIALS, client);
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.CONNECTION_LOST);
        assertThat(client.closeMessage).isEqualTo("Connection refused");
    }

    @Test
    void shouldNeitherTrustNorSendThePasswordToAServerThatDoesNotKnowIt() {
        ChallengeEncoder challenge = new ChallengeEncoder();
        DirectBuffer challengeFrame = Frame.allocate(challenge);
        challenge.protocolVersion(ProtocolVersion.OLDEST).newestProtocolVersion(ProtocolVersion.CURRENT);
        serverLoop.getNetwork().listen(ENDPOINT, socket -> {
            rawPeer = new RawSocket(socket);
            rawPeer.send(challengeFrame.byteArray());
            rawPeer.send(Frame.allocate(new AuthenticatedEncoder()).byteArray());
        });

        clientLoop.connect(ENDPOINT, OPTIONS, CREDENTIALS, client);
        simulation.runUntil(() -> rawPeer != null && rawPeer.isClosed(), TIMEOUT);

        assertThat(client.openCount).isZero();
        assertThat(client.closeReasons).containsExactly(DisconnectReason.AUTHENTICATION_FAILED);
        assertThat(rawPeer.getCloseText()).contains(CREDENTIALS.username()).doesNotContain(CREDENTIALS.password());
    }

    @Test
    void shouldNameBothVersionsWhenTheyDiffer() {
        ChallengeResponseEncoder response = new ChallengeResponseEncoder();
        DirectBuffer responseFrame = Frame.allocate(response);
        response.protocolVersion(99);

        assertThat(repeatUntilClosed(responseFrame)).contains("protocol version is 99, expected 1 to 5");
    }

    @Test
    void shouldRefuseAServerOfAnOlderVersion() {
        DirectBuffer challenge = Frame.encodeForVersion(new ChallengeEncoder(), 1, fields -> fields.protocolVersion(1));
        serverLoop.getNetwork().listen(ENDPOINT, socket -> new RawSocket(socket).send(challenge.byteArray()));

        clientLoop.connect(ENDPOINT, OPTIONS, CREDENTIALS, client);
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.UNSUPPORTED_VERSION);
        assertThat(client.closeMessage).isEqualTo("user needs protocol version 5, but the server has version 1");
    }

    @Test
    void shouldRefuseANodeOfAnOlderVersionByName() throws GeneralSecurityException {
        serverLoop.listen(ENDPOINT, OPTIONS, server);
        rawPeer = new RawSocket(clientLoop.getNetwork().connect(ENDPOINT));

        simulation.runUntil(rawPeer::hasInput, TIMEOUT);

        rawPeer.send(encodeResponse(rawPeer.getCloseText().getBytes(ISO_8859_1), 1));
        simulation.runUntil(rawPeer::isClosed, TIMEOUT);

        assertThat(server.openCount).isZero();
        assertThat(rawPeer.getCloseText()).contains("user has protocol version 1, but this port needs version 5");
    }

    @Test
    void shouldRefuseAnotherProtocol() {
        DirectBuffer request = new UnsafeBuffer("GET / HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));

        assertThat(repeatUntilClosed(request)).contains("is outside the range 4 to 1024");
    }

    @Test
    void shouldRefuseAFrameShorterThanItsHeader() {
        assertThat(repeatUntilClosed(new UnsafeBuffer(new byte[8]))).contains("frame length 0");
    }

    @Test
    void shouldRefuseOtherMessagesBeforeAuthentication() {
        assertThat(repeatUntilClosed(Frame.allocate(new AuthenticatedEncoder())))
                .contains("unexpected message type 3");
    }

    @Test
    void shouldNotLetHeartbeatsExtendTheHandshakeTimeout() {
        assertThat(repeatUntilClosed(Frame.allocate(new HeartbeatEncoder()))).contains("no handshake within 1000 ms");
    }

    /** Answers {@code challenge} with a client nonce of zeros. */
    private static byte[] encodeResponse(byte[] challenge, int protocolVersion) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(CREDENTIALS.password().getBytes(UTF_8), mac.getAlgorithm()));
        int nonceLength = ChallengeEncoder.serverNonceLength();
        mac.update("wex-client".getBytes(UTF_8));
        mac.update(challenge, Frame.HEADER_LENGTH + ChallengeEncoder.serverNonceEncodingOffset(), nonceLength);
        mac.update(new byte[nonceLength]);
        byte[] signature = mac.doFinal(CREDENTIALS.username().getBytes(UTF_8));
        return Frames.encode(
                new ChallengeResponseEncoder(),
                response -> response.protocolVersion(protocolVersion)
                        .username(CREDENTIALS.username())
                        .putSignature(signature, 0, signature.length));
    }

    /** Sends {@code bytes} to a server every 50 ms instead of authenticating, and returns the server's output. */
    private String repeatUntilClosed(DirectBuffer bytes) {
        serverLoop.listen(ENDPOINT, OPTIONS, server);
        rawPeer = new RawSocket(clientLoop.getNetwork().connect(ENDPOINT));
        clientLoop.createTimer(() -> rawPeer.send(bytes.byteArray())).scheduleRepeating(50_000_000);
        simulation.runUntil(rawPeer::isClosed, TIMEOUT);
        assertThat(server.openCount).isZero();
        return rawPeer.getCloseText();
    }

    private void connectAsNode(NodeIdentity identity) {
        serverLoop.setNodeIdentity(new NodeIdentity("a", "day 2", "partition-0"));
        clientLoop.setNodeIdentity(identity);
        serverLoop.listen(ENDPOINT, OPTIONS, server);
        clientLoop.connect(ENDPOINT, OPTIONS, CREDENTIALS, client);
    }
}
