package com.wakefield.wex.load.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrdersReaderTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,1,cancel,,1,ACME,,,,               | 0
            0,1,cancel,,1,ACME,buy,100,10.01,day | 0
            0,1,cancel,,1,ACME,buy,100,,         | 0
            0,1,cancel,,1,ACME,,100,10.01,       | 0
            0,1,cancel,,1,ACME,,40,,             | 40
            """)
    void shouldReadACancelQuantityAsANewTotalOnlyWithoutSideAndPrice(String row, int expectedTotal) throws IOException {
        Path file = directory.resolve(OrdersReader.FILE_NAME);
        Files.write(file, List.of(String.join(",", OrdersReader.COLUMNS), row));

        try (OrdersReader reader = new OrdersReader(file, Set.of(1))) {
            assertThat(reader.readRow()).isTrue();
            assertThat(reader.getRequest().quantity()).isEqualTo(expectedTotal);
        }
    }
}
