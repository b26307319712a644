package com.wakefield.wex.system.days;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.nio.file.Path;
import java.time.LocalDate;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the directory of an earlier day keeps. */
class PastDayIT extends SystemTestBase {
    private int firstDay;

    @BeforeEach
    void startCluster() {
        createCluster("--sessions 3 --set reserved_orders=1000");
        firstDay = loadClusterConfig().tradingDay();
    }

    @Test
    void shouldPrintTheReportsThatAbsentReadersHaveMissed() {
        runWex("order enter --dir D --session 1 buy 2 ACME 10");
        killNodes(findNodes(hasField("name", "replica-0-0")));
        waitForPrimary();
        runWex("order enter --dir D --session 2 sell 1 ACME 10");
        runWex("admin close --dir D");
        String expectedReports = runWex("order reports --dir D --session 1");
        assertThat(expectedReports).containsSubsequence("accepted ", "filled ", "canceled ");

        assertThat(startNextDay(1).expectSuccess().readErrors())
                .containsPattern(
                        "no node knows whether.*: native-2, drop-copy-1, drop-copy-2, fix-drop-copy-1, fix-drop-copy-2\n");
        runWex("cluster start --dir D");

        String command = "order reports --dir D/days/" + firstDay + " --session ";
        assertThat(runWex(command + "native-1")).isEqualTo(expectedReports);
        assertThat(runWex(command + "drop-copy-1")).isEqualTo(expectedReports);
        for (String name : new String[] {"replica-0-1", "replica-0-2"}) {
            IoUtil.delete(
                    workingDirectory.resolve("D/data/" + firstDay + "/" + name).toFile(), false);
        }
        startWex(command + "native-1").expectFailure("the reports of partitions [0] are missing");
    }

    @Test
    void shouldKeepBothAuditTrailsOfARepeatedDateAndNameOnlySessionsWithReports() {
        runWex("admin close --dir D");
        startNextDay(2).expectSuccess();
        Path dayDirectory =
                workingDirectory.resolve("D/days/" + loadClusterConfig().tradingDay());
        runWex("admin halt --dir D ACME");
        startNextDay(1).expectSuccess();
        startNextDay(2).expectSuccess();
        runWex("admin resume --dir D ACME");
        runWex("admin open --dir D");
        runWex("order enter --dir D --session 1 buy 1 ACME 10");
        runWex("admin close --dir D");

        startNextDay(3).expectSuccess();

        assertThat(dayDirectory.resolve("undelivered.txt"))
                .content()
                .startsWith("native-1: ")
                .hasLineCount(1);
        assertThat(dayDirectory.resolve("audit.txt")).content().contains("resume ACME");
        assertThat(dayDirectory.resolve("audit.txt.1")).content().contains("halt ACME");
    }

    private WexProcess startNextDay(int dayOffset) {
        LocalDate date = ClusterDay.parseDate(firstDay).plusDays(dayOffset);
        return startWex("admin next-day --dir D " + date);
    }
}
