package com.wakefield.wex.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.ProtocolException;
import org.junit.jupiter.api.Test;

class MessageCipherTest {
    private static final byte[] CLIENT_SALT = {1};
    private static final byte[] SERVER_SALT = {2};
    private static final byte[] PLAINTEXT = "the new password".getBytes(UTF_8);

    private final byte[] ciphertext = new MessageCipher("secret", CLIENT_SALT, SERVER_SALT).encrypt(PLAINTEXT);
    private final MessageCipher receiver = new MessageCipher("secret", CLIENT_SALT, SERVER_SALT);

    @Test
    void shouldHideAMessageAndDecryptItOnlyOnce() {
        assertThat(new String(ciphertext, UTF_8)).doesNotContain("password");
        assertThat(receiver.decrypt(ciphertext)).isEqualTo(PLAINTEXT);
        assertThatThrownBy(() -> receiver.decrypt(ciphertext)).isInstanceOf(ProtocolException.class);
    }

    @Test
    void shouldRefuseAChangedMessage() {
        ciphertext[0] ^= 1;

        assertThatThrownBy(() -> receiver.decrypt(ciphertext)).isInstanceOf(ProtocolException.class);
    }

    @Test
    void shouldRefuseAMessageOfTheOtherDirection() {
        MessageCipher client = new MessageCipher("secret", SERVER_SALT, CLIENT_SALT);

        assertThatThrownBy(() -> client.decrypt(ciphertext)).isInstanceOf(ProtocolException.class);
    }
}
