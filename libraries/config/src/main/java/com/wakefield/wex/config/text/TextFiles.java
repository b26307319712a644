package com.wakefield.wex.config.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and writes small UTF-8 files. A write goes through an {@link AtomicFile}. */
public final class TextFiles {
    public static final FileAttribute<?> SECRET_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private TextFiles() {}

    /** Returns the content of {@code file} without a byte order mark, or throws an {@link InputException}. */
    public static String read(Path file) {
        try {
            String text = Files.readString(file);
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (IOException e) {
            throw new InputException(file, e);
        }
    }

    /** Returns the non-negative integer that {@code file} consists of, or throws an {@link InputException}. */
    public static long readNumber(Path file) {
        String text = read(file).strip();
        if (!text.matches("\\d{1,18}")) {
            throw new InputException(file, 1, "expected a number of at most 18 digits");
        }
        return Long.parseLong(text);
    }

    public static void write(Path file, CharSequence text) {
        replaceFile(file, text);
    }

    /** Writes a file that has mode 0600 from the moment it exists. */
    public static void writeSecret(Path file, CharSequence text) {
        replaceFile(file, text, SECRET_MODE);
    }

    private static void replaceFile(Path file, CharSequence text, FileAttribute<?>... attributes) {
        try (AtomicFile target = new AtomicFile(file, attributes)) {
            target.getOutput().write(text.toString().getBytes(UTF_8));
            target.commit();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }
}
