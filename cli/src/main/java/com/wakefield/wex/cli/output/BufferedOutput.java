package com.wakefield.wex.cli.output;

import java.io.PrintWriter;

/**
 * Standard output for a command that may print millions of lines, which the command's own writer flushes one by one.
 */
public final class BufferedOutput {
    private static final int FLUSH_LENGTH = 64 * 1024;

    private final PrintWriter writer;
    private final StringBuilder text = new StringBuilder();

    public BufferedOutput(PrintWriter writer) {
        this.writer = writer;
    }

    /** Returns the builder to append the current line to. */
    public StringBuilder getBuilder() {
        return text;
    }

    public void endLine() {
        text.append('\n');
        if (text.length() >= FLUSH_LENGTH) {
            flush();
        }
    }

    /** Throws an IllegalStateException if the output is closed, which ends a command that is piped to {@code head}. */
    public void flush() {
        if (text.isEmpty()) {
            return;
        }
        writer.append(text);
        text.setLength(0);
        // The writer wraps System.out, which records its errors instead of throwing them.
        if (writer.checkError() || System.out.checkError()) {
            throw new IllegalStateException("cannot write to standard output: it is closed or full");
        }
    }
}
