package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.AuthenticatedDecoder;
import com.wakefield.wex.protocol.codec.ChallengeDecoder;
import com.wakefield.wex.protocol.codec.ChallengeResponseEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.IntroductionEncoder;
import java.security.MessageDigest;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles an outgoing connection until the server has proved that it knows the password too. */
final class ClientHandshake implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ClientHandshake.class);

    private final Signer signer;
    private final Credentials credentials;
    private final @Nullable NodeIdentity identity;
    private final ConnectionHandler handler;
    private final byte[] serverNonce = new byte[Signer.NONCE_LENGTH];
    private final byte[] clientNonce = new byte[Signer.NONCE_LENGTH];
    private int expectedType = ChallengeDecoder.TEMPLATE_ID;

    ClientHandshake(
            Signer signer,
            RandomGenerator random,
            Credentials credentials,
            @Nullable NodeIdentity identity,
            ConnectionHandler handler) {
        this.signer = signer;
        this.credentials = credentials;
        this.identity = identity;
        this.handler = handler;
        random.nextBytes(clientNonce);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (frame.getType() != expectedType) {
            throw frame.createUnexpectedTypeException();
        }
        if (expectedType == ChallengeDecoder.TEMPLATE_ID) {
            onChallenge(connection, frame.decode(new ChallengeDecoder()));
        } else {
            onAuthenticated(connection, frame.decode(new AuthenticatedDecoder()));
        }
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        if (reason == DisconnectReason.IDENTITY_MISMATCH) {
            LOG.warn("refused by a node: {}", message);
        }
        handler.onClose(connection, reason, message);
    }

    private void onChallenge(Connection connection, ChallengeDecoder challenge) {
        int serverVersion = Math.max(challenge.protocolVersion(), challenge.newestProtocolVersion());
        if (serverVersion < ProtocolVersion.CURRENT) {
            connection.disconnect(
                    DisconnectReason.UNSUPPORTED_VERSION,
                    credentials.username() + " needs protocol version " + ProtocolVersion.CURRENT
                            + ", but the server has version " + serverVersion);
            return;
        }
        if (identity != null) {
            identity.encode(connection.append(new IntroductionEncoder()));
        }
        challenge.getServerNonce(serverNonce, 0, serverNonce.length);
        connection
                .append(new ChallengeResponseEncoder())
                .protocolVersion(ProtocolVersion.CURRENT)
                .putClientNonce(clientNonce, 0, Signer.NONCE_LENGTH)
                .username(credentials.username())
                .putSignature(sign(Signer.CLIENT_LABEL), 0, Signer.SIGNATURE_LENGTH);
        expectedType = AuthenticatedDecoder.TEMPLATE_ID;
    }

    private void onAuthenticated(Connection connection, AuthenticatedDecoder authenticated) {
        byte[] signature = new byte[Signer.SIGNATURE_LENGTH];
        authenticated.getSignature(signature, 0, signature.length);
        if (MessageDigest.isEqual(sign(Signer.SERVER_LABEL), signature)) {
            connection.completeHandshake(ProtocolVersion.CURRENT, () -> handler);
        } else {
            connection.disconnect(DisconnectReason.AUTHENTICATION_FAILED, "the server's signature is wrong");
        }
    }

    private byte[] sign(String label) {
        return signer.sign(label, serverNonce, clientNonce, credentials.username(), credentials.password());
    }
}
