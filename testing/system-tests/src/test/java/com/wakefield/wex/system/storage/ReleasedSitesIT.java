package com.wakefield.wex.system.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Opens the two sites and the backup that 0.4.0 wrote, and expects its answers; see create-two-site-fixture.sh. */
class ReleasedSitesIT extends SystemTestBase {
    private static final int BASE_PORT = 17_300;
    private static final String PAST_DAY = "20270110";
    private static final String CURRENT_DAY = "20270113";
    private static final String CLOSING_FILL =
            "filled session=3 order_id=3 symbol=IDLE side=buy quantity=50 price=30.05";

    @BeforeEach
    void extractFixture() throws IOException {
        ReleaseFixtures.extractArchive("fourth-release.tar.zst", workingDirectory);
        int basePort = reservePorts();
        for (String site : List.of("D", "S")) {
            try (Stream<Path> files = Files.walk(workingDirectory.resolve(site))) {
                files.filter(file -> file.toString().endsWith(".toml"))
                        .toList()
                        .forEach(file -> ReleaseFixtures.replacePorts(file, BASE_PORT, basePort));
            }
        }
    }

    @AfterEach
    void stopOtherClusters() {
        Stream.of("S", "R")
                .filter(name -> ClusterDirectory.exists(workingDirectory.resolve(name)))
                .forEach(name -> runWex("cluster stop --dir " + name));
    }

    @Test
    void shouldOpenBothSitesAndFinishTheDayAtTheStandby() {
        runWex("journal verify --dir D");
        runWex("journal verify --dir S");
        runWex("cluster start --dir D");
        runWex("cluster start --dir S");
        assertThat(runWex("order reports --dir D --session 3")).isEqualTo(readExpectedText("current/reports.txt"));
        assertExportedTrades("D", CURRENT_DAY, "current");
        assertPastDay("D");
        assertPastDay("S");

        assertThat(runWex("cluster promote --timeout 120 --dir S")).contains("open orders are kept");

        assertExportedTrades("S", CURRENT_DAY, "current");
        assertWaitingOrdersTradeAtTheClose("S");
        runWex("journal verify --dir S");
        assertThat(runWex("check O1 --dir D/days/" + PAST_DAY)).contains("against 3 journals", "Safety: clean");
        assertThat(runWex("check O2 --dir S")).contains("against 3 journals", "Safety: clean");
    }

    @Test
    void shouldRestoreTheBackup() throws IOException {
        Files.createDirectory(workingDirectory.resolve("R"));
        for (String name : List.of("cluster.secret", "credentials.csv", "operators.csv")) {
            Files.copy(workingDirectory.resolve("D/" + name), workingDirectory.resolve("R/" + name));
        }

        runWex("cluster restore --from B --dir R --keep-open-orders" + allocatePorts());

        assertExportedTrades("R", CURRENT_DAY, "current");
        assertWaitingOrdersTradeAtTheClose("R");
    }

    private void assertPastDay(String site) {
        assertExportedTrades(site, PAST_DAY, "past");
        assertThat(runWex("order reports --session 3 --dir " + site + "/days/" + PAST_DAY))
                .isEqualTo(readExpectedText("past/reports.txt"));
    }

    private void assertExportedTrades(String site, String day, String expectedDirectory) {
        List<Path> files = runWex("admin export-trades --dir " + site + " --day " + day)
                .lines()
                .map(workingDirectory::resolve)
                .toList();
        assertThat(files)
                .hasSize(4)
                .allSatisfy(file ->
                        assertThat(file).hasContent(readExpectedText(expectedDirectory + "/" + file.getFileName())));
    }

    private void assertWaitingOrdersTradeAtTheClose(String site) {
        runWex("admin resume --market --dir " + site);
        runWex("admin close --dir " + site);
        assertThat(runWex("order reports --session 3 --dir " + site))
                .startsWith(readExpectedText("current/reports.txt"))
                .contains(CLOSING_FILL);
    }

    private String readExpectedText(String name) {
        return TextFiles.read(workingDirectory.resolve("E/" + name));
    }
}
