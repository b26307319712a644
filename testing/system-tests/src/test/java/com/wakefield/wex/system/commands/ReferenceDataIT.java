package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.NodeLogs;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes what real markets change between two days, by command and by editing files. */
class ReferenceDataIT extends SystemTestBase {
    @BeforeEach
    void startCluster() {
        TextFiles.write(
                workingDirectory.resolve("listed.csv"),
                "symbol,reference_price,collar_percent\nACME,400,5\nZETA,10.005,5\nOLDCO,20,5\nGONE,5,\n");
        createCluster("--partitions 2 --sessions 3 --fix-sessions 0 --publishers 1 --relays 1 --symbols listed.csv");
    }

    @Test
    void shouldSplitRenameDelistAndRemoveWhileClosedAndKeepThePastDayReadOnly() throws IOException {
        runWex("order enter --dir D buy 100 ACME 401");
        runWex("order enter --dir D --session 3 sell 100 ACME 401");
        runAdmin("halt OLDCO");
        for (String command : List.of(
                "set-reference-price ACME 40",
                "rename-symbol OLDCO NEWCO",
                "delist-symbol GONE",
                "remove-member member-3")) {
            expectAdminFailure(command, "needs a closed market");
        }
        expectAdminFailure("list-symbol acme 5", "symbol acme differs from symbol ACME only in case");
        expectAdminFailure("add-member Member-1", "member Member-1 differs from member member-1 only in case");

        runAdmin("close");
        runAdmin("set-reference-price ACME 40.1");
        runAdmin("rename-symbol OLDCO NEWCO");
        runAdmin("rename-symbol OLDCO NEWCO");
        expectAdminFailure("rename-symbol ZETA ACME", "ACME is already listed");
        runAdmin("delist-symbol GONE");
        runAdmin("delist-symbol ZETA");
        runAdmin("list-symbol ZETA 10");
        runAdmin("remove-member member-3");
        runAdmin("open");

        runWex("order enter --dir D sell 1 ACME 40");
        runWex("order enter --dir D --session 2 buy 1 ACME 40");
        runWex("order enter --dir D buy 1 ZETA 10");
        startWex("order enter --dir D buy 1 GONE 5").expectFailure("unknown-symbol");
        startWex("order enter --dir D buy 1 OLDCO 20").expectFailure("unknown-symbol");
        startWex("order enter --dir D buy 1 NEWCO 20").expectFailure("halted");
        assertThat(runWex("book NEWCO --dir D")).contains("NEWCO", "halted");
        assertThat(readFile("D/credentials.csv")).doesNotContain("member-3");
        assertThat(TextFiles.read(Path.of(runAdmin("close").strip()))).contains("member-3,3,");

        String pastDay = "D/days/" + loadClusterConfig().tradingDay();
        String nextDay = ClusterDay.parseDate(loadClusterConfig().tradingDay())
                .plusDays(1)
                .toString();
        copyClusterDirectory("desk");
        runAdmin("set-reference-price ACME 4.0125");
        runAdmin("next-day " + nextDay);
        runAdmin("open");

        assertThat(readFile("D/symbols.csv"))
                .contains("ACME,4.0125,", "NEWCO,20.00,")
                .doesNotContain("OLDCO", "GONE");
        Map<Path, FileTime> modificationTimes = readModificationTimes(pastDay);
        for (String command :
                List.of("admin close", "admin status", "cluster start", "order mass-cancel --session 1")) {
            startWex(command + " --dir " + pastDay).expectFailure("has ended and is read-only");
        }
        assertThat(runWex("admin audit --dir " + pastDay))
                .contains("rename-symbol OLDCO NEWCO", "remove-member member-3");
        assertThat(runWex("check --dir " + pastDay)).contains("Result: clean");
        assertThat(readModificationTimes(pastDay)).isEqualTo(modificationTimes);
        startWex("admin close --dir desk").expectFailure("for another trading day");
        expectAdminFailure("close --day 2001-01-01", "for another trading day");
        runWex("admin resume NEWCO --dir desk --day " + nextDay);
        runWex("order enter --dir desk buy 1 NEWCO 20");
    }

    @Test
    void shouldApplyOrRefuseTheEditsOfAStoppedCluster() {
        runWex("cluster stop --dir D");
        replaceText("D/symbols.csv", "OLDCO", "NEWCO");

        startWex("cluster start --dir D")
                .expectFailure("symbol OLDCO is listed, but not in symbols.csv; that change needs a closed market");
        startWex("order enter --dir D buy 1 NEWCO 20").expectFailure("unknown-symbol");
        runAdmin("halt OLDCO");
        startWex("order enter --dir D buy 1 OLDCO 20").expectFailure("halted");
        WexProcess.waitUntil(
                "a node's warning",
                () -> NodeLogs.mergeTails(workingDirectory).contains("symbols.csv has unpublished edits"));
        runAdmin("close");
        expectAdminFailure("open", "the matchers differ from the files");

        runWex("cluster stop --dir D");
        replaceText("D/symbols.csv", "ACME,400.00", "ACME,40");
        runWex("cluster start --dir D");
        runAdmin("open");

        runWex("order enter --dir D sell 1 ACME 40");
        runWex("order enter --dir D buy 1 NEWCO 20");
        startWex("order enter --dir D buy 1 OLDCO 20").expectFailure("unknown-symbol");
        assertThat(runAdmin("audit")).containsPattern("@node +- +publish-config\n");
    }

    @Test
    void shouldNotOpenTheMarketWhileAReplacedPasswordIsUnpublished() {
        runAdmin("close");
        replaceText(
                "D/credentials.csv",
                loadClusterConfig().accounts().get(0).credentials().password(),
                "replacement0password");

        expectAdminFailure("pre-open", "credentials.csv: differs from what the nodes use");
        expectAdminFailure("open", "credentials.csv: differs from what the nodes use");

        runAdmin("publish-config");
        runAdmin("open");
    }

    private String runAdmin(String arguments) {
        return runWex("admin " + arguments + " --dir D");
    }

    private void expectAdminFailure(String arguments, String expectedCause) {
        startWex("admin " + arguments + " --dir D").expectFailure(expectedCause);
    }

    private String readFile(String name) {
        return TextFiles.read(workingDirectory.resolve(name));
    }

    private void replaceText(String name, String oldText, String newText) {
        TextFiles.write(workingDirectory.resolve(name), readFile(name).replace(oldText, newText));
    }

    private Map<Path, FileTime> readModificationTimes(String directory) throws IOException {
        Map<Path, FileTime> times = new TreeMap<>();
        try (Stream<Path> files = Files.walk(workingDirectory.resolve(directory))) {
            for (Path file : files.toList()) {
                times.put(file, Files.getLastModifiedTime(file));
            }
        }
        return times;
    }
}
