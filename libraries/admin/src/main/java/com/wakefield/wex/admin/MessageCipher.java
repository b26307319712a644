package com.wakefield.wex.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM for one direction of one connection. The key depends on both ends' random salts, and the initialization
 * vector is the message's number, so a changed, replayed, reordered or reflected message fails to decrypt.
 */
final class MessageCipher {
    private static final String KEY_LABEL = "wex-admin-key";
    private static final int IV_LENGTH = 12;
    private static final int TAG_LENGTH = 16;

    private final SecretKeySpec key;
    // Looking up a cipher allocates about 10 kB, and every node polls the configuration while it trades.
    private final Cipher cipher = createCipher();
    private long messageCount;

    MessageCipher(String secret, byte[] senderSalt, byte[] receiverSalt) {
        key = new SecretKeySpec(Secrets.deriveKey(secret, KEY_LABEL.getBytes(UTF_8), senderSalt, receiverSalt), "AES");
    }

    byte[] encrypt(byte[] plaintext) {
        return transformMessage(Cipher.ENCRYPT_MODE, plaintext);
    }

    /** Returns the plaintext, or throws a ProtocolException if {@code ciphertext} is not the peer's next message. */
    byte[] decrypt(byte[] ciphertext) {
        if (ciphertext.length < TAG_LENGTH) {
            throw new ProtocolException("an encrypted message is shorter than its " + TAG_LENGTH + "-byte tag");
        }
        return transformMessage(Cipher.DECRYPT_MODE, ciphertext);
    }

    private byte[] transformMessage(int mode, byte[] input) {
        byte[] iv = ByteBuffer.allocate(IV_LENGTH).putLong(++messageCount).array();
        try {
            cipher.init(mode, key, new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, iv));
            return cipher.doFinal(input);
        } catch (AEADBadTagException e) {
            throw new ProtocolException("encrypted message " + messageCount + " has a wrong authentication tag");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot apply AES-256-GCM to message " + messageCount, e);
        }
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide AES-256-GCM", e);
        }
    }
}
