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

/** Counts what the JVMs of replicas and gateways still have to do in their first surge, from their own logs. */
class WarmUpIT extends SystemTestBase {
    private static final String JAVA_OPTIONS = "-Dwex.spin.us=1 -Dwex.pin=false -XX:TieredStopAtLevel=4"
            + " -Xlog:jit+compilation=debug,class+load:file=%s/jvm-%%p.log:none:filecount=0";

    /** Monitoring and administration run beside the order path, and no acknowledgement waits for them. */
    private static final String ORDER_PATH_CLASS =
            "(?:org\\.HdrHistogram|com\\.wakefield\\.wex\\.(?:matching|partition|replication|gateway|transport))\\.[\\w.$]+";

    private static final Pattern CLASS_LOAD = Pattern.compile("^(" + ORDER_PATH_CLASS + ") source: ");
    private static final Pattern COMPILATION = Pattern.compile(" [1-4] +(" + ORDER_PATH_CLASS + "::\\S+) .*bytes\\)$");
    private static final Pattern DEOPTIMIZATION =
            Pattern.compile(" 4 +(" + ORDER_PATH_CLASS + "::\\S+) .*made not entrant");

    // Timers cause a few of each at any load. A cold process has thousands of first compilations.
    private static final int MAX_DEOPTIMIZATION_COUNT = 6;
    private static final int MAX_FIRST_COMPILATION_COUNT = 100;

    @Test
    void shouldRunTheFirstSurgeAndTheFirstScrapeInCompiledCode() throws IOException {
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
            Set<String> firstCompilations = findNames(surgeLines, COMPILATION);
            firstCompilations.removeAll(findNames(startLines, COMPILATION));

            assertThat(findNames(startLines, CLASS_LOAD)).isNotEmpty();
            assertThat(findNames(startLines, COMPILATION)).hasSizeGreaterThan(MAX_FIRST_COMPILATION_COUNT);
            assertThat(findNames(surgeLines, CLASS_LOAD)).isEmpty();
            assertThat(findNames(surgeLines, DEOPTIMIZATION)).hasSizeLessThanOrEqualTo(MAX_DEOPTIMIZATION_COUNT);
            assertThat(firstCompilations).hasSizeLessThanOrEqualTo(MAX_FIRST_COMPILATION_COUNT);
        }
    }

    private List<String> readLog(JsonNode node) throws IOException {
        return Files.readAllLines(workingDirectory.resolve("jvm-" + node.get("pid") + ".log"));
    }

    private static Set<String> findNames(List<String> lines, Pattern pattern) {
        Set<String> names = new HashSet<>();
        lines.stream().map(pattern::matcher).filter(Matcher::find).forEach(match -> names.add(match.group(1)));
        return names;
    }
}
