package com.wakefield.wex.system.monitoring;

import static java.time.temporal.ChronoUnit.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The day's events in the console: their true times, and planned work as opposed to failures. */
class ConsoleEventsIT extends ConsoleTestBase {
    @Test
    void shouldKeepTheDaysEventsAndTellPlannedWorkFromFailures() throws IOException {
        createCluster("--gateways 2 --publishers 1 --relays 1 --sessions 4 --set reserved_orders=1000");

        expectTrueTimesOnAPageThatIsOpenedLater();
        expectAWokenPrimaryToStepDown();
        expectMaintenanceToBePlanned();
        expectEventsToSurviveARestartOfAllNodes();
        expectTheNextDayToBePlanned();
    }

    private void expectTrueTimesOnAPageThatIsOpenedLater() {
        JsonNode primary = waitForPrimary();
        Instant beforeFailure = Instant.now().truncatedTo(MILLIS);
        killNodes(List.of(primary));
        String successor = waitForPrimary().get("name").asText();
        browser.openPage(getConsoleUrl("publisher-0-0"));
        findEventTime("unplanned: " + primary.get("name").asText());
        findEventTime("unplanned failover: " + successor);
        Instant beforeHalt = Instant.now().truncatedTo(MILLIS);
        runWex("admin halt --dir D ACME");
        Instant afterHalt = Instant.now();
        // The events must outlive the node that they are about, and any one node that has collected them.
        killNode("publisher-0-0");

        browser.openPage(getConsoleUrl("relay-1-0"));

        assertThat(findEventTime("unplanned: " + primary.get("name").asText())).isBetween(beforeFailure, beforeHalt);
        assertThat(findEventTime("unplanned failover: " + successor)).isBetween(beforeFailure, beforeHalt);
        assertThat(findEventTime("planned: halt ACME, by admin")).isBetween(beforeHalt, afterHalt);
        browser.waitForText("#day-events time", "^\\d\\d:\\d\\d:\\d\\d E[SD]T$");
        browser.saveScreenshots("failover");
        runWex("cluster start --dir D");
        findEventTime(primary.get("name").asText() + " has started again after a failure");
    }

    private void expectAWokenPrimaryToStepDown() throws IOException {
        JsonNode primary = waitForPrimary();
        String name = primary.get("name").asText();
        Instant beforePause = Instant.now();

        sendSignal("STOP", List.of(primary));
        browser.waitForText("#partition-0 .down", name);
        browser.waitForText("#day-events", name + " is down \\(seen from [\\w-]+: silent");
        sendSignal("CONT", List.of(primary));

        Instant stepDown = findEventTime(name + " has stepped down to a backup");
        findEventTime(name + " answers again");
        assertThat(stepDown).isAfter(beforePause);
        assertThat(listEventTimes(name + " is the primary"))
                .noneMatch(time -> time.isAfter(beforePause) && time.isBefore(stepDown));
        browser.waitForText("#status", ALL_READY);
    }

    private void expectMaintenanceToBePlanned() {
        List<String> failures = listFailures();

        runWex("admin handover --dir D --partition 0");
        findEventTime("planned handover: replica-0-");
        runWex("admin drain --dir D gateway-0");
        browser.waitForText("#gateways .drained", "gateway-0");
        browser.waitForText("#status .violet", "1 in maintenance");
        browser.waitForText("#status .green", "Market open");
        browser.saveScreenshots("maintenance");
        ProcessHandle.of(findNodes(hasField("name", "gateway-0"))
                        .get(0)
                        .get("pid")
                        .asLong())
                .orElseThrow()
                .destroy();
        browser.waitForText("#gateways .stopped", "gateway-0");
        runWex("cluster start --dir D");
        expectTheRateToContinueThroughARestartOfEachGateway();

        findEventTime("gateway-0 has started again after a planned stop");
        findEventTime("gateway-1 has started again after a planned stop");
        assertThat(listFailures()).isEqualTo(failures);
    }

    private void expectTheRateToContinueThroughARestartOfEachGateway() {
        WexProcess load = startLoad("O", "--dir D --profile steady --rate 500 --seconds 600");
        browser.waitForText("#figures dd", "^[4-6]\\d\\d$");

        runWex("admin restart --dir D --kind gateway");

        browser.waitForText("#status", ALL_READY);
        browser.waitForText("#figures dd", "^[4-6]\\d\\d$");
        assertThat(computeRatesThroughARestart()).isEqualTo("500,500,500,500,500,500,500");
        load.getHandle().destroyForcibly();
    }

    /** One gateway has 500 requests a second until second 4, and then restarts. The other takes them over. */
    private Object computeRatesThroughARestart() {
        return browser.runScript("""
                return import("./cluster.js").then(({ Cluster, sumRates }) => {
                  const cluster = new Cluster();
                  cluster.applyTopology({ nodes: ["old", "new"].map((name) => ({ name, kind: "gateway" })) });
                  const addSample = (name, pid, second, count) =>
                    cluster.nodesByName.get(name).window.addSample(
                      { pid, monotonic_ms: 1000 * second, metrics: { requests: { "": count } } }, 1000 * second);
                  const rates = [];
                  for (let second = 0; second <= 8; second++) {
                    addSample("new", 1, second, 500 * Math.max(0, second - 4));
                    if (second <= 4) {
                      addSample("old", 2, second, 500 * second);
                    } else if (second === 5) {
                      cluster.applyNodeEvent({ type: "down", name: "old", cause: "refused", running: false });
                    } else if (second >= 7) {
                      addSample("old", 3, second, 0);
                    }
                    const range = { startMs: 1000 * (second - 2), endMs: 1000 * second };
                    rates.push(sumRates(cluster.getNodes("gateway"), "requests", "", range));
                  }
                  return rates.slice(2).join();
                });""");
    }

    private void expectEventsToSurviveARestartOfAllNodes() {
        List<Instant> failoverTimes = listEventTimes("unplanned failover");

        runWex("cluster stop --dir D");
        browser.waitForText("#connection .violet", "relay-1-0 has stopped, as planned");
        runWex("cluster start --dir D");

        findEventTime("relay-1-0 has started again after a planned stop");
        assertThat(listEventTimes("unplanned failover")).containsAll(failoverTimes);
        assertThat(listEventTimes("halt ACME")).hasSize(1);
    }

    private void expectTheNextDayToBePlanned() {
        runWex("admin close --dir D");
        findEventTime("planned: close");
        browser.waitForText("#status .violet", "Market closed");

        String day = startNextDay();
        runWex("admin open --dir D");

        browser.waitForText("#status", "Trading day " + day + "(?s).*Market open.*" + ALL_READY);
        findEventTime("planned: next-day " + day);
        findEventTime("planned: open");
        assertThat(listFailures()).isEmpty();
        assertThat(listEventTimes("halt ACME")).isEmpty();
    }

    /** Leaves out silences, since any node of a crowded host can be silent. A stop closes its connections instead. */
    private List<String> listFailures() {
        List<?> texts = (List<?>) browser.runScript("""
                return [...document.querySelectorAll("#day-events li")].map((row) => row.lastChild.textContent);""");
        return texts.stream()
                .map(String.class::cast)
                .filter(text -> text.contains(" is down") && !text.contains(": silent"))
                .toList();
    }

    /** Waits for an event that contains {@code text}, and returns the time of the latest. */
    private Instant findEventTime(String text) {
        return WexProcess.waitForValue("the event " + text, () -> listEventTimes(text), times -> !times.isEmpty())
                .get(0);
    }

    private List<Instant> listEventTimes(String text) {
        List<?> times = (List<?>) browser.runScript("""
                return [...document.querySelectorAll("#day-events li")]
                    .filter((row) => ` ${row.lastChild.textContent}`.includes(` ${arguments[0]}`))
                    .map((row) => row.querySelector("time").dateTime);""", text);
        return times.stream().map(time -> Instant.parse((String) time)).toList();
    }
}
