package com.wakefield.wex.system.days;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TwoTradingDaysIT extends SystemTestBase {
    private static final String SYMBOLS = "symbol,reference_price,weight\nACME,10,4\nBOLT,20,2\nCORE,30,2\nDUNE,40,1\n";

    private final List<String> loadOutputs = new ArrayList<>();
    private String loadDirectory = "members";
    private WexProcess load;

    @Test
    void shouldTradeCleanlyOnTwoDaysThroughAHaltAListingARestartAReplacementAndARebalance() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), SYMBOLS);
        createCluster("--gateways 2 --publishers 2 --relays 2 --sessions 10 --symbols listed.csv");
        String firstDayDirectory = "D/days/" + loadClusterConfig().tradingDay();
        // The first day's load keeps to the symbols that were listed in the morning.
        copyClusterDirectory(loadDirectory);

        startLoad();
        haltAndResume("ACME");
        listAndTradeNewSymbol();
        runUnderLoad("admin restart --dir D --parallel").expectSuccess();
        replacePrimaryMachine();
        long firstDayTradeCount = closeMarket();
        String firstDayOutputs = finishLoad();

        runWex("admin next-day 2999-01-02 --confirm --dir D --partitions 2" + allocatePorts());
        assertRebalanced();
        startWex("order enter --dir D --session 10 buy 1 NEWCO 5").expectFailure("market-closed");
        runWex("admin open --dir D");
        enterFirstOrder("order enter --dir D --session 9 buy 1 NEWCO 5");

        loadDirectory = "D";
        startLoad();
        haltAndResume("--market");
        assertThat(closeMarket()).isPositive();
        String secondDayOutputs = finishLoad();

        assertThat(startWex("check " + firstDayOutputs + " --dir " + firstDayDirectory)
                        .expectSafeHistory())
                .contains("against 3 journals");
        assertThat(startWex("check " + secondDayOutputs + " --dir D").expectSafeHistory())
                .contains("against 6 journals");
        assertThat(firstDayTradeCount)
                .as("the load's trades and that of NEWCO")
                .isEqualTo(countFills(firstDayOutputs) / 2 + 1);
    }

    private void haltAndResume(String scope) {
        runUnderLoad("admin halt --dir D " + scope).expectSuccess();
        runUnderLoad("order enter --dir D --session 9 buy 1 ACME 0.01").expectFailure("halted");
        runUnderLoad("admin resume --dir D " + scope).expectSuccess();
        runUnderLoad("order enter --dir D --session 9 buy 1 ACME 0.01").expectSuccess();
    }

    /** The symbol is expected to take most of the load, but it trades only once. */
    private void listAndTradeNewSymbol() {
        runUnderLoad("admin list-symbol --dir D NEWCO 5 --weight 100").expectSuccess();
        runUnderLoad("order enter --dir D --session 9 buy 100 NEWCO 5.25").expectSuccess();
        runUnderLoad("order enter --dir D --session 10 sell 60 NEWCO 5").expectSuccess();
        WexProcess.waitUntil(
                "the trade in the feed", () -> runWex("book NEWCO --dir D").contains("60 at 5.25"));
    }

    private void replacePrimaryMachine() {
        JsonNode primary = waitForPrimary();
        destroyNode(primary);
        runUnderLoad("admin replace --dir D --new-host 127.0.0.2 "
                        + primary.get("name").asText())
                .expectSuccess();
    }

    /** Returns the number of exported trades. */
    private long closeMarket() {
        Path tradesFile = Path.of(
                runUnderLoad("admin close --dir D").expectSuccess().readOutput().strip());
        assertThat(runWex("admin status --dir D").lines().skip(1))
                .allMatch(row -> row.matches(".* closed +\\d+ +0 .*"));
        return TextFiles.read(tradesFile).lines().count() - 1;
    }

    /** By the old weights, NEWCO would have a partition to itself. */
    private void assertRebalanced() {
        Map<String, Listing> listings =
                loadClusterConfig().listings().stream().collect(toMap(Listing::symbol, listing -> listing));
        assertThat(listings.get("NEWCO").weight())
                .isLessThan(listings.get("DUNE").weight());
        assertThat(listings.get("NEWCO").referencePrice()).isEqualTo(Prices.parse("5.25"));
        assertThat(listings.get("ACME").partition())
                .isNotEqualTo(listings.get("BOLT").partition());
    }

    /** A load has a fixed length and a command does not, so a new load follows each that ends. */
    private WexProcess runUnderLoad(String commandLine) {
        WexProcess command = startWex(commandLine);
        WexProcess.waitUntil("exit of wex " + commandLine, () -> {
            if (!load.getHandle().isAlive()) {
                load.expectSuccess();
                startLoad();
            }
            return !command.getHandle().isAlive();
        });
        return command;
    }

    private void startLoad() {
        String output = "O-" + loadClusterConfig().tradingDay() + "-" + loadOutputs.size();
        loadOutputs.add(output);
        load = startLoad(
                output,
                "--dir " + loadDirectory + " --profile steady --rate 2000 --seconds 15 --sessions 8 --subscribers 5");
    }

    /** Returns the day's output directories, as arguments. */
    private String finishLoad() {
        load.expectSuccess();
        String outputs = String.join(" ", loadOutputs);
        loadOutputs.clear();
        return outputs;
    }

    private long countFills(String outputs) {
        return Arrays.stream(outputs.split(" "))
                .map(output -> parseJson(TextFiles.read(workingDirectory.resolve(output + "/summary.json"))))
                .mapToLong(summary -> summary.get("fills").asLong())
                .sum();
    }
}
