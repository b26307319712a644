package com.wakefield.wex.cli.history;

import com.wakefield.wex.checker.history.History;
import com.wakefield.wex.checker.history.HistoryListener;
import com.wakefield.wex.checker.history.HistoryMerger;
import com.wakefield.wex.checker.history.HistoryReader;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.IoUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Streams one kind of record to a CSV file, which appears only once it is complete. */
abstract class CsvExport implements HistoryListener {
    private static final int FLUSH_LENGTH = 256 * 1024;
    private static final String FORMULA_CHARACTERS = "=+-@";

    private final Path file;
    private final Predicate<HistoryReader> filter;
    private final StringBuilder text = new StringBuilder();
    private final Long2ObjectHashMap<String> symbolCells = new Long2ObjectHashMap<>();
    private final Map<Enum<?>, String> enumCells = new HashMap<>();
    private Writer writer = Writer.nullWriter();
    private long rowCount;

    CsvExport(Path file, String header, Predicate<HistoryReader> filter) {
        this.file = file;
        this.filter = filter;
        text.append(header).append('\n');
    }

    final Path getFile() {
        return file;
    }

    /** Writes the records of {@code histories} in the order of their times, and returns the row count. */
    long writeFile(List<? extends History> histories) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            try (Writer fileWriter = Files.newBufferedWriter(temporaryFile)) {
                writer = fileWriter;
                HistoryMerger.mergeByTime(histories, filter, history -> this);
                flushText();
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            return rowCount;
        } catch (IOException e) {
            throw createWriteException(e);
        } finally {
            IoUtil.deleteIfExists(temporaryFile.toFile());
        }
    }

    final void addNumber(long value) {
        text.append(value).append(',');
    }

    /** Adds an ID, sequence or quantity for which 0 means none. */
    final void addOptionalNumber(long value) {
        if (value != 0) {
            text.append(value);
        }
        text.append(',');
    }

    final void addOptionalPrice(int price) {
        text.append(price == 0 ? "" : Prices.format(price)).append(',');
    }

    final void addOptionalEnum(@Nullable Enum<?> constant) {
        text.append(
                        constant == null
                                ? ""
                                : enumCells.computeIfAbsent(
                                        constant, key -> key.name().toLowerCase(Locale.ROOT)))
                .append(',');
    }

    final void addSide(Side side) {
        addOptionalEnum(side == Side.NONE ? null : side);
    }

    final void addSymbol(long symbol) {
        text.append(symbol == Symbols.ALL ? "" : symbolCells.computeIfAbsent(symbol, CsvExport::formatSymbol))
                .append(',');
    }

    final void endRow() {
        text.setCharAt(text.length() - 1, '\n');
        rowCount++;
        if (text.length() >= FLUSH_LENGTH) {
            flushText();
        }
    }

    /** A request for an unlisted symbol can hold any text. An apostrophe keeps a spreadsheet from evaluating it. */
    private static String formatSymbol(long symbol) {
        String name = Symbols.decode(symbol);
        return CSVFormat.DEFAULT.format(FORMULA_CHARACTERS.indexOf(name.charAt(0)) < 0 ? name : "'" + name);
    }

    private void flushText() {
        try {
            writer.append(text);
            text.setLength(0);
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    private UncheckedIOException createWriteException(IOException cause) {
        return new UncheckedIOException("cannot write " + file + ": " + cause, cause);
    }
}
