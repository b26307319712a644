package com.wakefield.wex.cli.output;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.PrintWriter;
import java.util.stream.IntStream;

/** Streams {@code {"name": [...]}} with one object a line, fast enough for millions. */
public final class JsonList {
    private final BufferedOutput output;
    private final String[] fieldPrefixes;
    private boolean isEmpty = true;

    public JsonList(PrintWriter writer, String name, String... fieldNames) {
        output = new BufferedOutput(writer);
        fieldPrefixes = IntStream.range(0, fieldNames.length)
                .mapToObj(index -> (index == 0 ? "{\"" : ",\"") + fieldNames[index] + "\":")
                .toArray(String[]::new);
        output.getBuilder().append("{\"").append(name).append("\":[");
    }

    /** Each value is a number or a string. An empty string becomes null. */
    public void addObject(Object... values) {
        StringBuilder line = output.getBuilder().append(isEmpty ? "" : ",");
        isEmpty = false;
        output.endLine();
        for (int index = 0; index < values.length; index++) {
            line.append(fieldPrefixes[index]);
            if (values[index] instanceof Number number) {
                line.append(number.longValue());
            } else if (values[index].equals("")) {
                line.append("null");
            } else {
                JsonStringEncoder.getInstance().quoteAsString((String) values[index], line.append('"'));
                line.append('"');
            }
        }
        line.append('}');
    }

    public void finishList() {
        output.getBuilder().append("]}");
        output.endLine();
        output.flush();
    }
}
