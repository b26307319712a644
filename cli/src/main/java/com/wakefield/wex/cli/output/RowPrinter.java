package com.wakefield.wex.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints up to millions of rows to standard output. It formats them on a few threads, into reused buffers. */
public final class RowPrinter<T> {
    private static final int ROWS_PER_CHUNK = 4_096;
    private static final int CHUNKS_PER_BATCH = 8;
    private static final int COLUMN_GAP = 2;

    private final List<String> fieldNames;
    private final BiConsumer<T, Cells> cellWriter;

    /** Receives the values of a row, in the order of the fields. */
    public abstract static class Cells {
        final OutputBuffer output = new OutputBuffer();
        int column;

        public abstract Cells addNumber(long value);

        /** An empty {@code value} means none. */
        public abstract Cells addText(String value);

        /** An {@code id} of 0 means none. */
        public final Cells addId(long id) {
            return id == 0 ? addText("") : addNumber(id);
        }
    }

    /** Any thread may call {@code cellWriter}. */
    public RowPrinter(List<String> fieldNames, BiConsumer<T, Cells> cellWriter) {
        this.fieldNames = fieldNames;
        this.cellWriter = cellWriter;
    }

    /** Prints {@code {"listName": [...]}}, with one object a line. */
    public void printJson(String listName, List<T> rows) {
        printText("{\"" + listName + "\":[");
        printRows(rows.size(), JsonCells::new, (cells, index) -> {
            writeRow(rows.get(index), cells);
            cells.output.appendText(index < rows.size() - 1 ? "}," : "}");
        });
        printText("]}\n");
    }

    /** The widths of the columns come from a sample of the rows, so a longer value moves the rest of its line. */
    public void printTable(List<T> rows) {
        WidthMeter meter = new WidthMeter();
        for (int index = 0; index < rows.size(); index += 1 + rows.size() / ROWS_PER_CHUNK) {
            writeRow(rows.get(index), meter);
        }
        Cells header = new TableCells(meter.widths);
        fieldNames.forEach(name -> header.addText(name.toUpperCase(Locale.ROOT)));
        header.output.flush();
        printRows(rows.size(), () -> new TableCells(meter.widths), (cells, index) -> writeRow(rows.get(index), cells));
    }

    private void writeRow(T row, Cells cells) {
        cells.column = 0;
        cellWriter.accept(row, cells);
    }

    private static void printRows(int rowCount, Supplier<Cells> cellsFactory, ObjIntConsumer<Cells> formatter) {
        List<Cells> chunks =
                Stream.generate(cellsFactory).limit(CHUNKS_PER_BATCH).toList();
        for (int batchIndex = 0; batchIndex < rowCount; batchIndex += CHUNKS_PER_BATCH * ROWS_PER_CHUNK) {
            int startIndex = batchIndex;
            IntStream.range(0, CHUNKS_PER_BATCH).parallel().forEach(chunk -> {
                int endIndex = Math.min(rowCount, startIndex + (chunk + 1) * ROWS_PER_CHUNK);
                for (int index = startIndex + chunk * ROWS_PER_CHUNK; index < endIndex; index++) {
                    formatter.accept(chunks.get(chunk), index);
                }
            });
            chunks.forEach(cells -> cells.output.flush());
        }
    }

    private static void printText(String text) {
        OutputBuffer output = new OutputBuffer();
        output.appendText(text);
        output.flush();
    }

    /** Returns whether {@code text} needs no escape in JSON or on a terminal. */
    private static boolean isPlain(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return false;
            }
        }
        return true;
    }

    private final class JsonCells extends Cells {
        private final byte[][] prefixes = fieldNames.stream()
                .map(name -> ((name.equals(fieldNames.get(0)) ? "\n{\"" : ",\"") + name + "\":").getBytes(UTF_8))
                .toArray(byte[][]::new);

        @Override
        public Cells addNumber(long value) {
            output.appendBytes(prefixes[column++]);
            output.appendNumber(value);
            return this;
        }

        @Override
        public Cells addText(String value) {
            output.appendBytes(prefixes[column++]);
            if (value.isEmpty()) {
                output.appendText("null");
            } else {
                output.appendAscii('"', 1);
                output.appendText(
                        isPlain(value)
                                ? value
                                : new String(JsonStringEncoder.getInstance().quoteAsString(value)));
                output.appendAscii('"', 1);
            }
            return this;
        }
    }

    private final class WidthMeter extends Cells {
        private final int[] widths =
                fieldNames.stream().mapToInt(String::length).toArray();

        @Override
        public Cells addNumber(long value) {
            return addText(Long.toString(value));
        }

        @Override
        public Cells addText(String value) {
            widths[column] = Math.max(widths[column], value.length());
            column++;
            return this;
        }
    }

    private static final class TableCells extends Cells {
        private final int[] widths;

        TableCells(int[] widths) {
            this.widths = widths;
        }

        @Override
        public Cells addNumber(long value) {
            return finishCell(output.appendNumber(value));
        }

        /** Replaces control characters, so that a member's text cannot move a terminal's cursor. */
        @Override
        public Cells addText(String value) {
            String text = value.isEmpty() ? "-" : value;
            output.appendText(isPlain(text) ? text : text.replaceAll("\\p{Cc}", "?"));
            return finishCell(text.length());
        }

        private Cells finishCell(int length) {
            if (column < widths.length - 1) {
                output.appendAscii(' ', Math.max(0, widths[column++] - length) + COLUMN_GAP);
            } else {
                output.appendAscii('\n', 1);
            }
            return this;
        }
    }
}
