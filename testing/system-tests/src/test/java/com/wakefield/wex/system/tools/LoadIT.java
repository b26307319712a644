package com.wakefield.wex.system.tools;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadIT extends SystemTestBase {
    private static final String ORDERS_HEADER =
            "time_us,session,action,order_id,orig_order_id,symbol,side,quantity,price,time_in_force\n";

    @Test
    void shouldEndWhileAnotherClientKeepsFillingItsOrders() throws IOException {
        // On a crowded host, any single order can get BUSY.
        writeWorkload(
                "buyer",
                LongStream.rangeClosed(1, 40)
                        .mapToObj(orderId -> orderId * 50_000 + ",1,enter," + orderId + ",,ACME,buy,1000000,10,day\n")
                        .collect(joining()));
        writeWorkload(
                "seller",
                LongStream.rangeClosed(1, 6_000)
                        .mapToObj(orderId -> orderId * 50_000 + ",2,enter," + orderId + ",,ACME,sell,1,10,ioc\n")
                        .collect(joining()));
        createCluster("--symbols buyer/symbols.csv");
        WexProcess seller = startLoad("seller-run", "--dir D --workload seller");

        runWex("load --dir D --workload buyer --output buyer-run --no-warm-up");

        assertThat(seller.getHandle().isAlive()).isTrue();
        assertThat(parseJson(TextFiles.read(workingDirectory.resolve("buyer-run/summary.json")))
                        .get("fills")
                        .asInt())
                .isPositive();
    }

    @Test
    void shouldSendAndExportTheAttributesOfAWorkload() throws IOException {
        // On a crowded host, any single order can get BUSY.
        String rows = LongStream.rangeClosed(1, 40)
                .mapToObj(orderId -> (orderId - 1) * 50_000 + "," + (1 + orderId % 2) + ",enter," + orderId + ",,ACME,"
                        + (orderId % 2 == 0
                                ? "buy,1,10.00,day,,,,,,\n"
                                : "sell,1,10.00,day,exempt,principal,'-1,\"a,b\",100,\n"))
                .collect(joining());
        String orders =
                ORDERS_HEADER.replace("\n", ",short_sale,capacity,account,tag,display_quantity,min_quantity\n") + rows;
        writeWorkload("W", "");
        TextFiles.write(workingDirectory.resolve("W/orders.csv"), orders);
        createCluster("--symbols W/symbols.csv");

        runWex("load --dir D --workload W --output O --no-warm-up");
        runWex("history export O --attributes");

        assertThat(workingDirectory.resolve("O/orders.csv")).hasContent(orders);
        assertThat(TextFiles.read(workingDirectory.resolve("O/reports.csv")))
                .containsPattern("\n2,filled,.*,exempt,principal,'-1,\"a,b\",100,,member-1\n")
                .containsPattern("\n1,filled,.*,,,,,,,member-2\n");
    }

    private void writeWorkload(String name, String rows) throws IOException {
        Path directory = Files.createDirectory(workingDirectory.resolve(name));
        TextFiles.write(directory.resolve("symbols.csv"), "symbol,reference_price\nACME,10\n");
        TextFiles.write(directory.resolve("orders.csv"), ORDERS_HEADER + rows);
    }
}
