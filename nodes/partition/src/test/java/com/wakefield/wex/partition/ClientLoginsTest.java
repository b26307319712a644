package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.ClientLogins.StaleLogin;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientLoginsTest {
    private static final int SESSION = 3;
    private static final long LOGIN_TOKEN = 77;
    private static final int GRACE_PERIOD_MS = 500;

    private final ClientLogins logins = new ClientLogins();

    @BeforeEach
    void logInFirstClient() {
        logins.onLogin(createLogin(1, 0), MILLISECONDS.toNanos(1_000));
    }

    @ParameterizedTest
    @CsvSource({"2, 100, true", "0, 100, true", "2, 0, false", "2, 1100, false", "1, 100, false"})
    void shouldKeepOnlyANewerClosedLoginOfAnotherClient(long clientId, int closedAgeMs, boolean isKept) {
        logins.onStaleLogin(createLogin(clientId, closedAgeMs), MILLISECONDS.toNanos(2_000));

        assertThat(logins.findStaleLogin(SESSION) != null).isEqualTo(isKept);
    }

    @Test
    void shouldNotKeepACopyThatMayBeOlderThanTheCurrentLogin() {
        LoginInputDecoder copy = createLogin(2, 900);
        new LoginInputEncoder()
                .wrap(new UnsafeBuffer(copy.buffer()), copy.offset())
                .ageUncertaintyMs(200);

        logins.onStaleLogin(copy, MILLISECONDS.toNanos(2_000));

        assertThat(logins.findStaleLogin(SESSION)).isNull();
    }

    @Test
    void shouldRestoreAStaleLoginFromASnapshot() throws IOException {
        logins.onStaleLogin(createLogin(2, 100), MILLISECONDS.toNanos(2_000));
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        logins.writeTo(new DataOutputStream(snapshot));

        ClientLogins restored = new ClientLogins();
        restored.readFrom(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        assertThat(restored.findStaleLogin(SESSION))
                .isEqualTo(new StaleLogin(LOGIN_TOKEN, MILLISECONDS.toNanos(1_900), GRACE_PERIOD_MS));
    }

    private static LoginInputDecoder createLogin(long clientId, int closedAgeMs) {
        LoginInputEncoder encoder = new LoginInputEncoder();
        UnsafeBuffer input = Frame.allocate(encoder);
        encoder.session(SESSION)
                .loginNumber(1)
                .loginToken(LOGIN_TOKEN)
                .clientId(clientId)
                .closedAgeMs(closedAgeMs)
                .cancelOnDisconnectMs(GRACE_PERIOD_MS);
        return new Frame().wrap(input, 0).decode(new LoginInputDecoder());
    }
}
