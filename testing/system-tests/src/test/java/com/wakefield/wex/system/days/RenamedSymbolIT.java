package com.wakefield.wex.system.days;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import java.time.LocalDate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A symbol is renamed after a day whose only trade was 11% below its reference price. */
class RenamedSymbolIT extends SystemTestBase {
    private String matchId = "";

    @BeforeEach
    void tradeAndCloseMarket() {
        TextFiles.write(workingDirectory.resolve("listed.csv"), "symbol,reference_price\nOLDCO,10\n");
        createCluster("--partitions 1 --sessions 2 --fix-sessions 0 --publishers 1 --relays 1 --symbols listed.csv"
                + " --set short_sale_price_test=true");
        runWex("order enter --dir D buy 100 OLDCO 8.90");
        matchId = runWex("order enter --dir D --session 2 sell 100 OLDCO 8.90")
                .replaceFirst("(?s).*match_id=(\\d+).*", "$1");
        runWex("admin close --dir D");
    }

    @Test
    void shouldRefuseABreakAndKeepTheShortSaleRestrictionThroughRenamesOnBothDays() {
        runWex("admin rename-symbol OLDCO NEWCO --dir D");
        startWex("admin break-trade " + matchId + " --dir D").expectFailure("is delisted or renamed");
        runWex("admin next-day "
                + ClusterDay.parseDate(loadClusterConfig().tradingDay()).plusDays(1) + " --dir D");
        runWex("admin rename-symbol NEWCO LASTCO --dir D");
        runWex("admin open --dir D");
        runWex("order enter --dir D buy 100 LASTCO 8.80");

        startWex("order enter --dir D --session 2 --short-sale short sell 100 LASTCO 8.80")
                .expectFailure("short-sale-price");
    }

    @Test
    void shouldKeepTheShortSaleRestrictionThroughTwoRenamesAndACorrectedDate() {
        LocalDate date = ClusterDay.parseDate(loadClusterConfig().tradingDay());
        runWex("admin rename-symbol OLDCO TYPO --dir D");
        runWex("admin rename-symbol TYPO NEWCO --dir D");
        runWex("admin list-symbol OLDCO 10 --dir D");
        runWex("admin next-day " + date.plusDays(2) + " --dir D");
        runWex("admin next-day " + date.plusDays(1) + " --dir D");
        runWex("admin open --dir D");
        runWex("order enter --dir D buy 100 NEWCO 8.80");
        runWex("order enter --dir D buy 100 OLDCO 10");

        startWex("order enter --dir D --session 2 --short-sale short sell 100 NEWCO 8.80")
                .expectFailure("short-sale-price");
        runWex("order enter --dir D --session 2 --short-sale short sell 100 OLDCO 10");
    }
}
