package com.wakefield.wex.system.monitoring;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the console says about nodes that pause, restart or die. */
class ConsoleFaultsIT extends ConsoleTestBase {
    private static final String OPTIONS = "--relays 1 --sessions 4 --set reserved_orders=1000 --set warm_up=false";

    @Test
    void shouldShowAPausedNodeAsDownUntilItAnswersAgain() throws IOException {
        openConsole("--publishers 1", "relay-1-0");
        List<JsonNode> publisher = findNodes(hasField("name", "publisher-0-0"));

        sendSignal("STOP", publisher);
        browser.waitForText("#day-events", "publisher-0-0 is down");
        sendSignal("CONT", publisher);

        browser.waitForText("#day-events", "publisher-0-0 answers again");
        browser.openPage(getConsoleUrl("publisher-0-0"));
        browser.waitForText("#status", ALL_READY);
        browser.saveScreenshots("pause");
        browser.waitForText("#day-events", "publisher-0-0 is down \\(seen from [\\w-]+: silent");
    }

    @Test
    void shouldShowNoRestartAsAFailureAndNoDeadNodeAsStarting() {
        openConsole("--publishers 2", "relay-1-0");
        recordNodeStates("#relay-tree", ".feed-node");
        runWex("admin restart --dir D --kind publisher");
        browser.waitForText("#status", ALL_READY);
        String statesDuringRestart = readNodeStates();

        killNode("publisher-0-1");
        browser.waitForText("#relay-tree .down", "publisher-0-1");
        recordNodeStates("#relay-tree", ".feed-node:nth-of-type(2)");
        runWex("admin close --dir D");
        browser.waitForText("#status", "Trading day " + startNextDay() + "(?s).*nodes ready");
        browser.saveScreenshots("dead-node-on-a-new-day");

        assertSoftly(softly -> {
            softly.assertThat(statesDuringRestart).contains("stopped").doesNotContain("down");
            softly.assertThat(computeStateBetweenStartAndSample()).isEqualTo("recovering");
            softly.assertThat(readNodeStates()).contains("down").doesNotContain("starting");
        });
    }

    @Test
    void shouldNotClaimToKnowTheHistoryOrTheLagOfAWipedBackup() {
        openConsole("--publishers 1", "relay-1-0");
        JsonNode backup = waitForNodes(2, hasField("role", "backup")).get(0);
        String name = backup.get("name").asText();

        destroyNode(backup);
        browser.waitForText("#partition-0 .down", name);
        String row = browser.findElement("#partition-0 .down").getText();
        runWex("cluster start --dir D");
        browser.waitForText("#day-events", name + " has started(?s).*" + name + " is down");

        assertSoftly(softly -> {
            softly.assertThat(row).contains("lag ≥");
            softly.assertThat(browser.findElement("#day-events").getText()).doesNotContain("started the trading day");
        });
    }

    @Test
    void shouldCountOnlyTheFixMembersThatAreLoggedOn() throws IOException {
        openConsole("--publishers 1 --fix-shards 1", "relay-1-0");
        Account account = loadClusterConfig().getAccounts(AccessProtocol.FIX).get(0);
        Endpoint endpoint = loadClusterConfig().getFixEndpoints(account).get(0);

        try (Socket member = new Socket(endpoint.host(), endpoint.port())) {
            sendFixLogon(member, account);
            browser.waitForText("#figures", "Member connections\\s+1\\s+FIX sessions: 1");
        }

        browser.waitForText("#figures", "Member connections\\s+0\\s+FIX sessions: 0");
    }

    @Test
    void shouldShowAPartitionWithoutPublishersAndLinkOnlyToLiveConsoles() {
        openConsole("--publishers 2", "publisher-0-0");

        killNodes(findNodes(hasField("kind", "publisher")));
        browser.waitForText("#connection", "Other consoles:(?s).*relay-1-0");
        String warning = browser.findElement("#connection").getText();
        browser.openPage(getConsoleUrl("relay-1-0"));
        browser.waitForText("#status .red", "nodes ready");
        browser.saveScreenshots("no-publisher");

        assertSoftly(softly -> {
            softly.assertThat(warning).doesNotContain("publisher-0-1");
            softly.assertThat(browser.findElement("#figures").getText()).containsPattern("Feed staleness p99\\s+stale");
            softly.assertThat(browser.findElement("#book").getText()).contains("no current publisher of partition 0");
        });
    }

    private void openConsole(String options, String nodeName) {
        createCluster(options + " " + OPTIONS);
        browser.openPage(getConsoleUrl(nodeName));
        browser.waitForText("#status", ALL_READY);
    }

    /** Leaves out a node that is down because of its silence, which any node of a crowded host can be. */
    private void recordNodeStates(String panelSelector, String nodeSelector) {
        browser.runScript("""
                const panel = document.querySelector(arguments[0]);
                const states = new Set();
                window.shownStates = states;
                new MutationObserver(() => {
                  [...panel.querySelectorAll(arguments[1])]
                    .filter((node) => !node.outerHTML.includes("is down: silent"))
                    .forEach((node) => states.add(node.getAttribute("class")));
                }).observe(panel, { subtree: true, childList: true, attributes: true });""", panelSelector, nodeSelector);
    }

    /** A real restart has this order of events only sometimes. */
    private Object computeStateBetweenStartAndSample() {
        return browser.runScript("""
                return import("./cluster.js").then(({ Cluster }) => {
                  const cluster = new Cluster();
                  cluster.applyTopology({ nodes: [{ name: "node", kind: "relay" }] });
                  cluster.dayEvents.addEvent({ id: "1", time_ms: 1, kind: "stop", node: "node" });
                  cluster.applyNodeEvent({ type: "down", name: "node", cause: "refused", running: false });
                  cluster.dayEvents.addEvent({ id: "2", time_ms: 2, kind: "start", node: "node" });
                  return cluster.nodesByName.get("node").getState();
                });""");
    }

    private String readNodeStates() {
        return (String) browser.runScript("return [...shownStates].join()");
    }
}
