package com.wakefield.wex.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The release that this process runs. */
public final class Release {
    /** The version of the Maven build, such as {@code 0.4.0}. */
    public static final String VERSION = readVersion();

    private Release() {}

    private static String readVersion() {
        try (InputStream input = requireNonNull(Release.class.getResourceAsStream("release-version"))) {
            return new String(input.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the resource release-version", e);
        }
    }
}
