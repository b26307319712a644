package com.wakefield.wex.system.monitoring;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.system.Programs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.testsupport.TestCertificate;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MonitoringIT extends SystemTestBase {
    @Test
    void shouldServeStatusMetricsAndTheConsoleOverTls() throws IOException, InterruptedException {
        Path clusterFile = workingDirectory.resolve("D/cluster.toml");
        runWex("cluster start --dir D " + TINY_CLUSTER + allocatePorts());
        runWex("cluster stop --dir D");
        Files.writeString(
                clusterFile, TestCertificate.generate(workingDirectory).formatTable("http"), APPEND);
        runWex("cluster start --dir D");
        HttpClient client = HttpClient.newBuilder()
                .sslContext(ClusterFile.read(clusterFile)
                        .tls()
                        .createClientContext(Service.HTTP)
                        .orElseThrow())
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        List<JsonNode> nodes = waitForNodes(loadClusterConfig().nodes().size(), hasField("ready", true));
        String replica = nodes.get(0).at("/endpoints/http").asText();
        String relay = findNodes(hasField("kind", "relay"))
                .get(0)
                .at("/endpoints/http")
                .asText();

        assertThat(fetchPage(client, replica + "/")).contains("<title>wex console</title>");
        try (Stream<String> events = fetchLines(client, relay + "/events")) {
            assertThat(events.limit(10_000).anyMatch(event -> event.contains("\"role\":\"primary\"")))
                    .isTrue();
        }
        List<String> metricsPages = new ArrayList<>();
        for (JsonNode target : parseJson(fetchPage(client, replica + "/targets"))) {
            metricsPages.add(fetchPage(client, target.at("/targets/0").asText() + "/metrics"));
        }
        assertThat(metricsPages).hasSameSizeAs(nodes);
        expectStatusToNameAnUntrustedCertificate(clusterFile);
        expectValidMetrics(metricsPages);
    }

    private void expectStatusToNameAnUntrustedCertificate(Path clusterFile) throws IOException {
        Path otherCertificate = TestCertificate.generate(workingDirectory).certificateFile();
        Files.writeString(clusterFile, "trusted_certificates = '" + otherCertificate + "'\n", APPEND);

        assertThat(startWex("cluster status --dir D").expectSuccess().readErrors())
                .contains("the certificate of replica-0-0 is not acceptable: PKIX");
    }

    private void expectValidMetrics(List<String> pages) throws IOException {
        for (String page : pages) {
            Path pageFile = Files.writeString(workingDirectory.resolve("metrics.txt"), page);
            Programs.runCommand(
                    new ProcessBuilder(Programs.findOrSkip("promtool").toString(), "check", "metrics")
                            .redirectInput(pageFile.toFile()));
        }
    }

    private static String fetchPage(HttpClient client, String endpointAndPath)
            throws IOException, InterruptedException {
        return fetchLines(client, endpointAndPath).collect(Collectors.joining("\n", "", "\n"));
    }

    private static Stream<String> fetchLines(HttpClient client, String endpointAndPath)
            throws IOException, InterruptedException {
        HttpRequest request =
                HttpRequest.newBuilder(URI.create("https://" + endpointAndPath)).build();
        return client.send(request, BodyHandlers.ofLines()).body();
    }
}
