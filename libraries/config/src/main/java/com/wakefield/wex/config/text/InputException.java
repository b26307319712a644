package com.wakefield.wex.config.text;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** An input file is unreadable or invalid. The message names the file, the line if there is one, and the cause. */
public final class InputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InputException(Path file, long lineNumber, String cause) {
        super(file + ":" + lineNumber + ": " + maskControlCharacters(cause));
    }

    public InputException(Path file, String cause) {
        super(file + ": " + maskControlCharacters(cause));
    }

    public InputException(Path file, IOException cause) {
        super(file + ": " + describeCause(cause), cause);
    }

    private static String describeCause(IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return "no such file";
        }
        if (cause instanceof AccessDeniedException) {
            return "permission denied";
        }
        if (cause instanceof CharacterCodingException) {
            return "not UTF-8 text; save the file as UTF-8";
        }
        return String.valueOf(cause.getMessage());
    }

    /** A cause quotes the file's text, which must not break a log line or drive a terminal. */
    private static String maskControlCharacters(String cause) {
        return cause.replaceAll("\\p{Cc}", "?");
    }
}
