package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.admin.ConfigOperations;
import com.wakefield.wex.cli.Wex;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.market.RenamedSymbolsFile.Rename;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.protocol.control.ReservedCommandIds;
import com.wakefield.wex.server.MaintenanceOperations;
import com.wakefield.wex.system.NodeLogs;
import com.wakefield.wex.system.Sockets;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that fail halfway or are repeated. Exit status 0 must mean that the work is done. */
class InterruptedCommandsIT extends SystemTestBase {
    private LocalDate firstDay;

    @Test
    void shouldCarryChangesAfterTheEndOfTheDayIntoTheNextAndFinishItsResize() {
        startCluster(1);
        runAdmin("halt ACME");
        runAdmin("close");
        endDayInJournal();
        // As by a listing and a rename that began before the end of the day.
        try (AdminClient client = createClient()) {
            List<Listing> listings = client.getConfig().listings();
            client.publishConfig(draft -> {
                        SymbolsFile.write(
                                draft.path().resolve(SymbolsFile.NAME),
                                List.of(
                                        listings.get(0).withSymbol("BOLT"),
                                        listings.get(1),
                                        listings.get(1).withSymbol("NEWCO")));
                        RenamedSymbolsFile.write(draft.path(), List.of(new Rename("ACME", "BOLT", true)));
                    })
                    .requireComplete();
        }

        String nextDay = "next-day " + firstDay.plusDays(1) + " --partitions 2" + allocatePorts();
        runAdmin(nextDay);
        killNodes(findNodes(hasField("name", "replica-1-1").or(hasField("name", "replica-1-2"))));
        runAdmin(nextDay);

        runAdmin("open");
        startWex("order enter --dir D buy 1 BOLT 10").expectFailure("halted");
    }

    @Test
    void shouldRefuseChangesWithoutPublishingThemOnceTheDayHasEnded() {
        startCluster(1);
        runAdmin("close");
        endDayInJournal();
        long revision = loadClusterConfig().revision();

        for (String command : List.of(
                "set-reference-price ACME 4",
                "rename-symbol ACME BOLT",
                "delist-symbol ZETA",
                "add-member added",
                "remove-member member-3")) {
            startAdmin(command + " --timeout 20").expectFailure("nothing has changed", "has ended");
        }

        assertThat(loadClusterConfig().revision()).isEqualTo(revision);
    }

    @Test
    void shouldRefuseMarketCommandsWithoutRetriesOnceTheDayHasEnded() {
        startCluster(1);
        runAdmin("close");
        endDayInJournal();

        for (String command : List.of("open", "close", "halt ACME", "resume --market", "kill-switch member-1")) {
            WexProcess process = startAdmin(command + " --timeout 3600");
            process.expectFailure("has ended in partitions [0]", "wex admin next-day");
            assertThat(process.readErrors()).doesNotContain("when they have a primary");
        }
    }

    @Test
    void shouldAuditOrRefuseARotationAfterTheEndOfTheDay() {
        startCluster(1);
        runAdmin("close");
        endDayInJournal();
        Path auditFile =
                workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/audit.txt");
        Path credentialsFile = workingDirectory.resolve("D/credentials.csv");
        String oldCredentials = TextFiles.read(credentialsFile);

        // On a crowded host, an attempt can time out before it publishes.
        WexProcess.waitUntil("a published or refused rotation", () -> {
            WexProcess rotation = startAdmin("rotate-credential native-1 --timeout 5");
            rotation.waitForExit();
            String errors = rotation.readErrors();
            return !TextFiles.read(credentialsFile).equals(oldCredentials)
                    || (errors.contains("nothing has changed") && errors.contains("has ended"));
        });
        runAdmin("next-day " + firstDay.plusDays(1));

        runAdmin("open");
        enterFirstOrder("order enter --dir D --session native-1 buy 1 ACME 10");
        boolean isRotated = !TextFiles.read(credentialsFile).equals(oldCredentials);
        String auditTrails = TextFiles.read(auditFile) + runAdmin("audit");
        assertThat(auditTrails.contains("rotate-credential"))
                .as("the audit trails of both days, after a rotation that took %s", isRotated ? "effect" : "no effect")
                .isEqualTo(isRotated);
    }

    @Test
    void shouldCompleteAndAuditRevocationsEditsAndMaintenanceAfterTheEndOfTheDay() {
        startCluster(1);
        runAdmin("close");
        endDayInJournal();
        Path auditFile =
                workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/audit.txt");
        Path symbolsFile = workingDirectory.resolve("D/symbols.csv");
        TextFiles.write(symbolsFile, TextFiles.read(symbolsFile) + "NEWCO,5,1,0\n");
        List<String> commands = List.of(
                "publish-config",
                "rotate-credential native-1",
                "disable-member member-2",
                "restart gateway-0",
                "add-operator second",
                "remove-operator second");

        commands.forEach(command -> runAdmin(command + " --operator admin"));
        runAdmin("next-day " + firstDay.plusDays(1));

        assertThat(auditFile).content().containsSubsequence(commands);
        assertThat(runAdmin("status")).contains("member-2");
        runAdmin("open");
        enterFirstOrder("order enter --dir D --session native-1 buy 1 NEWCO 5");
    }

    @Test
    void shouldJournalAPublishedChangeOnTheDayThatHasOvertakenIt() throws IOException {
        startCluster(2);
        runAdmin("close");
        copyClusterDirectory("desk");
        // After this crash, two replicas of each partition store the change, but none becomes a primary to journal it.
        killNodes(findNodes(node -> node.get("name").asText().matches("replica-.-[01]")));
        for (String name : List.of("replica-0-1", "replica-1-1")) {
            WexProcess replica = startWex("node --dir D --name " + name);
            replica.waitWhileRunning(() -> replica.readErrors().contains("loaded the state"));
        }
        WexProcess command = startWex("admin disable-member member-2 --dir desk --timeout 600");
        command.waitWhileRunning(() -> command.readErrors().contains("these nodes get the change only"));
        List<JsonNode> commandProcess =
                List.of(parseJson("{\"pid\": " + command.getHandle().pid() + "}"));
        sendSignal("STOP", commandProcess);
        runWex("cluster start --dir D");
        runAdmin("next-day " + firstDay.plusDays(1));

        sendSignal("CONT", commandProcess);

        command.expectSuccess();
        assertThat(runAdmin("audit")).containsPattern("admin +- +disable-member member-2");
        assertThat(runAdmin("status").lines().skip(1)).allMatch(row -> row.contains("member-2"));
    }

    @Test
    void shouldFailAnOvertakenCommandThatAnAddedPartitionLacks() {
        startCluster(1);
        runAdmin("disable-member member-3");
        runAdmin("close");

        expectFailureIfOvertakenAndRepeat("enable-member member-3", " --partitions 2" + allocatePorts());

        assertThat(runAdmin("status")).doesNotContain("member-3");
    }

    @Test
    void shouldFailAnOvertakenReferencePriceThatTheNewDayLacks() {
        startCluster(1);
        runWex("order enter --dir D --session 1 buy 1 ACME 12");
        runWex("order enter --dir D --session 2 sell 1 ACME 12");
        runAdmin("close");

        expectFailureIfOvertakenAndRepeat("set-reference-price ACME 10", "");

        runAdmin("open");
        assertThat(workingDirectory.resolve("D/symbols.csv")).content().contains("ACME,10.00,");
    }

    @Test
    void shouldUnblockAReturningMemberInAPartitionThatMissedTheFirstAttempt() {
        startCluster(2);
        runAdmin("close");
        runAdmin("remove-member member-3");
        killNodes(findNodes(hasField("partition", 1)));
        startAdmin("add-member member-3 --timeout 3").expectFailure("wex: ");
        runWex("cluster start --dir D");

        runAdmin("add-member member-3");

        assertThat(runAdmin("status")).doesNotContain("member-3");
        runAdmin("kill-switch member-3");
        runAdmin("add-member member-3");
        assertThat(runAdmin("status").lines().skip(1)).allMatch(row -> row.contains("member-3"));
    }

    @Test
    void shouldCompareASlowPartitionBeforeOpeningIt() throws IOException, InterruptedException {
        startCluster(2);
        runAdmin("close");
        SymbolsFile.write(
                workingDirectory.resolve("D/symbols.csv"),
                loadClusterConfig().listings().stream()
                        .map(listing -> listing.partition() == 1 ? listing.withReferencePrice(2_0000) : listing)
                        .toList());
        List<JsonNode> slowNodes = findNodes(hasField("partition", 1));

        sendSignal("STOP", slowNodes);
        WexProcess open = startAdmin("open --timeout 300");
        open.waitWhileRunning(() -> slowNodes.stream().anyMatch(node -> Sockets.isConnectedToAdmin(open, node)));
        Thread.sleep(5_000);
        sendSignal("CONT", slowNodes);

        open.expectFailure("the matchers differ from the files");
        assertThat(runAdmin("status").lines().skip(1)).allMatch(row -> row.contains("closed"));
    }

    @Test
    void shouldOpenHealthyPartitionsWhileItWaitsForAnother() {
        startCluster(2);
        runAdmin("close");
        killNodes(findNodes(hasField("partition", 1)));

        long startNs = System.nanoTime();
        WexProcess open = startAdmin("open --timeout 300");
        open.waitWhileRunning(() -> startAdmin("status --timeout 3")
                .expectFailure("wex: ")
                .readOutput()
                .contains(" open "));
        assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                .as("the time until partition 0 is open")
                .isLessThan(Duration.ofSeconds(300));
        runWex("cluster start --dir D");

        open.expectSuccess();
        assertThat(runAdmin("audit")).containsPattern("admin +- +open\n");
    }

    @Test
    void shouldApplyTheHaltOfARenamedSymbolOnceAndToNoOtherSymbol() {
        startCluster(1);
        runAdmin("halt ACME");
        runAdmin("close");
        runAdmin("rename-symbol ACME BOLT");
        assertThat(runAdmin("status")).contains("BOLT");
        runAdmin("resume BOLT");

        runAdmin("rename-symbol ACME BOLT");
        startAdmin("rename-symbol ACME ZETA").expectFailure("ZETA is already listed");
        runAdmin("list-symbol ACME 10");

        assertThat(runAdmin("status")).doesNotContain("ACME", "BOLT", "ZETA");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPassAHaltThatFollowsAnInterruptedRenameToTheNewSymbol(boolean changesPartition) {
        startCluster(changesPartition ? 2 : 1);
        runAdmin("close");
        publishRenameToDelistedSymbol(false);

        runAdmin("halt ACME");
        runAdmin("rename-symbol ACME ZETA");
        runAdmin("open");

        startWex("order enter --dir D buy 1 ZETA 10").expectFailure("halted");
    }

    @Test
    void shouldPassAResumptionThatFollowsAnInterruptedRenameToAnotherPartition() {
        startCluster(2);
        runAdmin("halt ACME");
        runAdmin("close");
        publishRenameToDelistedSymbol(true);

        runAdmin("resume ACME");
        runAdmin("rename-symbol ACME ZETA");

        assertThat(runAdmin("status")).doesNotContain("ZETA");
    }

    @Test
    void shouldDiscardADelistingThatOneReplicaAcceptedBeforeTheOpen() {
        startCluster(1);
        runAdmin("close");
        ConfigStore store = new ConfigStore(workingDirectory.resolve("D"));
        ConfigVersion version = store.loadPublishedVersion();
        ConfigFiles proposal = store.editFiles(
                version.files(),
                version.getRevision() + 1,
                draft -> SymbolsFile.write(
                        draft.path().resolve(SymbolsFile.NAME),
                        version.config().listings().subList(0, 1)));
        try (AdminClient client = createClient()) {
            List<NodeConfig> acceptors = version.config().getReplicas(0).subList(2, 3);
            client.callNodes(acceptors, ConfigOperations.RESERVE, new ConfigOperations.Revision(proposal.revision()));
            assertThat(client.callNodes(acceptors, ConfigOperations.ACCEPT, proposal)
                            .replies()
                            .values())
                    .containsExactly(new ConfigOperations.Vote(true, proposal.revision()));
        }
        killNodes(findNodes(hasField("name", "replica-0-2")));
        runAdmin("open");
        runWex("cluster start --dir D");

        runAdmin("rotate-credential native-2");

        assertThat(loadClusterConfig().listSymbols()).containsExactly("ACME", "ZETA");
    }

    @Test
    void shouldAuditAllOfALongCommandLine() {
        createCluster("--sessions 1 --set reserved_orders=1000");
        List<String> symbols = loadClusterConfig().listSymbols();

        runAdmin("halt " + String.join(" ", symbols));

        assertThat(runAdmin("audit").split("\\s+")).containsSubsequence(symbols.toArray(String[]::new));
    }

    @Test
    void shouldGiveAReplacementTheGenerationOfARepeatThatOverlappedItsStart() {
        startCluster(1);
        Predicate<JsonNode> isReplacement = hasField("name", "replica-0-1");
        JsonNode pid = findNodes(isReplacement).get(0).get("pid");
        try (AdminClient client = createClient()) {
            client.publishConfig(draft -> draft.clusterFile()
                            .withNodes(draft.getNodes().stream()
                                    .map(node -> new NodeConfig(
                                            node.name(),
                                            node.kind(),
                                            node.host(),
                                            node.ports(),
                                            node.partition(),
                                            node.tier(),
                                            node.name().equals("replica-0-1") ? 2 : 1))
                                    .toList())
                            .write(draft.path().resolve(ClusterFile.NAME)))
                    .requireComplete();
        }

        runAdmin("restart replica-0-0 --timeout 300 --start-timeout 120");

        waitForNodes(1, isReplacement.and(hasField("ready", true)).and(hasField("pid", pid)));
    }

    @Test
    void shouldReturnTwoDrainedReplicasToService() {
        startCluster(1);
        runAdmin("drain replica-0-1");
        runAdmin("drain replica-0-2");

        runAdmin("restart replica-0-1 replica-0-2");

        waitForNodes(4, hasField("ready", true));
    }

    @Test
    void shouldNotRestartAReplicaWhileAnotherCommandIsAboutToRestartItsPeer() {
        startCluster(1);
        try (AdminClient client = createClient()) {
            Runnable announce = () -> client.callNodes(
                    client.getConfig().getReplicas(0).subList(1, 2),
                    MaintenanceOperations.ANNOUNCE,
                    new MaintenanceOperations.Announcement(1));
            announce.run();

            WexProcess restart = startAdmin("restart replica-0-2 --timeout 20");
            WexProcess.waitUntil("the end of the restart", () -> {
                announce.run();
                return !restart.getHandle().isAlive();
            });

            restart.expectFailure("another command is restarting or draining replica-0-1");
        }
    }

    @Test
    void shouldBeginADateAgainWithUnusedReportSequences() {
        startCluster(1);
        runAdmin("close");
        runAdmin("next-day " + firstDay.plusDays(2));
        startWex("order enter --dir D buy 1 ACME 10").expectFailure("market-closed");

        for (int repeatCount = 1; repeatCount <= 2; repeatCount++) {
            runAdmin("next-day " + firstDay.plusDays(1));
            runAdmin("next-day " + firstDay.plusDays(2));
        }

        runAdmin("open");
        assertThat(runWex("order enter --dir D buy 1 ACME 10")).containsPattern("symbol_sequence=2\\d{11}");
        assertThat(runWex("order reports --dir D")).startsWith("notice ").contains("accepted ");
        assertThat(runWex("check --dir D")).contains("Result: clean");
    }

    @Test
    void shouldNotConfirmTheHaltOfASymbolThatNoJournalLists() {
        startCluster(1);
        try (AdminClient client = createClient()) {
            client.publishConfig(draft -> {
                        Path file = draft.path().resolve(SymbolsFile.NAME);
                        TextFiles.write(file, TextFiles.read(file) + "NEWCO,5,1,0\n");
                    })
                    .requireComplete();
        }

        startAdmin("halt NEWCO").expectFailure("[NEWCO] are not halted");
        WexProcess.waitUntil(
                "the primary's error",
                () -> NodeLogs.mergeTails(workingDirectory).contains("the matcher differs from the published files"));
        runAdmin("publish-config");
        runAdmin("halt NEWCO");
    }

    @Test
    void shouldUndoARefusedEditThatNodesWithoutAPublishedCopyStartedOn() {
        startCluster(2);
        runWex("cluster stop --dir D");
        Path file = workingDirectory.resolve("D/symbols.csv");
        String text = TextFiles.read(file);
        SymbolsFile.write(file, Listings.assignPartitions(loadClusterConfig().listings(), 1));
        IoUtil.delete(workingDirectory.resolve("D/config.published").toFile(), false);
        startWex("cluster start --dir D").expectFailure("undo that edit");
        startAdmin("rotate-credential native-1").expectFailure("in another partition than its book");

        TextFiles.write(file, text);
        runAdmin("publish-config");

        assertThat(startAdmin("status").expectSuccess().readErrors()).doesNotContain("warning");
    }

    @Test
    void shouldRecordTheDataRootOfAReplicaThatWasDownAtTheNextDay() throws IOException {
        startCluster(1);
        int endingDay = loadClusterConfig().tradingDay();
        runAdmin("close");
        killNodes(findNodes(hasField("name", "replica-0-2")));
        copyClusterDirectory("host");
        runWex("admin next-day --dir host " + firstDay.plusDays(1));

        WexProcess replica = startWex("node --dir host --data-root D/data --name replica-0-2");
        replica.waitWhileRunning(() -> replica.readErrors().contains("recovered in epoch"));

        assertThat(runWex("journal verify --name replica-0-2 --dir host/days/" + endingDay))
                .containsPattern("journal: [1-9]\\d* intact records");
    }

    @Test
    void shouldPublishAPasswordThatWasReplacedWhileTheClusterWasStopped() throws IOException {
        startCluster(1);
        copyClusterDirectory("desk");
        runWex("cluster stop --dir D");
        Path file = workingDirectory.resolve("D/credentials.csv");
        String oldPassword = loadClusterConfig().accounts().get(0).credentials().password();
        TextFiles.write(file, TextFiles.read(file).replace(oldPassword, "A2B3C4D5E6F7G8H9J2K3L4M5N6"));

        runWex("cluster start --dir D");
        runWex("admin status --dir desk");

        assertThat(workingDirectory.resolve("desk/credentials.csv")).content().doesNotContain(oldPassword);
    }

    @Test
    void shouldRejectTheOrdersOfASessionUntilItsInterruptedAdditionIsRepeated() {
        startCluster(1);
        runAdmin("kill-switch member-1");
        try (AdminClient client = createClient()) {
            client.publishConfig(draft -> {
                        Path file = draft.path().resolve("credentials.csv");
                        TextFiles.write(
                                file, TextFiles.read(file) + "99,member-1,native,added,A2B3C4D5E6F7G8H9J2K3L4M5N6\n");
                    })
                    .requireComplete();
        }

        // A new primary would journal the rules by itself.
        assertThat(startWex("order enter --dir D --session 99 buy 1 ACME 10")
                        .expectFailure("wex: ")
                        .readErrors())
                .containsAnyOf("session-rules-missing", "kill-switch");
        runAdmin("add-member member-1 --accounts native,native");
        startWex("order enter --dir D --session 99 buy 1 ACME 10").expectFailure("kill-switch");
    }

    private void startCluster(int partitionCount) {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\nZETA,10\n");
        createCluster("--sessions 3 --symbols listed.csv --set reserved_orders=1000 --partitions " + partitionCount);
        firstDay = ClusterDay.parseDate(loadClusterConfig().tradingDay());
    }

    /** Runs next-day when the command warns of a missed node, which it does after publishing and before journaling. */
    private void expectFailureIfOvertakenAndRepeat(String arguments, String nextDayOptions) {
        killNodes(findNodes(hasField("kind", "gateway")));
        StringWriter errors = new StringWriter();
        PrintWriter errorWriter = new PrintWriter(errors) {
            @Override
            public void println(String line) {
                super.println(line);
                if (line.startsWith("warning: these nodes")) {
                    runAdmin("next-day " + firstDay.plusDays(1) + nextDayOptions);
                }
            }
        };

        int status = Wex.createCommandLine()
                .setErr(errorWriter)
                .execute(("admin " + arguments + " --dir " + workingDirectory.resolve("D")).split(" "));

        assertThat(status).as(errors::toString).isNotZero();
        assertThat(errors.toString()).contains("repeat the command with --day");
        runAdmin(arguments + " --day " + firstDay.plusDays(1));
    }

    /** Does what a rename of ACME to ZETA does that is killed before it is journaled. */
    private void publishRenameToDelistedSymbol(boolean isHalted) {
        Listing renamed = loadClusterConfig().listings().get(1);
        runAdmin("delist-symbol ZETA");
        try (AdminClient client = createClient()) {
            client.publishConfig(draft -> {
                        SymbolsFile.write(draft.path().resolve(SymbolsFile.NAME), List.of(renamed));
                        RenamedSymbolsFile.write(draft.path(), List.of(new Rename("ACME", "ZETA", isHalted)));
                    })
                    .requireComplete();
        }
    }

    /** Does what a {@code next-day} does that is killed before it publishes the new day. */
    private void endDayInJournal() {
        try (AdminClient client = createClient()) {
            MarketOperations.Command command = new MarketOperations.Command(
                    ReservedCommandIds.END_OF_DAY, client.getConfig().tradingDay(), "end of day", 0, List.of());
            WexProcess.waitUntil(
                    "the end of the day",
                    () -> !client.callNodes(client.getConfig().getReplicas(0), MarketOperations.EXECUTE, command)
                            .replies()
                            .isEmpty());
        }
    }

    private AdminClient createClient() {
        ConfigVersion version = new ConfigStore(workingDirectory.resolve("D")).loadPublishedVersion();
        return new AdminClient(version, version.operators().get(0), Duration.ofMinutes(1));
    }

    private WexProcess startAdmin(String arguments) {
        return startWex("admin " + arguments + " --dir D");
    }

    private String runAdmin(String arguments) {
        return startAdmin(arguments).expectSuccess().readOutput();
    }
}
