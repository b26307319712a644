package com.wakefield.wex.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.NodePlanner;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives the commands from a copy of the cluster directory, as an operator on another machine would. */
class AdminCommandsIT extends SystemTestBase {
    @BeforeEach
    void startCluster() throws IOException {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nACME,10\nZETA,10\n");
        createCluster("--partitions 2 --sessions 2 --symbols listed.csv");
        copyClusterDirectory("desk");
    }

    @Test
    void shouldManageMembersAndOperators() throws IOException {
        copyClusterDirectory("outdated");
        assertThat(runAdmin("add-member broker"))
                .containsPattern("13 +native +native-13")
                .isEqualTo(runAdmin("add-member broker"));
        runAdmin("set-limits broker --max-order-quantity 100");
        startWex("order enter --dir desk --session 13 buy 101 ACME 10").expectFailure("quantity-limit");
        runWex("order enter --dir desk --session 13 buy 100 ACME 10");

        runAdmin("disable-member broker");
        startWex("order enter --dir desk --session 13 buy 100 ACME 10").expectFailure("wrong password");
        runAdmin("enable-member broker");
        assertThat(runWex("order reports --dir desk --session 13")).containsPattern("canceled .* reason=kill-switch");

        runAdmin("add-operator admin --rotate");
        startWex("admin halt --market --dir outdated").expectFailure("wrong password");
        runAdmin("add-operator night-shift");
        runAdmin("remove-operator admin --operator night-shift");
        startWex("admin halt NONE --dir desk").expectFailure("symbol 'NONE' is not listed");
        startWex("admin set-limits broker --max-order-quantity -1 --dir desk").expectFailure("max_order_quantity");
        assertThat(runAdmin("audit"))
                .containsPattern("admin +- +set-limits broker --max-order-quantity 100\n")
                .containsPattern("night-shift +- +remove-operator admin\n$");
    }

    @Test
    void shouldCompleteACommandThatAPartitionMissedAndExportTheTradesAtTheClose() {
        runAdmin("set-collar ZETA --percent 5");
        startWex("order enter --dir D buy 100 ZETA 11").expectFailure("price-collar");
        long buyId = parseOrderId(runWex("order enter --dir D buy 100 ZETA 10.25"));
        long sellId = parseOrderId(runWex("order enter --dir D --session 2 sell 30 ZETA 10"));
        killNodes(findNodes(hasField("partition", 1)));

        startWex("admin halt --market --dir desk --timeout 5").expectFailure("[0] answered, but [1] did not");
        runWex("cluster start --dir D");
        assertThat(runAdmin("audit")).containsPattern("admin +1 +halt --market\n");
        runAdmin("halt --market");
        assertThat(runAdmin("status").lines().skip(1)).hasSize(2).allMatch(row -> row.contains("halted"));

        startWex("admin next-day 2999-01-01 --dir desk").expectFailure("is not closed");
        assertThat(TextFiles.read(Path.of(runAdmin("close").strip())))
                .matches("time,match_id,.*\n.*Z,\\d+,ZETA,\\d+,10.25,30,sell,member-1,1," + buyId + ",\\d+,member-2,2,"
                        + sellId + ",\\d+,{8}\n");
        assertThat(runWex("order reports --dir D")).containsPattern("canceled .*quantity=70 .* reason=market-closed");
    }

    @Test
    void shouldUpdateAGatewayThatWasDownAndCarryRestrictionsIntoADayWithFewerPartitions() throws IOException {
        copyClusterDirectory("gateway-host");
        copyClusterDirectory("member");
        killNodes(findNodes(hasField("kind", "gateway")));
        runAdmin("rotate-credential native-1");
        runAdmin("list-symbol NEWCO 5");

        startWex("node --dir gateway-host --name gateway-0");
        startWex("order enter --dir member --timeout 300 buy 1 ACME 10").expectFailure("wrong password");
        runWex("order enter --dir desk buy 1 NEWCO 5");

        runAdmin("halt ZETA");
        runAdmin("kill-switch member-2");
        runAdmin("close");
        runAdmin("next-day 2999-01-02 --confirm --partitions 1");
        runAdmin("next-day 2999-01-02 --partitions 1");
        runAdmin("open");

        assertThat(runAdmin("status")).matches(".*\n0 +29990102 +open +3 +0 +0 +ZETA +member-2 +-\n");
        enterFirstOrder("order enter --dir desk buy 1 NEWCO 5");
    }

    @Test
    void shouldLeaveTheDayUnendedIfTheNextDaysFilesWouldBeInvalid() {
        int usedPort = NodePlanner.findLowestPort(loadClusterConfig().nodes());
        runAdmin("close");

        startWex("admin next-day 2999-01-02 --confirm --dir desk --partitions 3 --base-port " + usedPort)
                .expectFailure("nothing has changed");

        runAdmin("open");
    }

    private String runAdmin(String arguments) {
        return runWex("admin " + arguments + " --dir desk");
    }
}
