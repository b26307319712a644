package com.wakefield.wex.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigOrdinal;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.auth.CredentialLease;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigPollerTest {
    private static final Credentials CREDENTIALS = new Credentials("node", "the-secret-of-the-cluster");
    private static final long REPLICA_LEASE_NS = Duration.ofSeconds(7).toNanos();

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedProcess> replicas = new ArrayList<>();
    private long leaseEndNs;
    private ConfigVersion version;
    private long publishedRevision;
    private long receivedRevision;
    private boolean awaitsOtherSite;

    @BeforeEach
    void startReplicas(@TempDir Path directory) {
        List<NodeConfig> nodes = NodePlanner.planNodes(new NodeCounts(2, 1, 0, List.of()), List.of("host"), 7000);
        ClusterFile file = new ClusterFile(2027_01_08, ClusterFile.DEFAULT_DATA_ROOT, ClusterSettings.DEFAULTS, nodes);
        ClusterDirectory.create(directory, file, Listings.generate(2), 1, 1);
        version = new ConfigStore(directory).loadVersion();
        for (NodeConfig replica : IntStream.of(0, 1)
                .mapToObj(version.config()::getReplicas)
                .flatMap(List::stream)
                .toList()) {
            SimulatedProcess process = simulation.startProcess("host");
            replicas.add(process);
            AdminServer server = new AdminServer(process.getLoop(), replica.getEndpoint(Service.ADMIN));
            server.setLogins(List.of(CREDENTIALS));
            server.createRegistry(Runnable::run)
                    .register(
                            ConfigOperations.POLL,
                            (username, known) -> new ConfigOperations.LeasedFiles(
                                    new ConfigFiles(
                                            publishedRevision, version.files().textsByName()),
                                    REPLICA_LEASE_NS,
                                    awaitsOtherSite));
        }
    }

    @Test
    void shouldReadAChangeAtOnceAfterALongPause() {
        SimulatedProcess process = simulation.startProcess("gateway");
        new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofSeconds(1));
        process.pause();
        publishedRevision = 7;
        simulation.runFor(Duration.ofMinutes(1));

        process.resume();
        simulation.runFor(Duration.ofMillis(50));

        assertThat(receivedRevision).isEqualTo(7);
    }

    @Test
    void shouldRetryAtOnceIfAPollFailsBecauseOfALongPause() {
        SimulatedProcess process = simulation.startProcess("gateway");
        ConfigPoller poller = new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofSeconds(1));
        SimulatedLink replyLink = simulation.getNetwork().getLink("host", "gateway");
        replyLink.setBlocked(true);
        process.execute(() -> poller.requestPoll(() -> {}));
        simulation.runFor(Duration.ofMillis(10));
        process.pause();
        publishedRevision = 7;
        simulation.runFor(Duration.ofMinutes(1));

        process.resume();
        simulation.runFor(Duration.ofMillis(1));
        replyLink.setBlocked(false);
        simulation.runFor(Duration.ofMillis(50));

        assertThat(receivedRevision).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAnswerARequestOnlyWithALaterPoll(boolean isPollInFlight) {
        SimulatedProcess process = simulation.startProcess("gateway");
        simulation
                .getNetwork()
                .getLink("host", "gateway")
                .setLatencyNs(Duration.ofMillis(50).toNanos());
        ConfigPoller poller = new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofMillis(isPollInFlight ? 175 : 1_000));
        List<Long> confirmedRevisions = new ArrayList<>();

        publishedRevision = 7;
        process.execute(() -> poller.requestPoll(() -> confirmedRevisions.add(receivedRevision)));
        simulation.runFor(Duration.ofMillis(300));

        assertThat(confirmedRevisions).containsExactly(7L);
    }

    @Test
    void shouldAnswerRequestsFromAnotherPartitionWhileThePolledOneIsFrozen() {
        SimulatedProcess process = simulation.startProcess("gateway");
        ConfigPoller poller = new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofSeconds(1));
        replicas.subList(0, 3).forEach(SimulatedProcess::pause);
        List<Long> confirmedRevisions = new ArrayList<>();

        for (publishedRevision = 7; publishedRevision <= 8; publishedRevision++) {
            process.execute(() -> poller.requestPoll(() -> confirmedRevisions.add(receivedRevision)));
            simulation.runFor(Duration.ofMillis(300));
        }

        assertThat(confirmedRevisions).containsExactly(7L, 8L);
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(confirmedRevisions).hasSize(2);
    }

    @Test
    void shouldLetTheLeaseEndItsDurationAfterTheStartOfTheLastAnsweredPoll() {
        SimulatedProcess process = simulation.startProcess("gateway");
        simulation
                .getNetwork()
                .getLink("host", "gateway")
                .setLatencyNs(Duration.ofMillis(50).toNanos());
        long startNs = process.getLoop().getClock().getMonotonicNs();
        new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofSeconds(1));

        simulation.getNetwork().getLink("host", "gateway").setBlocked(true);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(Duration.ofNanos(leaseEndNs - startNs))
                .isBetween(CredentialLease.DURATION, CredentialLease.DURATION.plusMillis(1));
    }

    @Test
    void shouldTakeTheLeaseOfTheOnlyReplicaThatAnswers() {
        SimulatedProcess process = simulation.startProcess("gateway");
        replicas.subList(0, 2).forEach(SimulatedProcess::crash);
        replicas.subList(3, 6).forEach(SimulatedProcess::crash);

        new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(leaseEndNs - process.getLoop().getClock().getMonotonicNs())
                .isBetween(REPLICA_LEASE_NS / 2, REPLICA_LEASE_NS);
    }

    @Test
    void shouldGrantNoLeaseWhileNewerFilesCannotBeStored() {
        publishedRevision = 7;

        new ConfigPoller(simulation.startProcess("gateway").getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(receivedRevision).isEqualTo(7);
        assertThat(leaseEndNs).isZero();
    }

    @Test
    void shouldConfirmNothingUntilTheReplicasHaveAskedTheOtherSite() {
        awaitsOtherSite = true;
        SimulatedProcess process = simulation.startProcess("gateway");
        ConfigPoller poller = new ConfigPoller(process.getLoop(), CREDENTIALS, 0, new RevisionRecorder());
        List<String> confirmations = new ArrayList<>();
        process.execute(() -> poller.requestPoll(() -> confirmations.add("confirmed")));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(confirmations).isEmpty();

        awaitsOtherSite = false;
        simulation.runFor(Duration.ofMillis(200));

        assertThat(confirmations).hasSize(1);
    }

    @Test
    void shouldParseThePollAndTheReplyOfAnEarlierRelease() {
        assertThat(JsonRecords.parse(ConfigOrdinal.class, "{\"dayCounter\":2,\"revision\":3}"))
                .isEqualTo(new ConfigOrdinal(0, 2, 3));
        assertThat(JsonRecords.parse(
                        ConfigOperations.LeasedFiles.class,
                        "{\"files\":{\"revision\":3,\"textsByName\":{}},\"remainingLeaseNs\":5}"))
                .isEqualTo(new ConfigOperations.LeasedFiles(new ConfigFiles(3, Map.of()), 5, false));
    }

    private final class RevisionRecorder implements ConfigPoller.Listener {
        @Override
        public ConfigVersion getVersion() {
            return version;
        }

        @Override
        public boolean pollsOtherSite() {
            return false;
        }

        @Override
        public void onNewerFiles(ConfigFiles files) {
            receivedRevision = files.revision();
        }

        @Override
        public void onLease(long endNs) {
            leaseEndNs = Math.max(leaseEndNs, endNs);
        }

        @Override
        public void onQuorum() {}
    }
}
