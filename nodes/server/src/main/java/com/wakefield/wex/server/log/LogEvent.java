package com.wakefield.wex.server.log;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** One message of the log. */
record LogEvent(
        Instant time,
        Level level,
        String loggerName,
        String message,
        @Nullable Throwable throwable) {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSXXX").withZone(ZoneId.systemDefault());
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    /** Returns one line and any stack trace. A user's text in the message cannot start another line. */
    String formatText() {
        StringWriter text = new StringWriter();
        text.append(TIME_FORMAT.format(time) + " " + level + " " + loggerName + " - ")
                .append(CONTROL_CHARACTER.matcher(message).replaceAll("?"))
                .append('\n');
        if (throwable != null) {
            throwable.printStackTrace(new PrintWriter(text));
        }
        return text.toString();
    }
}
