package com.wakefield.wex.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Prints up to millions of rows to standard output, which it formats on all cores. Each value is a number or a string,
 * and an empty string means none.
 */
public final class RowPrinter<T> {
    private static final int ROWS_PER_CHUNK = 4_096;
    private static final int CHUNKS_PER_BATCH = 32;
    private static final int COLUMN_GAP = 2;

    private final List<String> fieldNames;
    private final Function<T, Object[]> valueReader;

    public RowPrinter(List<String> fieldNames, Function<T, Object[]> valueReader) {
        this.fieldNames = fieldNames;
        this.valueReader = valueReader;
    }

    /** Prints {@code {"listName": [...]}}, with one object a line. */
    public void printJson(String listName, List<T> rows) {
        List<String> prefixes = fieldNames.stream()
                .map(name -> (name.equals(fieldNames.get(0)) ? "\n{\"" : ",\"") + name + "\":")
                .toList();
        writeBytes(("{\"" + listName + "\":[").getBytes(UTF_8));
        printLines(rows.size(), (text, index) -> {
            Object[] values = valueReader.apply(rows.get(index));
            for (int column = 0; column < values.length; column++) {
                appendJsonValue(text.append(prefixes.get(column)), values[column]);
            }
            text.append(index < rows.size() - 1 ? "}," : "}");
        });
        writeBytes("]}\n".getBytes(UTF_8));
    }

    /** The widths of the columns come from a sample of the rows, so a longer value moves the rest of its line. */
    public void printTable(List<T> rows) {
        int[] widths = fieldNames.stream().mapToInt(String::length).toArray();
        for (int index = 0; index < rows.size(); index += 1 + rows.size() / ROWS_PER_CHUNK) {
            Object[] values = valueReader.apply(rows.get(index));
            Arrays.setAll(
                    widths,
                    column -> Math.max(widths[column], values[column].toString().length()));
        }
        Object[] headers =
                fieldNames.stream().map(name -> name.toUpperCase(Locale.ROOT)).toArray();
        printLines(
                1 + rows.size(),
                (text, index) ->
                        appendTableRow(text, index == 0 ? headers : valueReader.apply(rows.get(index - 1)), widths));
    }

    private static void appendJsonValue(StringBuilder text, Object value) {
        if (value instanceof Number number) {
            text.append(number.longValue());
        } else if (value.equals("")) {
            text.append("null");
        } else {
            JsonStringEncoder.getInstance().quoteAsString((String) value, text.append('"'));
            text.append('"');
        }
    }

    /** Replaces control characters, so that a member's text cannot move a terminal's cursor. */
    private static void appendTableRow(StringBuilder text, Object[] values, int[] widths) {
        for (int column = 0; column < values.length; column++) {
            String cell = values[column].equals("") ? "-" : values[column].toString();
            for (int index = 0; index < cell.length(); index++) {
                text.append(Character.isISOControl(cell.charAt(index)) ? '?' : cell.charAt(index));
            }
            text.append(
                    column < values.length - 1
                            ? " ".repeat(Math.max(0, widths[column] - cell.length()) + COLUMN_GAP)
                            : "\n");
        }
    }

    private static void printLines(int lineCount, ObjIntConsumer<StringBuilder> formatter) {
        int chunkCount = (lineCount + ROWS_PER_CHUNK - 1) / ROWS_PER_CHUNK;
        for (int firstChunk = 0; firstChunk < chunkCount; firstChunk += CHUNKS_PER_BATCH) {
            IntStream.range(firstChunk, Math.min(chunkCount, firstChunk + CHUNKS_PER_BATCH))
                    .parallel()
                    .mapToObj(chunk -> {
                        StringBuilder text = new StringBuilder();
                        IntStream.range(chunk * ROWS_PER_CHUNK, Math.min(lineCount, (chunk + 1) * ROWS_PER_CHUNK))
                                .forEach(index -> formatter.accept(text, index));
                        return text.toString().getBytes(UTF_8);
                    })
                    .toList()
                    .forEach(RowPrinter::writeBytes);
        }
    }

    @SuppressWarnings("SystemOut") // The command's writer would encode the text on one thread.
    private static void writeBytes(byte[] bytes) {
        System.out.writeBytes(bytes);
        if (System.out.checkError()) {
            throw new IllegalStateException("cannot write to standard output: it is closed or full");
        }
    }
}
