package com.wakefield.wex.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.codec.AuthenticatedEncoder;
import com.wakefield.wex.protocol.codec.ChallengeEncoder;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes the HMAC-SHA256 signatures of the handshake; see docs/order-protocol.md. */
final class Signer {
    static final String CLIENT_LABEL = "wex-client";
    static final String SERVER_LABEL = "wex-server";
    static final int NONCE_LENGTH = ChallengeEncoder.serverNonceLength();
    static final int SIGNATURE_LENGTH = AuthenticatedEncoder.signatureLength();

    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;

    Signer() {
        try {
            mac = Mac.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide " + ALGORITHM, e);
        }
    }

    byte[] sign(String label, byte[] serverNonce, byte[] clientNonce, String username, String password) {
        try {
            mac.init(new SecretKeySpec(password.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot use the password as an " + ALGORITHM + " key", e);
        }
        mac.update(label.getBytes(UTF_8));
        mac.update(serverNonce);
        mac.update(clientNonce);
        return mac.doFinal(username.getBytes(UTF_8));
    }
}
