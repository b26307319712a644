package com.wakefield.wex.config.csv;

import com.wakefield.wex.config.text.InputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The header row of a CSV file, which also determines the file's delimiter.
 *
 * @param columnNames in lower case, with underscores between words
 */
record CsvHeader(int lineNumber, CSVFormat format, List<String> columnNames) {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_LINE_NUMBER = 100;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** Consumes {@code reader} up to and including the first line that names all of {@code requiredColumns}. */
    static CsvHeader find(Path file, BufferedReader reader, List<String> requiredColumns) throws IOException {
        List<String> fewestMissingColumns = requiredColumns;
        int closestLineNumber = 1;
        String line = reader.readLine();
        for (int lineNumber = 1; line != null && lineNumber <= MAX_LINE_NUMBER; lineNumber++) {
            for (String delimiter : DELIMITERS) {
                CsvHeader header = parse(lineNumber, line.replace(BYTE_ORDER_MARK, ""), delimiter);
                List<String> missingColumns = requiredColumns.stream()
                        .filter(name -> !header.columnNames.contains(name))
                        .toList();
                if (missingColumns.isEmpty()) {
                    return header;
                }
                if (missingColumns.size() < fewestMissingColumns.size()) {
                    fewestMissingColumns = missingColumns;
                    closestLineNumber = lineNumber;
                }
            }
            line = reader.readLine();
        }
        throw new InputException(
                file,
                closestLineNumber,
                "expected a header row with the columns " + String.join(",", requiredColumns) + "; missing: "
                        + String.join(", ", fewestMissingColumns));
    }

    private static CsvHeader parse(int lineNumber, String line, String delimiter) throws IOException {
        CSVFormat format = CSVFormat.DEFAULT
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .setIgnoreEmptyLines(false)
                .get();
        // A title row, or a header split at the wrong delimiter, need not be well quoted.
        CSVFormat lenientFormat =
                format.builder().setTrailingData(true).setLenientEof(true).get();
        try (CSVParser parser = CSVParser.parse(line, lenientFormat)) {
            List<String> columnNames = parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(name -> name.strip().toLowerCase(Locale.ROOT).replaceAll("[ -]+", "_"))
                    .toList();
            return new CsvHeader(lineNumber, format, columnNames);
        }
    }
}
