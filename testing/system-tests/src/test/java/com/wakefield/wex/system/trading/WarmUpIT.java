package com.wakefield.wex.system.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * A class that is loaded late makes the JVM discard compiled code. {@code WarmUpCoverageTest} checks that the warm-up
 * reaches every method, and benchmarks/first-surge measures the compilers' work.
 */
class WarmUpIT extends SystemTestBase {
    private static final String JAVA_OPTIONS =
            "-Dwex.spin.us=1 -Dwex.pin=false -Xlog:class+load:file=%s/jvm-%%p.log:none:filecount=0";

    /** Monitoring and administration run beside the order path, and no acknowledgement waits for them. */
    private static final String ORDER_PATH_CLASS =
            "(?:org\\.HdrHistogram|com\\.wakefield\\.wex\\.(?:matching|partition|replication|gateway|transport|admin\\.activity))\\.[\\w.$]+";

    private static final Pattern CLASS_LOAD = Pattern.compile("^(" + ORDER_PATH_CLASS + ") source: ");

    @Test
    void shouldLoadNoClassOfTheOrderPathInTheFirstSurgeAndTheFirstScrape() throws IOException {
        String javaOptions = JAVA_OPTIONS.formatted(workingDirectory);
        // The nodes load their classes from the JAR files, as in production.
        Map<String, String> environment = Map.of(
                "WEX_JAVA_OPTS",
                WexProcess.JAVA_OPTIONS,
                "WEX_REPLICA_JAVA_OPTS",
                javaOptions,
                "WEX_GATEWAY_JAVA_OPTS",
                javaOptions);
        new WexProcess(
                        workingDirectory,
                        "cluster start --dir D " + MINIMAL_CLUSTER + " --sessions 100" + allocatePorts(),
                        environment)
                .expectSuccess();
        List<JsonNode> nodes = findNodes(node -> true);
        Map<JsonNode, Integer> startLineCounts = new HashMap<>();
        for (JsonNode node : nodes) {
            startLineCounts.put(node, readLog(node).size());
        }

        WexProcess load = startLoad("run", "--dir D --profile surge --rate 30000 --seconds 6 --sessions 100");
        for (JsonNode node : nodes) {
            URI page = URI.create("http://" + node.get("endpoints").get("http").asText() + "/metrics");
            try (InputStream input = page.toURL().openStream()) {
                assertThat(input.readAllBytes()).isNotEmpty();
            }
        }
        load.expectSuccess();

        for (JsonNode node : nodes) {
            List<String> lines = readLog(node);
            List<String> startLines = lines.subList(0, startLineCounts.get(node));
            List<String> surgeLines = lines.subList(startLines.size(), lines.size());

            assertThat(findLoadedClasses(startLines)).contains("org.HdrHistogram.ConcurrentHistogram");
            assertThat(findLoadedClasses(surgeLines)).isEmpty();
            assertThat(workingDirectory.resolve("D/logs/" + node.get("name").asText() + ".log"))
                    .content()
                    .containsPattern("warmed up with \\d+ reports");
        }
    }

    private List<String> readLog(JsonNode node) throws IOException {
        return Files.readAllLines(workingDirectory.resolve("jvm-" + node.get("pid") + ".log"));
    }

    private static Set<String> findLoadedClasses(List<String> lines) {
        Set<String> names = new HashSet<>();
        lines.stream().map(CLASS_LOAD::matcher).filter(Matcher::find).forEach(match -> names.add(match.group(1)));
        return names;
    }
}
