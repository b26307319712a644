package com.wakefield.wex.system.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.testsupport.TestCertificate;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** Runs the shipped alert rules and the documented configuration in a real Prometheus, against real nodes. */
class AlertsIT extends SystemTestBase {
    private static final Path RULES = Path.of("../../cli/src/main/dist/share/prometheus/alerts.yml");
    private static final Path RULE_TESTS = Path.of("../../cli/src/test/prometheus/alerts-test.yml");
    private static final Path GUIDE = Path.of("../../docs/monitoring.md");
    /** These alerts describe the test's machine, not the cluster. */
    private static final String OTHER_ALERTS = "alertname!~'WexDisk.*|WexSlowAcknowledgements|WexFeedStale'";

    private final HttpClient client = HttpClient.newHttpClient();
    private int prometheusPort;

    @Test
    void shouldPassPromtoolsCheckAndTheUnitTestsOfTheRules() throws IOException {
        String promtool = Programs.findOrSkip("promtool").toString();

        assertThat(Programs.runCommand(
                        new ProcessBuilder(promtool, "check", "rules", "--lint-fatal", RULES.toString())))
                .contains("SUCCESS");
        assertThat(Programs.runCommand(new ProcessBuilder(
                        promtool,
                        "test",
                        "rules",
                        RULE_TESTS.toString(),
                        RULE_TESTS.resolveSibling("standby-alerts-test.yml").toString())))
                .contains("SUCCESS");
    }

    @Test
    void shouldBeSilentWhileTheClusterIsHealthyAndCriticalDuringEachOutage() throws IOException {
        planCluster("--partitions 1 --gateways 1 --fix-shards 2 --publishers 1 --relays 1");
        addMoldChannel();
        Files.writeString(
                workingDirectory.resolve("D/cluster.toml"),
                TestCertificate.generate(workingDirectory).formatTable("fix"),
                APPEND);
        runWex("cluster start --dir D");
        try (BackgroundProgram prometheus = startPrometheus()) {
            expectSilence();
            expectRealNodesToExportTheSeriesOfTheUnitTests();

            killNodes(findNodes(node -> node.get("name").asText().startsWith("fix-gateway-0-")));
            waitForAlerts("severity='critical'", "WexFixShardWithoutPrimary 0");

            runWex("admin close --dir D");
            runWex("admin next-day --dir D --fix-shards 0 " + LocalDate.now(UTC).plusDays(2));
            expectSilence();

            expectDiscoveryWithoutTheFirstNode(prometheus);
            expectCriticalAlertsWhileOnlyAPublisherRuns();
        }
    }

    private void addMoldChannel() throws IOException {
        Path file = workingDirectory.resolve("D/cluster.toml");
        String text = Files.readString(file);
        int nextNodeIndex = text.indexOf("[[node]]", text.indexOf("kind = \"relay\""));
        int port = reservePorts();
        String table = "\n[[node.mold]]\npartition = 0\nusername = \"itch-1\"\nrequest_port = " + port
                + "\ndestinations = [\"127.0.0.1:" + (port + 1) + "\"]\n\n";
        Files.writeString(
                file, new StringBuilder(text).insert(nextNodeIndex < 0 ? text.length() : nextNodeIndex, table));
    }

    private void expectSilence() {
        waitForCount("up == 1", loadClusterConfig().nodes().size());
        waitForCount("up", loadClusterConfig().nodes().size());
        // An empty result also precedes the first evaluation, so wait for one that has seen all of the above.
        long evaluationCount = countEvaluations();
        WexProcess.waitUntil("two evaluations of every group", () -> countEvaluations() >= evaluationCount + 2);
        waitForAlerts("severity!=''");
    }

    /** A unit test with a label that no node exports would pass for a rule that never fires. */
    private void expectRealNodesToExportTheSeriesOfTheUnitTests() throws IOException {
        // Any answer creates the latency series, and a cancel is never refused as busy.
        runWex("order mass-cancel --dir D --session 1");
        List<String> selectors = Pattern.compile("series: '(wex_[^']+)'")
                .matcher(Files.readString(RULE_TESTS))
                .results()
                .map(match -> match.group(1)
                        .replaceAll(
                                "\\b(node|partition|tier|group|backup|service|request_port)=\"[^\"]*\"", "$1!=\"\""))
                .distinct()
                .toList();

        assertThat(selectors)
                .extracting(selector -> selector.replaceFirst("\\{.*", ""))
                .containsAll(Pattern.compile("wex_\\w+")
                        .matcher(Files.readString(RULES))
                        .results()
                        .map(MatchResult::group)
                        .toList());
        for (String selector : selectors) {
            WexProcess.waitUntil(
                    "a series " + selector, () -> !runQuery(selector).isEmpty());
        }
    }

    private void expectDiscoveryWithoutTheFirstNode(BackgroundProgram prometheus) throws IOException {
        killNodes(findNodes(hasField("name", "replica-0-0")));
        prometheus.killProcess();
        IoUtil.delete(workingDirectory.resolve("tsdb").toFile(), false);
        prometheus.startProcess();

        waitForCount("up", loadClusterConfig().nodes().size());
        waitForAlerts("severity='critical'", "WexJournalCopyMissing 0");
    }

    private void expectCriticalAlertsWhileOnlyAPublisherRuns() {
        killNodes(findNodes(hasField("kind", "publisher").negate().and(node -> node.has("pid"))));
        waitForAlerts(
                "severity='critical'",
                "WexNoGateway",
                "WexPartitionWithoutPrimary 0",
                "WexPartitionWithoutPublisher 0",
                "WexRelayTierDown");

        killNodes(findNodes(hasField("kind", "publisher")));
        waitForAlerts("severity='critical', alertstate='firing'", "WexClusterUnreachable", "WexNoGateway");
    }

    private BackgroundProgram startPrometheus() throws IOException {
        Iterator<NodeConfig> replicas = loadClusterConfig().getReplicas(0).iterator();
        String documented = Files.readString(GUIDE).split("```yaml\n", -1)[1].split("```", -1)[0];
        String config = Pattern.compile("10\\.0\\.0\\.\\d+:\\d+")
                .matcher(documented)
                .replaceAll(match -> replicas.next().getEndpoint(Service.HTTP).toString())
                .replace(
                        "/opt/wex/share/prometheus/alerts.yml",
                        RULES.toAbsolutePath().toString())
                .replace("10s", "2s");
        Files.writeString(workingDirectory.resolve("prometheus.yml"), config);
        prometheusPort = reservePorts();
        return new BackgroundProgram(
                workingDirectory,
                prometheusPort,
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=tsdb",
                "--web.listen-address=127.0.0.1:" + prometheusPort);
    }

    /** Waits until exactly {@code expected} are pending or firing. Each is a name, and its partition if it has one. */
    private void waitForAlerts(String labelFilter, String... expected) {
        WexProcess.waitForValue(
                "the alerts " + List.of(expected),
                () -> runQuery("ALERTS{" + labelFilter + ", " + OTHER_ALERTS + "}").stream()
                        .map(series -> series.at("/metric/alertname").asText() + " "
                                + series.at("/metric/partition").asText())
                        .map(String::strip)
                        .collect(Collectors.toSet()),
                Set.of(expected)::equals);
    }

    private void waitForCount(String query, int expectedCount) {
        WexProcess.waitForValue(query, () -> runQuery(query).size(), count -> count == expectedCount);
    }

    /** Returns the evaluations of the rule group that has had the fewest. */
    private long countEvaluations() {
        return fetchPage("/metrics")
                .lines()
                .filter(line -> line.startsWith("prometheus_rule_group_iterations_total"))
                .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                .min()
                .orElse(0);
    }

    /** Returns no series while Prometheus is starting. */
    private List<JsonNode> runQuery(String query) {
        String body = fetchPage("/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
        return body.startsWith("{")
                ? parseJson(body).at("/data/result").valueStream().toList()
                : List.of();
    }

    private String fetchPage(String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + prometheusPort + path))
                .build();
        return client.sendAsync(request, BodyHandlers.ofString()).join().body();
    }
}
