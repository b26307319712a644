package com.wakefield.wex.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.node.Node;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminChannelTest {
    private static final Endpoint ENDPOINT = new Endpoint("server", 1);
    private static final Credentials OPERATOR = new Credentials("operator-1", "the-secret-of-operator-1");
    private static final Operation<Batch, Batch> ECHO = new Operation<>("echo", Batch.class, Batch.class);
    private static final Operation<Empty, Empty> PING = new Operation<>("ping", Empty.class, Empty.class);

    public record Item(String text, long number, boolean valid, Node.Role role) {}

    public record Batch(String sender, List<Item> items, Map<String, Long> counts) {}

    private final Simulation simulation = new Simulation(1);
    private final EventLoop serverLoop = simulation.startProcess("server").getLoop();
    private final EventLoop clientLoop = simulation.startProcess("client").getLoop();
    private final AdminServer server = new AdminServer(serverLoop, ENDPOINT);
    private final OperationRegistry registry = server.createRegistry(serverLoop::execute);
    private final AdminConnection connection = new AdminConnection(clientLoop, ENDPOINT, OPERATOR);

    @BeforeEach
    void registerOperations() {
        server.setLogins(List.of(OPERATOR));
        registry.register(ECHO, (operator, batch) -> new Batch(operator, batch.items(), batch.counts()));
        registry.register(PING, (operator, request) -> new Empty());
    }

    @Test
    void shouldPassALargeRequestAndTheOperatorToTheHandler() {
        List<Item> items = Collections.nCopies(5_000, new Item("a \"é\"\n", Long.MAX_VALUE, true, Node.Role.BACKUP));
        Map<String, Long> counts = Map.of("ACME", 3L);

        Batch reply = waitForReply(connection.sendRequest(ECHO, new Batch("", items, counts)));

        assertThat(reply).isEqualTo(new Batch("operator-1", items, counts));
    }

    @Test
    void shouldReturnAReplyThatExceedsTheLimitOfAMessage() {
        Item item = new Item("é\uD83D\uDE00".repeat(100), 1, true, Node.Role.BACKUP);
        Batch expected = new Batch("", Collections.nCopies(60_000, item), Map.of());
        Operation<Empty, Batch> operation = new Operation<>("read", Empty.class, Batch.class);
        registry.register(operation, (operator, request) -> expected);

        CompletableFuture<Batch> reply = connection.sendRequest(operation, new Empty());

        assertThat(waitForReply(connection.sendRequest(PING, new Empty()))).isEqualTo(new Empty());
        assertThat(waitForReply(reply).equals(expected)).isTrue();
    }

    @Test
    void shouldPassARequestWithOneTextThatExceedsTheLimitOfAMessage() {
        String text = "ACME,10.00,1,0\n".repeat(2_500_000);
        Operation<Batch, Empty> operation = new Operation<>("write", Batch.class, Empty.class);
        registry.register(operation, (operator, request) -> {
            assertThat(request.equals(new Batch(text, List.of(), Map.of()))).isTrue();
            return new Empty();
        });

        assertThat(waitForReply(connection.sendRequest(operation, new Batch(text, List.of(), Map.of()))))
                .isEqualTo(new Empty());
    }

    @Test
    void shouldReturnARefusalAndKeepTheConnection() {
        registry.register(ECHO, (operator, batch) -> {
            throw new OperationException("not the primary");
        });

        assertThatThrownBy(() -> waitForReply(connection.sendRequest(ECHO, new Batch("", List.of(), Map.of()))))
                .hasRootCauseMessage("not the primary");
        assertThat(waitForReply(connection.sendRequest(PING, new Empty()))).isEqualTo(new Empty());
    }

    @ParameterizedTest
    @CsvSource({"echo, invalid Batch", "unknown, has no operation 'unknown'"})
    void shouldRefuseAnIncompleteOrUnknownRequest(String name, String expectedCause) {
        Operation<Empty, Empty> operation = new Operation<>(name, Empty.class, Empty.class);

        assertThatThrownBy(() -> waitForReply(connection.sendRequest(operation, new Empty())))
                .hasMessageContaining(expectedCause);
    }

    @Test
    void shouldRefuseAWrongSecret() {
        AdminConnection other = new AdminConnection(clientLoop, ENDPOINT, new Credentials("operator-1", "wrong"));

        assertThatThrownBy(() -> waitForReply(other.sendRequest(PING, new Empty())))
                .hasRootCauseMessage("unknown username or wrong password");
    }

    @Test
    void shouldRefuseARevokedOperatorOnAnOpenConnection() {
        waitForReply(connection.sendRequest(PING, new Empty()));

        server.setLogins(List.of());

        assertThatThrownBy(() -> waitForReply(connection.sendRequest(PING, new Empty())))
                .hasRootCauseMessage("the secret of operator operator-1 has been revoked");
    }

    private <R> R waitForReply(CompletableFuture<R> reply) {
        simulation.runUntil(reply::isDone, Duration.ofSeconds(10));
        return reply.join();
    }
}
