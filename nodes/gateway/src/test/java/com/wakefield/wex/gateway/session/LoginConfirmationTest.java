package com.wakefield.wex.gateway.session;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static com.wakefield.wex.protocol.codec.ReportType.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.gateway.PlainMember;
import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TestMember;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A login counts in the partitions that have confirmed it, and the member is told which those are. */
class LoginConfirmationTest {
    private static final int OWNER_LOGIN_NUMBER = 5;
    private static final long ACME_ORDER_ID = 1;
    private static final long ZETA_ORDER_ID = 2;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION, 1);

    @ParameterizedTest
    @CsvSource({"0, 1000, false", "3000, 0, false", "0, 1000, true", "3000, 0, true"})
    void shouldApplyAClosedLoginOnlyWhereItWasConfirmed(
            int firstPeriodMs, int secondPeriodMs, boolean crashesGateways) {
        enterOrders(firstPeriodMs);
        exchange.pausePartition(0);

        PlainMember login = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, secondPeriodMs);
        assertThat(login.getUnconfirmedPartitions()).containsExactly(0);
        assertThat(login.getGracePeriodsByPartition()).isEqualTo(Map.of(1, secondPeriodMs));
        if (crashesGateways) {
            List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
            gateways.forEach(gateway -> exchange.getProcess(gateway).crash());
            gateways.forEach(exchange::start);
        } else {
            login.getConnection().close();
        }
        exchange.runForMs(100);
        resumePartitions(8_000);

        assertThat(listCanceledOrderIds()).containsExactly(firstPeriodMs == 0 ? ZETA_ORDER_ID : ACME_ORDER_ID);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000, 0"})
    void shouldApplyAConnectedLoginFromItsLateConfirmation(int firstPeriodMs, int secondPeriodMs) {
        enterOrders(firstPeriodMs);
        exchange.pausePartition(0);
        PlainMember login = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, secondPeriodMs);

        resumePartitions(8_000);
        assertThat(login.getGracePeriodsByPartition()).isEqualTo(Map.of(0, secondPeriodMs, 1, secondPeriodMs));
        assertThat(listCanceledOrderIds()).isEmpty();
        login.getConnection().close();
        exchange.runForMs(3_000);

        assertThat(listCanceledOrderIds()).hasSize(secondPeriodMs == 0 ? 0 : 2);
    }

    @Test
    void shouldForwardNoOrderBeforeTheConfirmation() {
        exchange.pausePartition(0);
        PlainMember login = new PlainMember(exchange, 1);

        assertThat(login.waitForAnswer(login.sendOrder(ACME)).reportType()).isEqualTo(UNAVAILABLE);
        resumePartitions(3_000);

        assertThat(dropCopy.getReportTypes()).isEmpty();
    }

    /** The member stays connected, but its gateway reaches the partition only after the earlier period has ended. */
    @Test
    void shouldReportTheCancelOfAnEarlierSettingToAnUnconfirmedLogin() {
        enterOrders(1_000);
        exchange.pausePartition(0);
        PlainMember login = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, 0);
        List<NodeConfig> gateways = exchange.getConfig().getNodes(NodeKind.GATEWAY);
        gateways.forEach(gateway -> exchange.cutLinks(gateway, exchange.getReplicas(0)));
        resumePartitions(6_000);
        assertThat(login.getUnconfirmedPartitions()).containsExactly(0);
        assertThat(login.getGracePeriodsByPartition()).containsOnlyKeys(1);

        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(5_000);

        assertThat(login.getGracePeriodsByPartition()).isEqualTo(Map.of(0, 0, 1, 0));
        assertThat(login.getReports())
                .filteredOn(report -> report.reportType() == CANCELED)
                .singleElement()
                .matches(report -> report.orderId() == ACME_ORDER_ID);
    }

    /** The first login of the outage reaches the paused primary's socket, and the last one reaches no replica. */
    @Test
    void shouldTellTheLastLoginOfAnOutageThatItIsUnconfirmed() {
        enterOrders(0).getConnection().close();
        exchange.pauseNodes(exchange.getReplicas(0));
        logInAndClose(OWNER_LOGIN_NUMBER + 1, 0, 0);

        PlainMember last = logInAndClose(OWNER_LOGIN_NUMBER + 2, 1_000, 0);
        resumePartitions(8_000);

        assertThat(last.getUnconfirmedPartitions()).containsExactly(0);
        assertThat(listCanceledOrderIds()).containsExactly(ZETA_ORDER_ID);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000, 0"})
    void shouldIgnoreTheSettingOfAStaleLoginThatNoPartitionConfirmed(int ownerPeriodMs, int stalePeriodMs) {
        PlainMember owner = enterOrders(ownerPeriodMs);
        List.of(0, 1).forEach(exchange::pausePartition);

        assertThat(logInAndClose(1, stalePeriodMs, 1).getUnconfirmedPartitions())
                .containsExactly(0, 1);
        resumePartitions(3_000);
        assertThat(owner.getConnection().isOpen()).isTrue();
        assertThat(listCanceledOrderIds()).isEmpty();
        owner.getConnection().close();
        exchange.runForMs(3_000);

        assertThat(listCanceledOrderIds()).hasSize(ownerPeriodMs == 0 ? 0 : 2);
    }

    /** After a short cut the closed login arrives on the same link, and after a long one it is resent. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void shouldNotTakeADelayedEarlierLoginForALaterOne(int extraCutMs) {
        enterOrders(0).getConnection().close();
        for (int partition : List.of(0, 1)) {
            for (NodeConfig backup : exchange.getBackups(partition)) {
                exchange.getProcess(backup).getHost().getDisk("data").stallSyncs(SECONDS.toNanos(2));
            }
        }
        PlainMember earlier = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, 3_000, 0);
        exchange.cutLinks(exchange.getGateway(0), exchange.getConfig().nodes());
        earlier.getConnection().close();
        exchange.runForMs(1);
        logInAndClose(OWNER_LOGIN_NUMBER + 2, 0, 1);
        exchange.runForMs(extraCutMs);

        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(12_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED, ACCEPTED);
    }

    @Test
    void shouldOrderTheLoginsOfAnOutageOnlyByNumber() {
        enterOrders(0).getConnection().close();
        exchange.getLink(exchange.getGateway(0), exchange.getGateway(1)).setLatencyNs(MILLISECONDS.toNanos(300));
        List.of(0, 1).forEach(exchange::pausePartition);
        PlainMember higher = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 2, 0, 1);
        PlainMember lower = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, 3_000, 0);
        exchange.getProcess(exchange.getGateway(1)).pause();
        resumePartitions(1_000);
        assertThat(lower.getGracePeriodsByPartition()).isEqualTo(Map.of(0, 3_000, 1, 3_000));

        exchange.getProcess(exchange.getGateway(1)).resume();
        exchange.runForMs(1_000);
        higher.getConnection().close();
        exchange.runForMs(8_000);

        assertThat(lower.getConnection().getCloseText()).contains("SUPERSEDED");
        assertThat(higher.getGracePeriodsByPartition()).isEqualTo(Map.of(0, 0, 1, 0));
        assertThat(listCanceledOrderIds()).isEmpty();
    }

    @Test
    void shouldStateTheMembersSettingToALoginThatChoosesNone() {
        try (TestExchange configured =
                new TestExchange(new MemberRules("member-1", 0, 0, 0, SelfTradePrevention.NONE, 700))) {
            PlainMember login = new PlainMember(configured, 1);

            assertThat(login.getUnconfirmedPartitions()).isEmpty();
            assertThat(login.getGracePeriodsByPartition()).isEqualTo(Map.of(0, 700, 1, 700));
        }
    }

    @Test
    void shouldTellTheApplicationWhichPartitionsHaveYetToConfirm() {
        exchange.pausePartition(1);
        TestMember member = exchange.logIn(1);
        assertThat(member.getSession().getUnconfirmedPartitions()).containsExactly(1);

        resumePartitions(3_000);

        assertThat(member.getSession().getUnconfirmedPartitions()).isEmpty();
    }

    private PlainMember enterOrders(int gracePeriodMs) {
        PlainMember member = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER, gracePeriodMs);
        member.enterOrder(ACME);
        member.enterOrder(ZETA);
        return member;
    }

    private PlainMember logInAndClose(int loginNumber, int gracePeriodMs, int gatewayIndex) {
        PlainMember login = new PlainMember(exchange, 1, loginNumber, gracePeriodMs, gatewayIndex);
        login.getConnection().close();
        exchange.runForMs(100);
        return login;
    }

    private void resumePartitions(int durationMs) {
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(durationMs);
    }

    private List<Long> listCanceledOrderIds() {
        return dropCopy.getReports().stream()
                .filter(report -> report.type() == CANCELED)
                .map(TestMember.Received::orderId)
                .toList();
    }
}
