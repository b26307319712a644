package com.wakefield.wex.config.csv;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.InputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Streams the rows of a UTF-8 CSV file as spreadsheets save it: with a comma, semicolon, tab or bar as delimiter, any
 * line ends, a byte order mark, title rows above the header, empty rows, and columns in any order and case. Every
 * failure is an {@link InputException}.
 *
 * <pre>{@code
 * try (CsvReader csv = CsvReader.open(file, "symbol", "price")) {
 *     int priceColumn = csv.findColumn("price");
 *     while (csv.nextRow()) {
 *         int price = csv.parseValue(priceColumn, Prices::parse);
 *     }
 * }
 * }</pre>
 */
public final class CsvReader implements AutoCloseable {
    /** The index of an optional column that the file lacks. Its value is empty in every row. */
    public static final int NO_COLUMN = -1;

    /** SUM in upper case is a real symbol. */
    private static final Pattern TOTAL_ROW_LABEL = Pattern.compile("((?i:(sub)?totals?|average)|[Ss]um):?");

    private final Path file;
    private final CsvHeader header;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final UniqueKeys keys = new UniqueKeys();
    private String[] values = {};

    private CsvReader(Path file, BufferedReader reader, List<String> requiredColumns) throws IOException {
        this.file = file;
        this.header = CsvHeader.find(file, reader, requiredColumns);
        this.parser = CSVParser.parse(reader, header.format());
        this.records = parser.iterator();
    }

    /** Opens {@code file} and reads its header, which must name all of {@code requiredColumns} (in lower case). */
    public static CsvReader open(Path file, String... requiredColumns) {
        try {
            BufferedReader reader = Files.newBufferedReader(file);
            try {
                return new CsvReader(file, reader, List.of(requiredColumns));
            } catch (IOException | InputException e) {
                reader.close();
                throw e;
            }
        } catch (IOException e) {
            throw new InputException(file, e);
        }
    }

    /** Like {@link #open} for {@code text}. Errors name {@code file}, which is not read. */
    public static CsvReader openText(Path file, String text, List<String> requiredColumns) {
        try {
            return new CsvReader(file, new BufferedReader(new StringReader(text)), requiredColumns);
        } catch (IOException e) {
            throw new InputException(file, e);
        }
    }

    /** Returns the index of the column {@code name}, or {@link #NO_COLUMN}. */
    public int findColumn(String name) {
        int column = header.columnNames().indexOf(name);
        if (column != header.columnNames().lastIndexOf(name)) {
            throw new InputException(file, header.lineNumber(), "the header has the column " + name + " twice");
        }
        return column;
    }

    /** Fails if the header lacks one of {@code knownColumns}, and has an unknown column with a similar name. */
    public void rejectMisspelledColumns(List<String> knownColumns) {
        for (String name : header.columnNames()) {
            for (String knownName : knownColumns) {
                if (!knownColumns.contains(name)
                        && findColumn(knownName) == NO_COLUMN
                        && ColumnNames.isSimilar(name, knownName)) {
                    throw new InputException(
                            file,
                            header.lineNumber(),
                            "unknown column " + name + " would be ignored; rename it to " + knownName
                                    + ", or delete it");
                }
            }
        }
    }

    /** Fails if {@code firstCell}, of the last of several rows, is a label that a spreadsheet gives its total row. */
    public void rejectTotalRow(String firstCell) {
        if (TOTAL_ROW_LABEL.matcher(firstCell).matches()) {
            throw new InputException(
                    file,
                    "the last row, '" + firstCell
                            + "', looks like a spreadsheet's total row; delete it, or move it up if it is data");
        }
    }

    /** Fails if the header names a column that is not one of {@code knownColumns}. */
    public void rejectOtherColumns(List<String> knownColumns) {
        for (String name : header.columnNames()) {
            if (!name.isEmpty() && !knownColumns.contains(name)) {
                throw new InputException(
                        file,
                        header.lineNumber(),
                        "unknown column " + name + "; expected any of " + String.join(", ", knownColumns));
            }
        }
    }

    /** Advances to the next row that has a value. Returns false at the end of the file. */
    public boolean nextRow() {
        long lineNumber = getLineNumber();
        try {
            while (records.hasNext()) {
                values = records.next().values();
                if (stripValues()) {
                    return true;
                }
                lineNumber = getLineNumber();
            }
            return false;
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof CSVException
                    ? new InputException(file, lineNumber + 1, "a quoted value is not closed, or text follows it")
                    : new InputException(file, Objects.requireNonNull(e.getCause()));
        }
    }

    /** Returns the current row's value in {@code column}, without surrounding whitespace. It may be empty. */
    public String getText(int column) {
        return column != NO_COLUMN && column < values.length ? values[column] : "";
    }

    /** Returns the value in {@code column}, which must not be empty. */
    public String getRequiredText(int column) {
        if (isEmpty(column)) {
            throw createError("column " + getColumnName(column) + " is empty");
        }
        return values[column];
    }

    public boolean isEmpty(int column) {
        return getText(column).isEmpty();
    }

    /** Returns the value in {@code column}, which must be an integer from {@code min} to {@code max}. */
    public long getLong(int column, long min, long max) {
        long value;
        try {
            value = parseInteger(getRequiredText(column));
        } catch (NumberFormatException e) {
            throw createRangeError(column, min, max);
        }
        if (value < min || value > max) {
            throw createRangeError(column, min, max);
        }
        return value;
    }

    /** Returns the value in {@code column}, which must be an integer from {@code min} to {@code max}. */
    public int getInt(int column, int min, int max) {
        return (int) getLong(column, min, max);
    }

    /** Returns the element of {@code constants} that {@code column} names, as {@link EnumNames} spells it. */
    public <E extends Enum<E>> E getEnum(int column, E[] constants) {
        return parseValue(column, text -> EnumNames.parse(text, constants));
    }

    /** Converts a non-empty value. An IllegalArgumentException from {@code converter} gets the file and line added. */
    public <T> T parseValue(int column, Function<String, T> converter) {
        try {
            return converter.apply(getRequiredText(column));
        } catch (IllegalArgumentException e) {
            throw createError("column " + getColumnName(column) + ": " + e.getMessage());
        }
    }

    /** Fails if an earlier row has passed the same {@code key}, such as {@code symbol ACME}. */
    public void requireUnique(String key) {
        long firstLineNumber = keys.putIfAbsent(key, getLineNumber());
        if (firstLineNumber != UniqueKeys.ABSENT) {
            throw createError(key + " is already used on line " + firstLineNumber);
        }
    }

    /** Returns the number of the line on which the current row ends, from 1. */
    public long getLineNumber() {
        return header.lineNumber() + parser.getCurrentLineNumber();
    }

    /** Returns an exception for the current row. */
    public InputException createError(String cause) {
        return new InputException(file, getLineNumber(), cause);
    }

    @Override
    public void close() {
        CloseHelper.quietClose(parser);
    }

    /** Returns whether any value remains. A value outside the named columns means that the others have shifted. */
    private boolean stripValues() {
        boolean hasValue = false;
        for (int column = 0; column < values.length; column++) {
            values[column] = values[column].strip();
            if (values[column].isEmpty()) {
                continue;
            }
            if (column > 0 && getColumnName(column).isEmpty()) {
                // The value may be part of a password.
                throw createError("the value in column " + (column + 1)
                        + " has no header; quote values that contain the delimiter");
            }
            hasValue = true;
        }
        return hasValue;
    }

    /**
     * Accepts {@code 5.0} and {@code 5.00}, as data frames and formatted cells write 5. {@code 5.000} may mean 5000.
     */
    private static long parseInteger(String text) {
        boolean hasZeroFraction = text.endsWith(".0") || text.endsWith(".00");
        return Long.parseLong(text, 0, hasZeroFraction ? text.lastIndexOf('.') : text.length(), 10);
    }

    private String getColumnName(int column) {
        return column < header.columnNames().size() ? header.columnNames().get(column) : "";
    }

    private InputException createRangeError(int column, long min, long max) {
        return createError("column " + getColumnName(column) + ": '" + getText(column) + "' must be an integer from "
                + min + " to " + max + ", in plain digits");
    }
}
