package com.wakefield.wex.client.itch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ItchClientResumeTest {
    private static final String SESSION = "270108P000";

    @ParameterizedTest
    @ValueSource(strings = {"sequence number 12 is past the end, or this publisher is not current", "too many readers"})
    void shouldKeepItsSessionThroughTemporaryRejections(String cause) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Endpoint endpoint = new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort());
            ItchOptions options = ItchOptions.forOrders(
                            List.of(endpoint), List.of(), new Credentials("itch-1", "password"))
                    .withResumePosition(SESSION, 12);
            CompletableFuture<List<String>> logins = CompletableFuture.supplyAsync(() ->
                    Stream.generate(() -> rejectLogin(server, cause)).limit(4).toList());
            try (ItchClient client = new ItchClient(options, new UnusedListener())) {
                while (!logins.isDone()) {
                    client.poll(1);
                }
            }

            assertThat(logins.join())
                    .allSatisfy(login -> assertThat(login).contains(SESSION).endsWith("12"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResetBeforeItThrowsForAReplacementOfAnotherDay(boolean usesSnapshots) throws IOException {
        String replacement = "0108ABCDEF";
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<Endpoint> servers =
                    List.of(new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort()));
            ItchOptions options = ItchOptions.forOrders(
                            servers, usesSnapshots ? servers : List.of(), new Credentials("itch-1", "password"))
                    .withResumePosition(SESSION, 12);
            CompletableFuture<List<String>> logins = CompletableFuture.supplyAsync(() -> {
                rejectLogin(server, SessionRefusal.REPLACED.formatCause(replacement));
                return Stream.generate(() -> rejectLogin(server, SessionRefusal.OTHER_DAY.formatCause("270109P000")))
                        .limit(usesSnapshots ? 2 : 1)
                        .toList();
            });
            ResetCounter listener = new ResetCounter();
            try (ItchClient client = new ItchClient(options, listener)) {
                assertThatIllegalStateException().isThrownBy(() -> {
                    while (!client.isClosed()) {
                        client.poll(1);
                    }
                });
            }

            assertThat(listener.resetCount).isOne();
            assertThat(logins.join())
                    .allSatisfy(login -> assertThat(login).contains(replacement).endsWith("1"));
        }
    }

    private static String rejectLogin(ServerSocket server, String cause) {
        try (Socket socket = server.accept()) {
            String login = new DataInputStream(socket.getInputStream()).readUTF();
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            output.writeUTF("JS");
            output.writeUTF("+" + cause);
            output.flush();
            return login;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class ResetCounter implements ItchListener {
        private int resetCount;

        @Override
        public void onMessage(long sequence, ByteBuffer message) {
            throw new AssertionError("unexpected message " + sequence);
        }

        @Override
        public void onReset() {
            resetCount++;
        }
    }

    private static final class UnusedListener implements ItchListener {
        @Override
        public void onMessage(long sequence, ByteBuffer message) {
            throw new AssertionError("unexpected message " + sequence);
        }

        @Override
        public void onReset() {
            throw new AssertionError("unexpected reset");
        }
    }
}
