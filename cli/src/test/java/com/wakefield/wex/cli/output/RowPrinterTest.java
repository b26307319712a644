package com.wakefield.wex.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowPrinterTest {
    private static final List<String> TEXTS = List.of("plain", "", "a\"b\\c", "caf\u00e9", "up\u001b[A\n");

    private final RowPrinter<Integer> printer = new RowPrinter<>(
            List.of("text", "id"),
            (row, cells) -> cells.addText(TEXTS.get(row % TEXTS.size())).addId(row));

    @Test
    void shouldPrintManyRowsAsJsonInOrder() throws IOException {
        List<Integer> rows = IntStream.range(0, 70_000).boxed().toList();

        JsonNode printed = new ObjectMapper().readTree(captureOutput(() -> printer.printJson("rows", rows)));

        assertThat(printed.get("rows")).hasSameSizeAs(rows);
        assertThat(printed.at("/rows/0/id").isNull()).isTrue();
        for (int row : rows) {
            assertThat(printed.get("rows").get(row).get("id").asInt()).isEqualTo(row);
            assertThat(printed.get("rows").get(row).get("text").asText("")).isEqualTo(TEXTS.get(row % TEXTS.size()));
        }
    }

    @Test
    void shouldAlignATableAndReplaceControlCharacters() {
        assertThat(captureOutput(() -> printer.printTable(List.of(0, 1, 2, 3, 4)))
                        .lines())
                .containsExactly("TEXT    ID", "plain   -", "-       1", "a\"b\\c   2", "caf\u00e9    3", "up?[A?  4");
    }

    @SuppressWarnings("SystemOut")
    private static String captureOutput(Runnable task) {
        PrintStream original = System.out;
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        System.setOut(new PrintStream(bytes, false, UTF_8));
        try {
            task.run();
        } finally {
            System.setOut(original);
        }
        return bytes.toString(UTF_8);
    }
}
