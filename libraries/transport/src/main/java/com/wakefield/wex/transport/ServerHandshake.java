package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.AuthenticatedEncoder;
import com.wakefield.wex.protocol.codec.ChallengeEncoder;
import com.wakefield.wex.protocol.codec.ChallengeResponseDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.IntroductionDecoder;
import com.wakefield.wex.transport.auth.CredentialLease;
import com.wakefield.wex.transport.auth.UnauthenticatedConnections;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles an accepted connection until the client has answered the challenge. */
final class ServerHandshake implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ServerHandshake.class);

    private final Signer signer;
    private final Acceptor acceptor;
    private final CredentialLease lease;
    private final @Nullable NodeIdentity identity;
    private final UnauthenticatedConnections<Connection> unauthenticated;
    private final byte[] serverNonce = new byte[Signer.NONCE_LENGTH];
    private boolean isRefused;

    ServerHandshake(
            Signer signer,
            RandomGenerator random,
            Acceptor acceptor,
            CredentialLease lease,
            @Nullable NodeIdentity identity,
            UnauthenticatedConnections<Connection> unauthenticated) {
        this.signer = signer;
        this.acceptor = acceptor;
        this.lease = lease;
        this.identity = identity;
        this.unauthenticated = unauthenticated;
        random.nextBytes(serverNonce);
    }

    void sendChallenge(Connection connection) {
        unauthenticated.add(connection);
        connection
                .append(new ChallengeEncoder())
                .protocolVersion(ProtocolVersion.OLDEST)
                .newestProtocolVersion(ProtocolVersion.CURRENT)
                .putServerNonce(serverNonce, 0, Signer.NONCE_LENGTH);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
        if (isRefused) {
            return;
        }
        if (frame.getType() == IntroductionDecoder.TEMPLATE_ID) {
            checkIdentity(connection, NodeIdentity.decode(frame.decode(new IntroductionDecoder())));
            return;
        }
        if (frame.getType() != ChallengeResponseDecoder.TEMPLATE_ID) {
            throw frame.createUnexpectedTypeException();
        }
        ChallengeResponseDecoder response = frame.decode(new ChallengeResponseDecoder());
        int version = response.protocolVersion();
        if (version < ProtocolVersion.OLDEST || version > ProtocolVersion.CURRENT) {
            connection.disconnect(
                    DisconnectReason.UNSUPPORTED_VERSION,
                    "protocol version is " + version + ", expected " + ProtocolVersion.OLDEST + " to "
                            + ProtocolVersion.CURRENT);
            return;
        }
        byte[] clientNonce = new byte[Signer.NONCE_LENGTH];
        byte[] signature = new byte[Signer.SIGNATURE_LENGTH];
        response.getClientNonce(clientNonce, 0, clientNonce.length);
        response.getSignature(signature, 0, signature.length);
        String username = response.username();
        String password = acceptor.findPassword(username);
        // An unknown username is signed too, so that the response time does not reveal which usernames exist.
        byte[] expectedSignature = signer.sign(
                Signer.CLIENT_LABEL, serverNonce, clientNonce, username, Objects.requireNonNullElse(password, "-"));
        if (!MessageDigest.isEqual(expectedSignature, signature) || password == null) {
            refuseCredentials(connection);
            return;
        }
        if (acceptor.isRevocable(username) && lease.hasExpired()) {
            connection.disconnect(DisconnectReason.CLOSED, CredentialLease.EXPIRY_TEXT);
            return;
        }
        int oldestVersion = acceptor.getOldestProtocolVersion(username);
        if (version < oldestVersion) {
            String cause =
                    username + " has protocol version " + version + ", but this port needs version " + oldestVersion;
            LOG.warn("refused a connection: {}", cause);
            connection.disconnect(DisconnectReason.UNSUPPORTED_VERSION, cause);
            return;
        }
        byte[] serverSignature = signer.sign(Signer.SERVER_LABEL, serverNonce, clientNonce, username, password);
        connection.append(new AuthenticatedEncoder()).putSignature(serverSignature, 0, Signer.SIGNATURE_LENGTH);
        unauthenticated.remove(connection);
        if (!acceptor.isolatesExceptions()) {
            connection.propagateExceptions();
        }
        connection.completeHandshake(version, () -> acceptor.accept(connection, username));
    }

    @Override
    public void onClose(Connection connection, DisconnectReason reason, String message) {
        unauthenticated.remove(connection);
    }

    private void refuseCredentials(Connection connection) {
        String cause = "unknown username or wrong password";
        isRefused = true;
        acceptor.verifyRefusal(isFinal -> {
            if (isFinal) {
                connection.disconnect(DisconnectReason.AUTHENTICATION_FAILED, cause);
            } else {
                connection.disconnect(DisconnectReason.CLOSED, cause + ", but this node may have missed a change");
            }
        });
    }

    private void checkIdentity(Connection connection, NodeIdentity client) {
        if (identity != null && !identity.isCompatibleWith(client)) {
            String cause = client + ", but " + identity;
            LOG.warn("refused a node: {}", cause);
            connection.disconnect(DisconnectReason.IDENTITY_MISMATCH, cause);
        }
    }
}
