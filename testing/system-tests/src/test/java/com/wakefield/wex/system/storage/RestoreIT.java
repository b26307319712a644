package com.wakefield.wex.system.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.ConfigStore;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.system.QuickFixMember;
import com.wakefield.wex.system.WexProcess;
import com.wakefield.wex.system.storage.RecordingMember.Received;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.Side;

class RestoreIT extends DisasterTestBase {
    private static final List<String> SECRET_NAMES = List.of("cluster.secret", "credentials.csv", "operators.csv");
    private static final String RESTORE = "cluster restore --from B --dir D";

    @Test
    void shouldTradeOnFromABackupUnderLoadAndNameEveryLostReport() throws IOException, ConfigError {
        createCluster(CLUSTER + " --publishers 1 --relays 1");
        try (RecordingMember member = startMember("D")) {
            List<Received> reportsBeforeBackup;
            List<Message> fixReports;
            try (QuickFixMember fixMember = startFixMember("D")) {
                WexProcess.waitUntil("the Logon", fixMember::isLoggedOn);
                fixMember.sendOrderUntilNotBusy("before", Side.BUY, 100);
                member.setTrading(true);
                WexProcess.waitUntil("a snapshot on each replica", this::hasSnapshots);
                reportsBeforeBackup = member.listReports();
                WexProcess backup = startWex("admin backup --dir D --output B");
                sendFixOrdersDuring(fixMember, backup);
                backup.expectSuccess();
                fixMember.sendOrderUntilNotBusy("lost", Side.BUY, 100);
                member.waitForFills();
                destroyCluster();
                fixReports = fixMember.getReports();
            }
            member.setTrading(false);

            runWex(RESTORE);
            WexProcess.waitUntil(
                    "both notices", () -> member.listReports(ReportType.NOTICE).size() == 2);
            assertThat(runWex("admin status --dir D")).contains("halted");
            assertThat(runWex("book BETA --dir D")).doesNotContain("9.00");
            assertThat(Files.readString(workingDirectory.resolve("D/logs/replica-0-0.log")))
                    .containsPattern("loaded the state at position [1-9]");
            runWex("admin resume --market --dir D");
            member.setTrading(true);
            member.waitForFills();

            assertSurvivingReportsAndNewIds(member, "D");
            assertThat(member.listSurvivingReports())
                    .containsAll(reportsBeforeBackup)
                    .hasSizeLessThan(member.listReports().size());
            assertFixSessionResets(fixReports, "D");
        }
        assertThat(runWex("admin audit --dir D")).contains("restore --from B");
        runWex("admin close --dir D");
        runWex("admin next-day --dir D "
                + ClusterDay.parseDate(loadClusterConfig().tradingDay()).plusDays(1));
    }

    @Test
    void shouldUseNewNumbersOnEachDayThatTheLostClusterHadBegunAfterItsBackup() throws IOException {
        createCluster("--sessions 4 --symbols symbols.csv");
        runWex("admin close --dir D");
        runWex("admin backup --dir D --output B");
        LocalDate backupDate = ClusterDay.parseDate(loadClusterConfig().tradingDay());
        List<LocalDate> dates = List.of(backupDate.plusDays(1), backupDate.plusDays(2));
        List<String> lostMatchIds =
                dates.stream().map(date -> tradeOnNextDay(date, 500)).toList();
        runWex("cluster stop --dir D");
        IoUtil.delete(workingDirectory.resolve("D/data").toFile(), false);
        copySecrets("L");
        ConfigFiles.read(workingDirectory.resolve("D")).write(workingDirectory.resolve("L"));

        runWex(RESTORE);

        runWex("admin status --dir L");
        assertThat(loadConfig("L").day()).isEqualTo(loadClusterConfig().day());
        for (int index = 0; index < dates.size(); index++) {
            String matchId = tradeOnNextDay(dates.get(index), 7);
            assertThat(matchId).isNotEqualTo(lostMatchIds.get(index));
            assertThat(runWex("order reports --dir D --session 1")).startsWith("notice");
            assertThat(workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay() + "/trades.csv"))
                    .content()
                    .contains(matchId);
        }
    }

    @Test
    void shouldReadOnlyTheLatestHistoryOfADayAfterAnOlderAndANewerBackupWereRestored() {
        createCluster("--sessions 4 --symbols symbols.csv");
        LocalDate firstDate = ClusterDay.parseDate(loadClusterConfig().tradingDay());
        runWex("admin close --dir D");
        runWex("admin backup --dir D --output B");
        runWex("admin next-day --dir D " + firstDate.plusDays(1));
        runWex("admin backup --dir D --output newer");
        restoreInPlace("B");
        LocalDate date = firstDate.plusDays(2);
        String voidMatchId = tradeOnNextDay(date, 500);
        int voidNumber = loadClusterConfig().getFirstRecoveryNumber();
        runWex("admin next-day --dir D " + date.plusDays(1));
        String inquiry = "admin find-order --dir D --order-id 1 --day " + date + " --member "
                + loadClusterConfig().accounts().get(0).member();
        assertThat(runWex(inquiry)).contains(voidMatchId);

        restoreInPlace("newer");

        startWex(inquiry).expectFailure("has made void");
        String matchId = tradeOnNextDay(date, 7);
        assertThat(loadClusterConfig().getFirstRecoveryNumber()).isGreaterThan(voidNumber);
        runWex("admin next-day --dir D " + date.plusDays(1));
        assertThat(runWex(inquiry)).contains(matchId).doesNotContain(voidMatchId);
    }

    @Test
    void shouldKeepOpenOrdersOnRequestAndLeaveTheOriginalAndItsArchiveAlone() throws IOException {
        createCluster("--sessions 4 --symbols symbols.csv");
        enterFirstOrder("order enter --dir D --session 1 buy 100 ACME 9.00");
        Path clusterFile = workingDirectory.resolve("D/cluster.toml");
        Files.writeString(
                clusterFile,
                "archive_root = \"" + workingDirectory.resolve("archive") + "\"\n" + Files.readString(clusterFile));
        runWex("admin publish-config --dir D");
        runWex("admin backup --dir D --output B");
        assertBackupHasNoSecrets();
        copySecrets("R");

        startWex("cluster restore --from B --dir R").expectFailure("nodes are running at the addresses of replica-0-0");
        startWex(RESTORE).expectFailure("a restore would overwrite this data");
        try {
            String rehearsal = "cluster restore --from B --dir R --keep-open-orders" + allocatePorts();
            runWex(rehearsal);
            runWex("admin resume --market --dir R");
            assertThat(runWex("order enter --dir R --session 2 sell 100 ACME 9.00"))
                    .contains("filled");
            assertThat(startWex(rehearsal).expectSuccess().readErrors()).contains("has already been restored");
            assertThat(runWex("order reports --dir R --session 1")).contains("kept_orders=1", "filled");
            runWex("load --dir R --output O --profile steady --rate 1000 --seconds 2 --no-warm-up");
            assertThat(runWex("check O --dir R")).contains("Result: clean");
        } finally {
            startWex("cluster stop --dir R").waitForExit();
        }
        assertThat(workingDirectory.resolve("R/data/replica-0-0/archive")).doesNotExist();
        assertThat(runWex("order reports --dir D --session 1")).doesNotContain("notice", "filled");
    }

    @Test
    void shouldRefuseADamagedOrForeignBackupByNameAndChangeNothing() throws IOException {
        createCluster("--sessions 4 --symbols symbols.csv");
        runWex("admin backup --dir D --output B");
        startWex("admin backup --dir D --output B").expectFailure("is already a backup");
        startWex("admin backup --dir D --output D").expectFailure("must be a new or empty directory");
        destroyCluster();
        Files.writeString(workingDirectory.resolve("hosts.txt"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n");
        runWex("cluster plan --dir F --hosts hosts.txt --sessions 4 --symbols symbols.csv" + allocatePorts());
        startWex("cluster restore --from B --dir F")
                .expectFailure("this is a backup of cluster", "F belongs to cluster");
        startWex("cluster restore --from B --dir E").expectFailure("cluster.secret", "a backup holds no secrets");

        Path journal = workingDirectory.resolve("B/partition-0/journal-0000000000000000.log");
        byte[] bytes = Files.readAllBytes(journal);
        bytes[bytes.length - 1] ^= 1;
        Files.write(journal, bytes);
        startWex(RESTORE).expectFailure(journal.getFileName() + ": the backup is damaged");
        Files.delete(journal);
        startWex(RESTORE).expectFailure(journal.getFileName() + ": the backup is damaged: this file is missing");
        Files.delete(workingDirectory.resolve("B/manifest.sha256"));
        startWex(RESTORE).expectFailure("did not finish it");
        assertThat(new FileSystemDisk(workingDirectory.resolve("D")).listEntries())
                .isEqualTo(SECRET_NAMES);
    }

    @Test
    void shouldFinishARestoreOntoOtherHostsThatWasKilledAtEachStep() throws IOException {
        createCluster("--sessions 4 --symbols symbols.csv");
        enterFirstOrder("order enter --dir D --session 1 buy 100 ACME 9.00");
        runWex("admin backup --dir D --output B");
        runWex("cluster stop --dir D");
        IoUtil.delete(workingDirectory.resolve("D/data").toFile(), false);
        Files.writeString(workingDirectory.resolve("hosts.txt"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n");
        String command = RESTORE + " --hosts hosts.txt";

        for (String name : List.of(
                "restore.tmp/cluster.toml",
                "restore.tmp/started",
                "data/replica-0-0/identity",
                "data/replica-0-1",
                "data/replica-0-2/identity",
                "restored.txt",
                "cluster.toml")) {
            WexProcess restore = startWex(command);
            while (restore.getHandle().isAlive() && Files.notExists(workingDirectory.resolve("D/" + name))) {
                LockSupport.parkNanos(MILLISECONDS.toNanos(1) / 10);
            }
            restore.getHandle().destroyForcibly();
            restore.waitForExit();
        }
        assertThat(startWex(command).expectSuccess().readErrors()).contains("wex node --dir D --host HOST");
        Files.move(workingDirectory.resolve("D/data"), workingDirectory.resolve("not-copied"));
        startWex("cluster start --dir D").expectFailure("this trading day has begun");
        IoUtil.delete(workingDirectory.resolve("D/data").toFile(), false);
        Files.move(workingDirectory.resolve("not-copied"), workingDirectory.resolve("D/data"));
        runWex("cluster start --dir D");

        assertThat(loadClusterConfig().getReplicas(0))
                .extracting(NodeConfig::host)
                .doesNotHaveDuplicates();
        assertThat(listEvents(runWex("order reports --dir D --session 1")).stream()
                        .map(line -> line.split(" ")[0]))
                .containsExactly("accepted", "notice", "canceled", "mass-canceled");
    }

    private boolean hasSnapshots() {
        return loadClusterConfig().getNodes(NodeKind.REPLICA).stream()
                .allMatch(replica -> new FileSystemDisk(workingDirectory.resolve("D/data/" + replica.name()))
                        .listFiles().stream().anyMatch(name -> name.startsWith("snapshot-")));
    }

    /** Keeps the directories of ended days. */
    private void restoreInPlace(String backupName) {
        runWex("cluster stop --dir D");
        FileSystemDisk dataRoot = new FileSystemDisk(workingDirectory.resolve("D/data"));
        loadClusterConfig().nodes().forEach(node -> dataRoot.deleteTree(node.name()));
        runWex("cluster restore --dir D --from " + backupName);
    }

    /** Begins {@code date}, and closes it after one trade. Returns its match ID. */
    private String tradeOnNextDay(LocalDate date, int quantity) {
        runWex("admin next-day --dir D " + date);
        runWex("admin open --dir D");
        runWex("order enter --dir D --session 1 buy " + quantity + " ACME 9.00");
        String fill = runWex("order enter --dir D --session 2 sell " + quantity + " ACME 9.00");
        runWex("admin close --dir D");
        return Pattern.compile("match_id=(\\d+)")
                .matcher(fill)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    /** Kills every node, and leaves only the secrets in D. */
    private void destroyCluster() {
        killNodes(findNodes(node -> node.has("pid")));
        FileSystemDisk disk = new FileSystemDisk(workingDirectory.resolve("D"));
        disk.listEntries().stream().filter(name -> !SECRET_NAMES.contains(name)).forEach(disk::deleteTree);
    }

    private void copySecrets(String directory) throws IOException {
        Files.createDirectory(workingDirectory.resolve(directory));
        for (String name : SECRET_NAMES) {
            Files.copy(workingDirectory.resolve("D/" + name), workingDirectory.resolve(directory + "/" + name));
        }
    }

    private void assertBackupHasNoSecrets() throws IOException {
        ConfigVersion version = new ConfigStore(workingDirectory.resolve("D")).loadPublishedVersion();
        List<String> secrets = new ArrayList<>(
                List.of(version.directory().readSecret(), version.config().clusterSecret()));
        version.config()
                .accounts()
                .forEach(account -> secrets.add(account.credentials().password()));
        version.operators().forEach(operator -> secrets.add(operator.password()));
        try (Stream<Path> files = Files.walk(workingDirectory.resolve("B"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain(secrets);
            }
        }
    }
}
