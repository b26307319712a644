package com.wakefield.wex.launcher;

import java.util.List;

/** The bin/wex script that started this process. Child processes go through it to get their JVM options. */
public final class Launcher {
    private static final String PATH_PROPERTY = "wex.launcher";

    private Launcher() {}

    /** Returns a builder for the command {@code wex arguments}. */
    public static ProcessBuilder createProcessBuilder(String... arguments) {
        String path = System.getProperty(PATH_PROPERTY);
        if (path == null) {
            throw new IllegalStateException(
                    "the system property " + PATH_PROPERTY + " is not set; run wex through bin/wex");
        }
        ProcessBuilder builder = new ProcessBuilder(path);
        builder.command().addAll(List.of(arguments));
        return builder;
    }
}
