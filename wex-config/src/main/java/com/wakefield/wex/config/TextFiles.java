package com.wakefield.wex.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Reads and writes small UTF-8 files. A write is atomic: a crash leaves the old content or the new. */
public final class TextFiles {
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
    static void writeSecret(Path file, CharSequence text) {
        replaceFile(file, text, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private static void replaceFile(Path file, CharSequence text, FileAttribute<?>... attributes) {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try {
            Files.deleteIfExists(temporaryFile);
            try (FileChannel channel = FileChannel.open(temporaryFile, Set.of(CREATE_NEW, WRITE), attributes)) {
                Channels.newOutputStream(channel).write(text.toString().getBytes(UTF_8));
                channel.force(true);
            }
            Files.move(temporaryFile, file, ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
    }
}
