package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.DROP_COPY_SESSION;
import static com.wakefield.wex.protocol.codec.ReportType.ACCEPTED;
import static com.wakefield.wex.protocol.codec.ReportType.CANCELED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDay;
import com.wakefield.wex.config.NodeConfig;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.testsupport.SimulatedDisk;
import com.wakefield.wex.testsupport.SimulatedHost;
import com.wakefield.wex.testsupport.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A login that is accepted during an outage of partition 0 outlives the processes of all gateways. */
class HeldLoginFileTest {
    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final List<NodeConfig> gateways = List.of(exchange.getGateway(0), exchange.getGateway(1));
    private final TestMember dropCopy = exchange.logIn(DROP_COPY_SESSION);

    @ParameterizedTest
    @CsvSource({"0, 1000, true", "3000, 0, false"})
    void shouldApplyTheSettingAfterAPowerLossThatFollowsLoginAccepted(
            int firstPeriodMs, int secondPeriodMs, boolean isCanceled) {
        getDisk(0).setSyncLatencyNs(MILLISECONDS.toNanos(20));
        logInDuringOutage(firstPeriodMs, secondPeriodMs);

        gateways.forEach(gateway -> getHost(gateway).losePower());
        gateways.forEach(exchange::start);

        assertThat(resumePartition().contains(CANCELED)).isEqualTo(isCanceled);
        assertThat(getDisk(0).listFiles()).isEmpty();
        assertThat(getDisk(1).listFiles()).isEmpty();
    }

    @Test
    void shouldNotAddTheStartUpTimeToTheAgeOfAStoredLogin() {
        logInDuringOutage(0, 1_000);
        crashGateways();
        SimulatedProcess process = getHost(gateways.get(0)).startProcess();
        process.pause();
        exchange.runForMs(10_000);

        GatewayNode node = new GatewayNode(process.getLoop(), getDisk(0), exchange.getConfig(), gateways.get(0));
        process.resume();
        exchange.resumePartition(0);
        exchange.waitUntil(node::isReady);

        assertThat(resumePartition()).contains(CANCELED);
    }

    @Test
    void shouldApplyTheCopyOfTheOnlyGatewayThatRestarts() {
        logInDuringOutage(0, 1_000);
        exchange.runForMs(100);

        crashGateways();
        exchange.start(gateways.get(1));

        assertThat(resumePartition()).contains(CANCELED);
    }

    @Test
    void shouldApplyALoginThatWasForwardedToAPrimaryThatThenCrashed() {
        new PlainMember(exchange, 1).enterOrder(ACME);
        NodeConfig primary = exchange.getPrimary(0);
        exchange.pauseNodes(exchange.getReplicas(0));
        new PlainMember(exchange, 1, 2, 1_000);

        crashGateways();
        exchange.getProcess(primary).crash();
        gateways.forEach(exchange::start);

        assertThat(resumePartition()).contains(CANCELED);
    }

    @Test
    void shouldNotFenceALaterLoginWithAStoredOne() {
        logInDuringOutage(0, 1_000);
        crashGateways();
        exchange.start(gateways.get(1));
        resumePartition();
        TestMember nextLogin = exchange.logIn(1, 1);

        exchange.start(gateways.get(0));
        exchange.runForMs(8_000);

        assertThat(nextLogin.getSession().isLoggedIn()).isTrue();
        assertThat(dropCopy.getReportTypes()).containsExactly(ACCEPTED);
        assertThat(getDisk(0).listFiles()).isEmpty();
    }

    @Test
    void shouldAcceptALoginWhileTheDiskIsStalled() {
        getDisk(0).stallSyncs(SECONDS.toNanos(600));
        new PlainMember(exchange, 1).enterOrder(ACME);
        exchange.pausePartition(0);
        long startNs = exchange.getSimulation().getNowNs();

        new PlainMember(exchange, 1, 2, 1_000);

        assertThat(exchange.getSimulation().getNowNs() - startNs).isLessThan(MILLISECONDS.toNanos(600));
    }

    @Test
    void shouldAcceptALoginOnAReadOnlyDiskAndStoreItLater() {
        getDisk(0).setReadOnly(true);
        logInDuringOutage(0, 1_000);
        getDisk(0).setReadOnly(false);

        exchange.runForMs(6_000);

        assertThat(getDisk(0).listFiles()).containsExactly(HeldLoginFile.NAME);
    }

    @Test
    void shouldUseAPeersCopyOfADamagedFile() {
        logInDuringOutage(0, 1_000);
        exchange.runForMs(100);
        crashGateways();

        getDisk(0).flipBit(HeldLoginFile.NAME, 0, 0);
        gateways.forEach(exchange::start);

        assertThat(resumePartition()).contains(CANCELED);
    }

    @Test
    void shouldIgnoreTheFileOfAnotherDay() {
        logInDuringOutage(0, 1_000);
        crashGateways();
        ClusterDay day = exchange.getConfig().day();

        assertThat(readEntries(day)).hasSize(1);
        assertThat(readEntries(day.createNextDay(day.tradingDay()))).isEmpty();
    }

    private void logInDuringOutage(int firstPeriodMs, int secondPeriodMs) {
        new PlainMember(exchange, 1, 1, firstPeriodMs).enterOrder(ACME);
        exchange.pausePartition(0);
        new PlainMember(exchange, 1, 2, secondPeriodMs);
    }

    private void crashGateways() {
        gateways.forEach(gateway -> exchange.getProcess(gateway).crash());
    }

    /** Returns the types of the drop copy's reports, after any grace period has ended. */
    private List<ReportType> resumePartition() {
        exchange.resumePartition(0);
        exchange.runForMs(12_000);
        return dropCopy.getReportTypes();
    }

    private List<HeldLoginFile.Entry> readEntries(ClusterDay day) {
        return new HeldLoginFile(exchange.getSimulation().startProcess("reader").getLoop(), getDisk(0), day)
                .listEntries(0, LoginInputDecoder.TEMPLATE_ID);
    }

    private SimulatedHost getHost(NodeConfig gateway) {
        return exchange.getProcess(gateway).getHost();
    }

    private SimulatedDisk getDisk(int gatewayIndex) {
        return getHost(gateways.get(gatewayIndex)).getDisk("data");
    }
}
