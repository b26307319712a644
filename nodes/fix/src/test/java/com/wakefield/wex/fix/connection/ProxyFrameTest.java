package com.wakefield.wex.fix.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Anybody can send the frames of a proxy, before any Logon. */
class ProxyFrameTest {
    private static final int DATA = 0;
    private static final int PROBE = 1;
    private static final int HEARTBEAT = 3;

    private final TestExchange exchange = new TestExchange();
    private final TestInitiator peer = exchange.connect("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {DATA, PROBE, HEARTBEAT})
    void shouldCloseAConnectionThatFloodsEmptyFrames(int type) {
        peer.sendBytes(formatFrame(type).repeat(1_000));

        exchange.runForMs(5);

        assertThat(peer.getConnection().isClosed()).isTrue();
    }

    @Test
    void shouldCloseAConnectionThatProbesFasterThanAProxy() {
        for (int count = 0; count < 50; count++) {
            peer.sendBytes(formatFrame(PROBE));
            exchange.runForMs(1);
        }

        assertThat(peer.getConnection().isClosed()).isTrue();
    }

    private static String formatFrame(int type) {
        return (char) 0xF1 + Character.toString(type) + "\0".repeat(12);
    }
}
