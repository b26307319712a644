package com.wakefield.wex.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows printed in left-aligned columns. An empty cell is a dash, so that every row splits into the same fields. */
public final class TextTable {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public TextTable(String... headers) {
        widths = new int[headers.length];
        addRow((Object[]) headers);
    }

    public void addRow(Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(Object::toString)
                .map(text -> text.isEmpty() ? "-" : text)
                .toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    public void print(PrintWriter output) {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String cell = row.get(column);
                line.append(cell).append(" ".repeat(widths[column] - cell.length() + COLUMN_GAP));
            }
            output.println(line.toString().stripTrailing());
        }
    }
}
