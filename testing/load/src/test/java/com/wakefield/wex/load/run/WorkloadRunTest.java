package com.wakefield.wex.load.run;

import static com.wakefield.wex.load.run.LoadFixture.ACKNOWLEDGE_ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.load.run.LoadFixture.Received;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadRunTest {
    private static final String FIRST_ROW = "5,1,enter,1,,ACME,buy,100,10.00,day";

    private final LoadFixture fixture = new LoadFixture();

    @TempDir
    Path directory;

    @Test
    void shouldNameATargetByItsFirstIdAndSendARetryAsItIs() throws Exception {
        runWorkload(
                "--rate=100",
                FIRST_ROW,
                "6,1,replace,2,1,ACME,,200,10.01,",
                "7,1,replace,3,2,ACME,,300,10.01,",
                "7,1,replace,3,2,ACME,,300,10.01,",
                "8,2,cancel,,3,ACME,,,,",
                "9,1,cancel,,2,ACME,,,,");

        assertThat(fixture.received)
                .filteredOn(request -> request.session() == 1)
                .extracting(request -> request.action() + " " + request.orderId() + " " + request.firstOrderId())
                .containsExactly("ENTER 1 0", "REPLACE 2 1", "REPLACE 3 1", "REPLACE 3 1", "CANCEL 0 1");
        assertThat(fixture.received)
                .filteredOn(request -> request.session() == 2)
                .extracting(Received::firstOrderId)
                .containsExactly(3L);
    }

    @Test
    void shouldNotRedirectAnIdThatADuplicateReplaceReuses() throws Exception {
        runWorkload(
                "--rate=100",
                FIRST_ROW,
                "6,1,enter,2,,ACME,buy,100,10.00,day",
                "7,1,replace,2,1,ACME,,50,10.00,",
                "8,1,cancel,,2,ACME,,,,");

        assertThat(fixture.received.get(3).firstOrderId()).isEqualTo(2);
    }

    @Test
    void shouldKeepTheFilesOrderAcrossSessionsWhenOrdered() throws Exception {
        runWorkload(
                "--ordered",
                IntStream.rangeClosed(1, 200)
                        .mapToObj(id -> "0," + (1 + id % 7) + ",enter," + id + ",,ACME,buy,100,10.00,day")
                        .toArray(String[]::new));

        assertThat(fixture.received).extracting(Received::orderId).hasSize(200).isSorted();
    }

    @Test
    void shouldSendRowsThatOnlyBreakMarketRulesAndStopAtTheTimeLimit() throws Exception {
        runWorkload(
                "--seconds=1",
                "0,1,enter,1,,UNLISTED,buy,0,10.001,day",
                "0,1,enter,2,,ACME,sell,100,,ioc",
                "0,1,mass_cancel,3,,,,,,",
                "1000000,1,cancel,,1,ACME,,,,");

        assertThat(fixture.received)
                .extracting(request -> request.action() + " " + request.price())
                .containsExactly("ENTER 100010", "ENTER 0", "MASS_CANCEL 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4,1,enter,2,,ACME,buy,100,10.00,day   | sort the rows by time_us
            6,99,enter,2,,ACME,buy,100,10.00,day  | session 99 is not among
            6,1,amend,2,,ACME,buy,100,10.00,day   | column action
            6,1,enter,2,,ACME,buy,1e3,10.00,day   | column quantity
            6,1,enter,2,,ACME,buy,100,1.00001,day | column price
            6,1,cancel,,,ACME,,,,                 | column orig_order_id is empty
            """)
    void shouldNameTheLineOfAMalformedRowBeforeSendingAnything(String row, String expectedCause) {
        assertThatThrownBy(() -> runWorkload("--rate=100", FIRST_ROW, row))
                .hasMessageContainingAll("orders.csv:3: ", expectedCause);
        assertThat(fixture.received).isEmpty();
    }

    private void runWorkload(String option, String... rows) throws IOException, InterruptedException {
        Files.writeString(
                directory.resolve("orders.csv"),
                "time_us,session,action,order_id,orig_order_id,symbol,side,quantity,price,time_in_force\n"
                        + String.join("\n", rows));
        fixture.runLoad(directory.resolve("output"), ACKNOWLEDGE_ALL, "--workload=" + directory, option);
    }
}
