package com.wakefield.wex.simulator;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/** Compiles all mutated source files of check-mutations in one JVM, which is far faster than one javac for each. */
final class OverlayCompiler {
    private OverlayCompiler() {}

    /**
     * Compiles the source file in each of {@code directoryNames} into that directory, against this JVM's class path. A
     * file with an error produces a message and no class file.
     */
    public static void main(String[] directoryNames) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
            for (String directoryName : directoryNames) {
                Path directory = Path.of(directoryName);
                files.setLocationFromPaths(StandardLocation.CLASS_OUTPUT, List.of(directory));
                try (Stream<Path> sourceFiles = Files.list(directory)) {
                    var sources = files.getJavaFileObjectsFromPaths(sourceFiles.toList());
                    compiler.getTask(null, files, null, List.of("-proc:none"), null, sources)
                            .call();
                }
            }
        }
    }
}
