package com.wakefield.wex.system.commands;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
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
    private static final int RECOVERY_COUNT = 3;
    private static final int GROUP_SIZE = 3;
    private static final List<String> DIRECTORIES = List.of("D", "desk-1", "desk-2");

    private static final List<KillStep> CONFIG_STEPS =
            List.of(KillStep.NONE, KillStep.DRAFTED, KillStep.ACCEPTED, KillStep.STORED, KillStep.EXPORTING);
    private static final List<KillStep> TOPOLOGY_STEPS =
            List.of(KillStep.NONE, KillStep.DRAFTED, KillStep.ACCEPTED, KillStep.STORED, KillStep.STARTED);
    private static final Map<String, List<KillStep>> MAINTENANCE_STEPS = Map.of(
            "add-node", TOPOLOGY_STEPS,
            "replace", TOPOLOGY_STEPS,
            "recover-partition", List.of(KillStep.NONE, KillStep.PREPARED, KillStep.MOVED, KillStep.RESUMING),
            "restart", List.of(KillStep.NONE, KillStep.LEAVING, KillStep.STARTED),
            "drain", List.of(KillStep.NONE, KillStep.LEAVING),
            "handover", List.of(KillStep.NONE, KillStep.LEAVING));

    private final Random random = new Random(Long.parseLong(System.getenv().getOrDefault("WEX_COMMAND_SEED", "1")));

    private enum KillStep {
        NONE,
        DRAFTED,
        ACCEPTED,
        STORED,
        EXPORTING,
        LEAVING,
        STARTED,
        PREPARED,
        MOVED,
        RESUMING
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

    @Test
    void shouldApplyEveryMaintenanceCommandAndKeepTheBook() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\n");
        createCluster("--gateways 2 --sessions 3 --symbols listed.csv --set reserved_orders=1000");
        copyClusterDirectory("desk-1");
        copyClusterDirectory("desk-2");
        runWex("order enter --dir D --session 1 buy 1 ACME 10");
        String addGateway = "add-node gateway-2 --kind gateway" + allocatePorts();

        runInGroups(addGateway, addGateway, "add-node gateway-3 --kind gateway" + allocatePorts());
        runInGroups(
                "drain gateway-0",
                "drain replica-0-0",
                "restart gateway-1",
                "halt ACME",
                "disable-member member-2",
                "add-operator second");
        waitForNodes(2, hasField("ready", false).and(hasField("role", "down").negate()));
        runInGroups("restart gateway-0", "restart --kind gateway", "restart replica-0-0");

        destroyNode(findNodes(hasField("name", "replica-0-1")).get(0));
        String replace = "replace replica-0-1 --new-host 127.0.0.2";
        runInGroups(replace, replace, "remove-operator second");
        waitForNodes(7, hasField("ready", true));
        runInGroups(
                "restart replica-0-0",
                "restart replica-0-2",
                "handover --partition 0",
                "resume ACME",
                "enable-member member-2",
                "open");
        runInGroups("publish-config", "list-symbol NEW 10", "restart replica-0-1");

        waitForNodes(7, hasField("ready", true));
        for (String directory : DIRECTORIES) {
            runWex("admin status --operator admin --dir " + directory);
            assertThat(ClusterDirectory.load(workingDirectory.resolve(directory)))
                    .isEqualTo(loadClusterConfig());
            assertThat(workingDirectory.resolve(directory + "/operators.csv"))
                    .content()
                    .doesNotContain("second");
        }
        assertThat(loadClusterConfig().getReplicas(0).get(1).host()).isEqualTo("127.0.0.2");
        runWex("order enter --dir D --session 1 buy 1 NEW 10");
        assertThat(runWex("order enter --dir D --session 2 sell 1 ACME 10")).contains("filled ");
    }

    @Test
    void shouldApplyEachRecoveryOnceAndKeepTheTrades() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\nZETA,10\n");
        createCluster("--partitions 2 --sessions 3 --symbols listed.csv --set reserved_orders=1000");
        copyClusterDirectory("desk-1");
        copyClusterDirectory("desk-2");
        runWex("order enter --dir D --session 1 buy 1 ZETA 10");

        for (int number = 1; number <= RECOVERY_COUNT; number++) {
            runWex("order enter --dir D --session 1 buy 2 ACME 10");
            runWex("order enter --dir D --session 2 sell 1 ACME 10");
            // A recovery may void the last entries before the crash, which must not be those of the trade.
            runWex("admin resume --dir D ZETA");
            killNodes(findNodes(hasField("partition", 0)));
            String report =
                    runWex("admin recover-partition --dir D --partition 0").strip();
            String recover =
                    "recover-partition --partition 0 --void-tail " + report.substring(report.lastIndexOf("--confirm"));

            // The failures are repeated in this order, so the third command finds partition 0 running.
            runTogether(List.of(recover, recover, "add-member added-" + number)).forEach(this::repeatCommand);

            waitForNodes(7, hasField("ready", true));
            assertThat(runWex("admin audit --dir D")).containsOnlyOnce("--confirm " + number + ":");
            assertThat(runWex("order enter --dir D --session 2 sell 1 ACME 10 --time-in-force ioc"))
                    .containsPattern("symbol_sequence=" + number + "\\d{11}")
                    .doesNotContain("filled ");
            assertThat(loadClusterConfig().accounts())
                    .filteredOn(Account::member, "added-" + number)
                    .hasSize(2);
        }

        assertThat(runWex("order enter --dir D --session 2 sell 1 ZETA 10")).contains("filled ");
        Path tradesFile = workingDirectory.resolve(runWex("admin close --dir D").strip());
        assertThat(tradesFile).content().hasLineCount(RECOVERY_COUNT + 2);
        assertThat(runWex("check --dir D")).contains("Result: clean");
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
            runTogether(shuffled.subList(index, index + GROUP_SIZE)).forEach(this::repeatCommand);
        }
    }

    private void repeatCommand(Invocation failure) {
        WexProcess repeat = startRepeat(failure);
        if (failure.arguments.equals("publish-config") && repeat.waitForExit() != 0) {
            // Another change came first, possibly an interrupted one that this repeat has finished.
            repeat.expectFailure("was outdated and has been updated");
            repeat = startRepeat(failure);
        }
        if (failure.arguments.startsWith("replace") && repeat.waitForExit() != 0) {
            // An earlier attempt has started the replacement.
            repeat.expectFailure("only a node that is down can be replaced");
        } else {
            repeat.expectSuccess();
        }
    }

    /** Returns the invocations that have failed or were killed. */
    private List<Invocation> runTogether(List<String> commands) {
        ClusterConfig oldConfig = loadClusterConfig();
        List<Invocation> invocations = new ArrayList<>();
        for (String arguments : commands) {
            String name = arguments.split(" ", 2)[0];
            boolean startsNodes = name.matches("add-node|replace|restart|recover-partition");
            String directory = startsNodes ? "D" : DIRECTORIES.get(random.nextInt(DIRECTORIES.size()));
            List<KillStep> killSteps = MAINTENANCE_STEPS.getOrDefault(name, CONFIG_STEPS);
            KillStep killStep = killSteps.get(random.nextInt(killSteps.size()));
            invocations.add(new Invocation(
                    arguments,
                    directory,
                    killStep,
                    System.currentTimeMillis(),
                    startWex("admin " + arguments + " --operator admin --timeout 8 --dir " + directory)));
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
            // A node logs each request that takes it out of service.
            case LEAVING -> hasNewEntry(workingDirectory.resolve("D/logs"), ".*", invocation);
            case STARTED -> hasNewEntry(workingDirectory.resolve("D/run"), ".*", invocation);
            case PREPARED ->
                hasNewEntry(workingDirectory.resolve("D/data/replica-0-0"), "replaced-by\\.txt", invocation);
            case MOVED -> hasNewEntry(workingDirectory.resolve("D/data"), ".*before-recovery-.*", invocation);
            case RESUMING -> hasNewEntry(workingDirectory.resolve("D/logs"), "replica-0-.*", invocation);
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
        return startWex("admin " + invocation.arguments + " --operator admin --dir " + invocation.directory);
    }
}
