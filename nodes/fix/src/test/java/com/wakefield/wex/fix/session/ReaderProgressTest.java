package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Backlogs;
import com.wakefield.wex.admin.DeliveryOperations.StreamEnds;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.transport.node.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member reads slowly. {@code next-day} judges it by the offset that its host has acknowledged. */
class ReaderProgressTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @ParameterizedTest
    @EnumSource(names = {"PRIMARY", "BACKUP"})
    void shouldAdvanceTheOffsetExactlyWhileTheMemberReads(Node.Role role) {
        TestInitiator member =
                exchange.logOn("fix-1", exchange.getFixGateways(role).get(0));
        member.getConnection().setReadEnabled(false);
        for (int index = 0; index < 5_000; index++) {
            member.send("35=H|11=unknown|55=ACME|54=1");
            exchange.runForMs(1);
        }
        exchange.runForMs(1_000);
        long stalledOffset = pollReadOffset();
        exchange.runForMs(1_000);
        assertThat(pollReadOffset()).isPositive().isEqualTo(stalledOffset);

        member.limitNextRead(1_000);
        exchange.runForMs(1_000);

        assertThat(pollReadOffset()).isEqualTo(stalledOffset + 1_000);
    }

    @Test
    void shouldAcceptAnOrderAtABackupAfterMinutesOfSlowReading() {
        TestInitiator member = exchange.logOn(
                "fix-1", exchange.getFixGateways(Node.Role.BACKUP).get(0));
        member.getConnection().setReadEnabled(false);
        for (int index = 0; index < 20_000; index++) {
            member.send("35=H|11=unknown|55=ACME|54=1");
            exchange.runForMs(index % 10 == 0 ? 1 : 0);
        }
        for (int timeMs = 0; timeMs < 200_000; timeMs += 100) {
            member.limitNextRead(1_000);
            member.send("35=0");
            exchange.runForMs(100);
        }
        TestInitiator seller = exchange.logOn("fix-2");
        seller.enterOrder("11=sell|54=2");

        member.sendOrder("11=buy");

        assertThat(seller.readMessagesFor(100)).as("fills").hasSize(1);
    }

    private long pollReadOffset() {
        CompletableFuture<Backlogs> result = new CompletableFuture<>();
        OperationRegistry registry = new OperationRegistry() {
            @Override
            public <Q extends Record, R extends Record> void registerAsync(
                    Operation<Q, R> operation, Handler<Q, CompletableFuture<R>> handler) {
                if (operation.equals(DeliveryOperations.POLL_BACKLOGS)) {
                    Q request = operation.requestType().cast(new StreamEnds(List.of()));
                    result.complete((Backlogs)
                            handler.handleRequest("operator", request).join());
                }
            }
        };
        FixGatewayNode primary = (FixGatewayNode) exchange.getNode(exchange.getFixPrimary());
        exchange.getProcess(exchange.getFixPrimary()).execute(() -> primary.registerOperations(registry));
        exchange.waitUntil(result::isDone);
        return result.join().backlogs().get(0).readOffset();
    }
}
