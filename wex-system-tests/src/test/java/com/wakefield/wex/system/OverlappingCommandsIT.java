package com.wakefield.wex.system;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDay;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.Listing;
import com.wakefield.wex.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs operators' commands at the same time from several copies of the directory, kills some, and repeats those that
 * did not succeed. The seed selects the groups, the copies and the steps at which commands die; the interleaving is the
 * machine's. WEX_COMMAND_SEED selects another seed.
 */
class OverlappingCommandsIT extends SystemTestBase {
    private static final int DAY_COUNT = 3;
    private static final int GROUP_SIZE = 3;
    private static final List<String> DIRECTORIES = List.of("D", "desk-1", "desk-2");

    private final Random random = new Random(Long.parseLong(System.getenv().getOrDefault("WEX_COMMAND_SEED", "1")));

    private enum KillStep {
        NONE,
        DRAFTED,
        ACCEPTED,
        STORED,
        EXPORTING
    }

    private record Invocation(
            String arguments, String directory, KillStep killStep, long startTimeMs, WexProcess process) {}

    @Test
    void shouldApplyEveryCommandAndBeginEachDayOnce() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\nZETA,10\n");
        createCluster("--partitions 2 --sessions 3 --symbols listed.csv --set reserved_orders=1000");
        copyClusterDirectory("desk-1");
        copyClusterDirectory("desk-2");
        List<Long> pids = findPids();

        for (int dayNumber = 1; dayNumber <= DAY_COUNT; dayNumber++) {
            changeOpenMarket(dayNumber);
            closeAndBeginNextDay(dayNumber);
            runWex("admin open --dir D");
            assertChangesInForce(dayNumber);
            assertThat(findPids()).isEqualTo(pids);
        }
    }

    private void changeOpenMarket(int dayNumber) {
        runInGroups(
                "list-symbol OLD" + dayNumber + " 10",
                "list-symbol GONE" + dayNumber + " 10",
                "add-member staying-" + dayNumber,
                "add-member staying-" + dayNumber,
                "add-member leaving-" + dayNumber,
                "set-collar ZETA --percent " + dayNumber);
        runInGroups("halt OLD" + dayNumber, "kill-switch staying-" + dayNumber, "disable-member leaving-" + dayNumber);
        runWex("order enter --dir D --session 1 buy 1 GONE" + dayNumber + " 10");
        runWex("order enter --dir D --session 2 sell 1 GONE" + dayNumber + " 10");
    }

    private void closeAndBeginNextDay(int dayNumber) {
        int tradingDay = loadClusterConfig().tradingDay();
        runInGroups("close", "close", "close");
        runInGroups(
                "rename-symbol OLD" + dayNumber + " NEW" + dayNumber,
                "rename-symbol OLD" + dayNumber + " NEW" + dayNumber,
                "delist-symbol GONE" + dayNumber,
                "remove-member leaving-" + dayNumber,
                "set-reference-price ACME " + dayNumber,
                "rotate-credential native-2");

        String nextDay = "next-day " + ClusterDay.parseDate(tradingDay).plusDays(1);
        String setLimits = "set-limits member-3 --max-order-quantity " + dayNumber;
        List<Invocation> failures = runTogether(List.of(nextDay, nextDay, setLimits));
        for (Invocation failure : failures) {
            if (failure.arguments.equals(setLimits)) {
                runWex("admin status --dir " + failure.directory);
            }
            WexProcess repeat = startRepeat(failure);
            if (repeat.waitForExit() != 0) {
                repeat.expectFailure("the limits of member-3", "Run 'wex admin publish-config'");
                runWex("admin publish-config --dir D");
                startRepeat(failure).expectSuccess();
            }
        }

        assertThat(DIRECTORIES.stream()
                        .map(name -> workingDirectory.resolve(name + "/days/" + tradingDay + "/trades.csv"))
                        .filter(Files::exists))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file).content().hasLineCount(2));
    }

    private void assertChangesInForce(int dayNumber) {
        for (String directory : DIRECTORIES) {
            WexProcess status = startWex("admin status --dir " + directory).expectSuccess();
            assertThat(status.readErrors()).doesNotContain("differ");
            assertThat(status.readOutput()).containsOnlyOnce("NEW" + dayNumber);
            assertThat(status.readOutput().lines().skip(1)).allMatch(row -> row.contains("staying-" + dayNumber));
            assertThat(ClusterDirectory.load(workingDirectory.resolve(directory)))
                    .isEqualTo(loadClusterConfig());
        }
        ClusterConfig config = loadClusterConfig();
        Map<String, Listing> listings = config.listings().stream().collect(toMap(Listing::symbol, listing -> listing));
        assertThat(config.day().dayCounter()).isEqualTo(dayNumber + 1);
        assertThat(listings).hasSize(2 + dayNumber);
        assertThat(listings.get("ACME").referencePrice()).isEqualTo(dayNumber * 1_0000);
        assertThat(listings.get("ZETA").collarBasisPoints()).isEqualTo(dayNumber * 100);
        assertThat(config.getMemberRules()).doesNotContainKey("leaving-" + dayNumber);
        assertThat(config.getMemberRules().get("member-3").maxOrderQuantity()).isEqualTo(dayNumber);
        assertThat(config.accounts())
                .filteredOn(Account::member, "staying-" + dayNumber)
                .hasSize(2);
    }

    private void runInGroups(String... commands) {
        List<String> shuffled = new ArrayList<>(List.of(commands));
        Collections.shuffle(shuffled, random);
        for (int index = 0; index < shuffled.size(); index += GROUP_SIZE) {
            runTogether(shuffled.subList(index, index + GROUP_SIZE))
                    .forEach(failure -> startRepeat(failure).expectSuccess());
        }
    }

    /** Returns the invocations that have failed or were killed. */
    private List<Invocation> runTogether(List<String> commands) {
        ClusterConfig oldConfig = loadClusterConfig();
        List<Invocation> invocations = new ArrayList<>();
        for (String arguments : commands) {
            String directory = DIRECTORIES.get(random.nextInt(DIRECTORIES.size()));
            KillStep killStep = KillStep.values()[random.nextInt(KillStep.values().length)];
            invocations.add(new Invocation(
                    arguments,
                    directory,
                    killStep,
                    System.currentTimeMillis(),
                    startWex("admin " + arguments + " --timeout 8 --dir " + directory)));
        }
        await("exit of " + commands)
                .atMost(Duration.ofMinutes(10))
                .dontCatchUncaughtExceptions()
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    invocations.stream()
                            .filter(invocation -> hasReachedKillStep(invocation, oldConfig))
                            .forEach(
                                    invocation -> invocation.process.getHandle().destroyForcibly());
                    return invocations.stream()
                            .noneMatch(
                                    invocation -> invocation.process.getHandle().isAlive());
                });
        return invocations.stream()
                .filter(invocation -> invocation.process.waitForExit() != 0)
                .toList();
    }

    private boolean hasReachedKillStep(Invocation invocation, ClusterConfig oldConfig) {
        Path directory = workingDirectory.resolve(invocation.directory);
        return switch (invocation.killStep) {
            case NONE -> false;
            case DRAFTED -> hasNewEntry(directory, "config\\.draft.*", invocation);
            case ACCEPTED -> hasNewEntry(workingDirectory.resolve("D"), "config\\.accepted-by-.*", invocation);
            case STORED -> hasNewEntry(workingDirectory.resolve("D"), "config\\.published", invocation);
            case EXPORTING ->
                hasNewEntry(directory.resolve("days/" + oldConfig.tradingDay()), "export-.*|audit.*", invocation);
        };
    }

    private static boolean hasNewEntry(Path directory, String namePattern, Invocation invocation) {
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Arrays::stream)
                .anyMatch(file -> file.getName().matches(namePattern) && file.lastModified() > invocation.startTimeMs);
    }

    private WexProcess startRepeat(Invocation invocation) {
        return startWex("admin " + invocation.arguments + " --dir " + invocation.directory);
    }
}
