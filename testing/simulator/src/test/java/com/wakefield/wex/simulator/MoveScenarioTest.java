package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.RunParameters;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each reason for a move, with a power loss at either end of it. The final checks cover every request and report. */
class MoveScenarioTest extends InterruptionScenario {
    private static final long PAUSE_NS = MILLISECONDS.toNanos(15);

    private final ClusterNode ownGateway = gateways.get(0);
    private final ClusterNode otherGateway = gateways.get(1);
    private final ClusterNode successor = backups.get(0);

    @BeforeEach
    void connectTradersToDifferentGateways() {
        reconnectTo(trader, ownGateway);
        reconnectTo(counterparty, otherGateway);
        exchange.runFor(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheHandoverOfASlowPrimary(Party party, int delayUs) {
        startPauses(backups.get(1));
        startPauses(primary);

        interruptAfterLogLine(describeHandover("its own delay"), selectReplica(party), delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheHandoverOfAnUnreachablePrimary(Party party, int delayUs) {
        blockLinks(gateways, List.of(primary, backups.get(1)));

        interruptAfterLogLine(describeHandover("more gateways reach"), selectReplica(party), delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossInTheHandoverOfAPrimaryThatCannotRead(Party party, int delayUs) {
        backups.get(1).crash();
        while (cluster.getMonitor(0).getSavedPosition() < 4L * RunParameters.MIN_CACHE_LENGTH) {
            runLoad(Duration.ofMillis(10));
        }
        primary.getDisk().setFailingReads(name -> name.startsWith("journal") || name.startsWith("snapshot"));
        backups.get(1).start();

        interruptAfterLogLine(describeHandover("it cannot read"), selectReplica(party), delayUs);
        primary.getDisk().setFailingReads(name -> false);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossWhileSessionsLeaveASlowGateway(Party party, int delayUs) {
        startPauses(ownGateway);

        interruptAfterLogLine("gateway-0 .* has sent .* its own delay", selectGateway(party), delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossWhileSessionsReturn(Party party, int delayUs) {
        Runnable stopPauses = startPauses(ownGateway);
        runLoad(Duration.ofSeconds(1));
        stopPauses.run();
        exchange.runFor(Duration.ofSeconds(23));

        interruptAfterLogLine(
                "gateway-1 .* has sent .* has recovered", party == Party.SOURCE ? otherGateway : ownGateway, delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossWhileASessionLeavesAFrozenGateway(Party party, int delayUs) {
        ownGateway.getProcess().pause();

        interruptAfterLogLine("disconnected from .* no answer to a request", selectGateway(party), delayUs);
    }

    @ParameterizedTest
    @MethodSource("listInterruptions")
    void shouldSurviveAPowerLossWhileASessionLeavesAGatewayThatIsCutOff(Party party, int delayUs) {
        blockLinks(List.of(ownGateway), replicas);

        interruptAfterLogLine("disconnected from .* cannot reach", selectGateway(party), delayUs);
    }

    private String describeHandover(String cause) {
        return "has handed over to replica " + replicas.indexOf(successor) + ", because " + cause;
    }

    private ClusterNode selectReplica(Party party) {
        return party == Party.SOURCE ? primary : successor;
    }

    private ClusterNode selectGateway(Party party) {
        return party == Party.SOURCE ? ownGateway : otherGateway;
    }

    private void reconnectTo(Member member, ClusterNode gateway) {
        gateways.forEach(other -> cluster.getLink(member, other).setRefusing(other != gateway));
        member.getProcess().resetConnections(1);
        exchange.runFor(Duration.ofMillis(500));
        gateways.forEach(other -> cluster.getLink(member, other).reset());
    }

    private static Runnable startPauses(ClusterNode node) {
        return node.getProcess().startRepeatedPauses(() -> PAUSE_NS, () -> PAUSE_NS);
    }
}
