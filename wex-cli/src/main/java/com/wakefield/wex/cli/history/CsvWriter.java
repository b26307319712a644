package com.wakefield.wex.cli.history;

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
import java.util.Locale;
import java.util.Map;
import org.agrona.IoUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Streams rows to a CSV file, which appears only once it is complete. */
public abstract class CsvWriter {
    private static final int FLUSH_LENGTH = 256 * 1024;
    private static final String FORMULA_CHARACTERS = "=+-@";

    private final Path file;
    private final StringBuilder text = new StringBuilder();
    private final Long2ObjectHashMap<String> symbolCells = new Long2ObjectHashMap<>();
    private final Map<Enum<?>, String> enumCells = new HashMap<>();
    private Writer writer = Writer.nullWriter();
    private long rowCount;

    /** {@code headerLine} includes its line end, and may be empty. */
    protected CsvWriter(Path file, String headerLine) {
        this.file = file;
        text.append(headerLine);
    }

    final Path getFile() {
        return file;
    }

    /** Writes the file with the rows that {@code producer} adds, and returns their count. */
    protected final long writeRows(Runnable producer) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            try (Writer fileWriter = Files.newBufferedWriter(temporaryFile)) {
                writer = fileWriter;
                producer.run();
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

    /** Adds a cell that needs no quoting, or that {@link #formatText} has returned. */
    protected final void addCell(String cell) {
        text.append(cell).append(',');
    }

    protected final void addNumber(long value) {
        text.append(value).append(',');
    }

    /** Adds an ID, sequence or quantity for which 0 means none. */
    protected final void addOptionalNumber(long value) {
        if (value != 0) {
            text.append(value);
        }
        text.append(',');
    }

    protected final void addOptionalPrice(int price) {
        text.append(price == 0 ? "" : Prices.format(price)).append(',');
    }

    protected final void addOptionalEnum(@Nullable Enum<?> constant) {
        text.append(
                        constant == null
                                ? ""
                                : enumCells.computeIfAbsent(
                                        constant, key -> key.name().toLowerCase(Locale.ROOT)))
                .append(',');
    }

    protected final void addSide(Side side) {
        addOptionalEnum(side == Side.NONE ? null : side);
    }

    protected final void addSymbol(long symbol) {
        text.append(
                        symbol == Symbols.ALL
                                ? ""
                                : symbolCells.computeIfAbsent(symbol, key -> formatText(Symbols.decode(key))))
                .append(',');
    }

    protected final void endRow() {
        text.setCharAt(text.length() - 1, '\n');
        rowCount++;
        if (text.length() >= FLUSH_LENGTH) {
            flushText();
        }
    }

    /** Returns a non-empty {@code name} as a cell. An apostrophe keeps a spreadsheet from evaluating it. */
    protected static String formatText(String name) {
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
