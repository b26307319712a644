package com.wakefield.wex.config.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams millions of rows to a CSV file, which appears only once {@link #commit} has completed it. */
public final class CsvWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CsvWriter.class);
    private static final int FLUSH_LENGTH = 256 * 1024;
    private static final String FORMULA_CHARACTERS = "=+-@\t\r";

    private final Path file;
    private final AtomicFile target;
    private final StringBuilder text = new StringBuilder();
    private final Long2ObjectHashMap<String> symbolCells = new Long2ObjectHashMap<>();
    private final Map<Enum<?>, String> enumCells = new HashMap<>();
    private long rowCount;

    /** Starts the file with a header row, unless {@code columnNames} is empty. */
    public CsvWriter(Path file, List<String> columnNames) {
        this.file = file;

        try {
            target = new AtomicFile(file);
        } catch (IOException e) {
            throw createWriteException(e);
        }
        if (!columnNames.isEmpty()) {
            text.append(String.join(",", columnNames)).append('\n');
        }
    }

    /** Completes the file, and returns its row count without the header. An older file with other rows is kept. */
    public long commit() {
        flushText();
        try {
            target.commitAndKeepOldFile().ifPresent(backup -> LOG.warn("kept the previous {} as {}", file, backup));
            return rowCount;
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    /** Like {@link #commit}, for a file whose older content can be produced again. */
    public void commitAndDiscardOldFile() {
        flushText();
        try {
            target.commit();
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    /** Discards the rows unless they are committed. */
    @Override
    public void close() {
        target.close();
    }

    /** Adds a cell that needs no quoting, or that {@link #formatText} has returned. */
    public void addCell(String cell) {
        text.append(cell).append(',');
    }

    public void addOptionalText(String value) {
        addCell(value.isEmpty() ? "" : formatText(value));
    }

    public void addNumber(long value) {
        text.append(value).append(',');
    }

    /** Adds an ID, sequence or quantity for which 0 means none. */
    public void addOptionalNumber(long value) {
        if (value != 0) {
            text.append(value);
        }
        text.append(',');
    }

    public void addOptionalPrice(int price) {
        text.append(price == 0 ? "" : Prices.format(price)).append(',');
    }

    public void addOptionalEnum(@Nullable Enum<?> constant) {
        text.append(
                        constant == null
                                ? ""
                                : enumCells.computeIfAbsent(
                                        constant, key -> key.name().toLowerCase(Locale.ROOT)))
                .append(',');
    }

    public void addSide(Side side) {
        addOptionalEnum(side == Side.NONE ? null : side);
    }

    public void addSymbol(long symbol) {
        text.append(
                        symbol == Symbols.ALL
                                ? ""
                                : symbolCells.computeIfAbsent(symbol, key -> formatText(Symbols.decode(key))))
                .append(',');
    }

    public void endRow() {
        text.setCharAt(text.length() - 1, '\n');
        rowCount++;
        if (text.length() >= FLUSH_LENGTH) {
            flushText();
        }
    }

    /** Returns a non-empty {@code name} as a cell. An apostrophe keeps a spreadsheet from evaluating it. */
    public static String formatText(String name) {
        return CSVFormat.DEFAULT.format(FORMULA_CHARACTERS.indexOf(name.charAt(0)) < 0 ? name : "'" + name);
    }

    /** Reverses the apostrophe of {@link #formatText}. */
    public static String removeApostrophe(String cell) {
        boolean isEscaped =
                cell.length() > 1 && cell.charAt(0) == '\'' && FORMULA_CHARACTERS.indexOf(cell.charAt(1)) >= 0;
        return isEscaped ? cell.substring(1) : cell;
    }

    private void flushText() {
        try {
            target.getOutput().write(text.toString().getBytes(UTF_8));
            text.setLength(0);
        } catch (IOException e) {
            throw createWriteException(e);
        }
    }

    private UncheckedIOException createWriteException(IOException cause) {
        return new UncheckedIOException("cannot write " + file + ": " + cause, cause);
    }
}
