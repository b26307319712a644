package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.testsupport.ExpectedFailure;
import com.wakefield.wex.testsupport.SimulatedLink;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The grace period of a login that gateway 1 accepts with a stale number while all partitions are down. */
class StaleLoginTest {
    private static final int OWNER_LOGIN_NUMBER = 5;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION, 1);

    @ParameterizedTest
    @CsvSource({"0, 1000, true", "5000, 0, false"})
    void shouldApplyTheSettingOfAClosedStaleLogin(int ownerPeriodMs, int stalePeriodMs, boolean isCanceled) {
        PlainMember owner = enterOrder(ownerPeriodMs);
        pausePartitions();
        owner.getConnection().close();

        logInAndClose(1, stalePeriodMs, 1);
        resumePartitions(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    @ParameterizedTest
    @CsvSource({"0, 5000, true", "5000, 0, false"})
    void shouldKeepTheSettingAcrossAFailover(int ownerPeriodMs, int stalePeriodMs, boolean isCanceled) {
        PlainMember owner = enterOrder(ownerPeriodMs);
        pausePartitions();
        owner.getConnection().close();
        logInAndClose(1, stalePeriodMs, 1);
        resumePartitions(2_000);

        exchange.getProcess(exchange.getPrimary(0)).crash();
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000, false", "1000, 0, true"})
    void shouldKeepTheSettingOfAnOwnerThatIsStillConnected(int ownerPeriodMs, int stalePeriodMs, boolean isCanceled) {
        PlainMember owner = enterOrder(ownerPeriodMs);
        pausePartitions();
        logInAndClose(1, stalePeriodMs, 1);
        resumePartitions(3_000);
        owner.enterOrder(ACME);
        assertThat(dropCopy.getReportTypes()).doesNotContain(CANCELED);

        owner.getConnection().close();
        exchange.runForMs(3_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0, false", "0, 1000, true"})
    void shouldPreferTheSettingOfALaterLogin(int stalePeriodMs, int laterPeriodMs, boolean isCanceled) {
        enterOrder(0).getConnection().close();
        pausePartitions();
        logInAndClose(1, stalePeriodMs, 1);

        logInAndClose(OWNER_LOGIN_NUMBER + 1, laterPeriodMs, 0);
        resumePartitions(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    @Test
    void shouldApplyTheSettingAfterAHeldLoginWithAHigherNumber() {
        enterOrder(0).getConnection().close();
        pausePartitions();
        logInAndClose(OWNER_LOGIN_NUMBER + 1, 0, 0);

        logInAndClose(1, 1_000, 1);
        resumePartitions(8_000);

        assertThat(dropCopy.getReportTypes()).contains(CANCELED);
    }

    /** The primaries respond but save nothing, so both logins are forwarded while they are connected. */
    @Test
    void shouldApplyTheSettingOfAStaleLoginThatWasForwardedWhileItWasConnected() {
        enterOrder(0).getConnection().close();
        stallBackups();
        logInAndClose(OWNER_LOGIN_NUMBER + 1, 0, 0);

        logInAndClose(OWNER_LOGIN_NUMBER + 1, 1_000, 1);
        exchange.runForMs(12_000);

        assertThat(dropCopy.getReportTypes()).contains(CANCELED);
    }

    /** After a short cut the closed login arrives on the same link, and after a long one it is resent. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void shouldNotTakeADelayedEarlierLoginForALaterOne(int extraCutMs) {
        enterOrder(0).getConnection().close();
        NodeConfig gateway = exchange.getGateway(0);
        stallBackups();
        PlainMember earlier = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER + 1, 3_000, 0);
        exchange.cutLinks(gateway, exchange.getConfig().nodes());
        earlier.getConnection().close();
        exchange.runForMs(1);
        logInAndClose(OWNER_LOGIN_NUMBER + 2, 0, 1);

        exchange.runForMs(extraCutMs);
        exchange.getSimulation().getNetwork().heal();
        exchange.runForMs(12_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0, false", "0, 1000, true"})
    void shouldNotTakeAPeersDelayedCopyForALaterLogin(int earlierPeriodMs, int laterPeriodMs, boolean isCanceled) {
        enterOrder(0).getConnection().close();
        exchange.pausePartition(0);
        SimulatedLink peerLink = exchange.getLink(exchange.getGateway(0), exchange.getGateway(1));
        peerLink.setBlocked(true);
        logInAndClose(OWNER_LOGIN_NUMBER + 1, earlierPeriodMs, 0);
        exchange.resumePartition(0);
        exchange.runForMs(800);
        logInAndClose(OWNER_LOGIN_NUMBER + 2, laterPeriodMs, 1);

        exchange.runForMs(300);
        peerLink.setBlocked(false);
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1000, true"})
    void shouldApplyTheSettingIfThePartitionsReturnBeforeAnyGateway(int stalePeriodMs, boolean isCanceled) {
        PlainMember owner = enterOrder(1_000);
        pausePartitions();
        owner.getConnection().close();
        logInAndClose(1, stalePeriodMs, 1);
        List<NodeConfig> gateways = List.of(exchange.getGateway(0), exchange.getGateway(1));
        gateways.forEach(gateway -> exchange.getProcess(gateway).crash());
        resumePartitions(8_000);

        gateways.forEach(exchange::start);
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes().contains(CANCELED)).isEqualTo(isCanceled);
    }

    /** The logins are closer together than the link's delay. The later one arrives second, and only as a copy. */
    @Test
    void shouldOrderLoginsByNumberWithinTheDelayOfASlowPeerLink() {
        NodeConfig copyHolder = exchange.addGateway();
        NodeConfig laterGateway = exchange.getGateway(0);
        enterOrder(0).getConnection().close();
        exchange.getLink(copyHolder, laterGateway).setLatencyNs(MILLISECONDS.toNanos(300));
        exchange.pausePartition(0);
        exchange.runForMs(3_000);
        logInAndClose(OWNER_LOGIN_NUMBER + 1, 3_000, 1);
        exchange.getLink(laterGateway, exchange.getGateway(1)).setBlocked(true);
        logInAndClose(OWNER_LOGIN_NUMBER + 2, 0, 0);
        exchange.getProcess(laterGateway).crash();

        exchange.getProcess(copyHolder).pause();
        resumePartitions(1_000);
        exchange.getProcess(copyHolder).resume();
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
    }

    /** The earlier login arrives first, as a copy whose latest possible time is after the later login. */
    @Test
    @ExpectedFailure(bug = 392, message = "the reports after a login without a grace period")
    void shouldApplyTheHigherNumberAfterACopyFromASlowPeerLink() {
        NodeConfig copyHolder = exchange.addGateway();
        NodeConfig earlierGateway = exchange.getGateway(0);
        NodeConfig laterGateway = exchange.getGateway(1);
        enterOrder(0).getConnection().close();
        exchange.getLink(earlierGateway, copyHolder).setLatencyNs(MILLISECONDS.toNanos(300));
        exchange.getLink(earlierGateway, laterGateway).setLatencyNs(MILLISECONDS.toNanos(300));
        exchange.pausePartition(0);
        exchange.runForMs(3_000);
        exchange.getLink(laterGateway, copyHolder).setBlocked(true);
        logInAndClose(OWNER_LOGIN_NUMBER + 1, 3_000, 0);
        logInAndClose(OWNER_LOGIN_NUMBER + 2, 0, 1);
        exchange.runForMs(500);
        exchange.getProcess(earlierGateway).crash();

        exchange.getProcess(laterGateway).pause();
        resumePartitions(1_000);
        exchange.getProcess(laterGateway).resume();
        exchange.runForMs(8_000);

        assertThat(dropCopy.getReportTypes())
                .as("the reports after a login without a grace period")
                .containsExactly(ACCEPTED);
    }

    private PlainMember enterOrder(int gracePeriodMs) {
        PlainMember member = new PlainMember(exchange, 1, OWNER_LOGIN_NUMBER, gracePeriodMs);
        member.enterOrder(ACME);
        return member;
    }

    private void logInAndClose(int loginNumber, int gracePeriodMs, int gatewayIndex) {
        new PlainMember(exchange, 1, loginNumber, gracePeriodMs, gatewayIndex)
                .getConnection()
                .close();
        exchange.runForMs(100);
    }

    private void stallBackups() {
        for (int partition : List.of(0, 1)) {
            for (NodeConfig backup : exchange.getBackups(partition)) {
                exchange.getProcess(backup).getHost().getDisk("data").stallSyncs(SECONDS.toNanos(2));
            }
        }
    }

    private void pausePartitions() {
        List.of(0, 1).forEach(exchange::pausePartition);
    }

    private void resumePartitions(int durationMs) {
        List.of(0, 1).forEach(exchange::resumePartition);
        exchange.runForMs(durationMs);
    }
}
