package com.wakefield.wex.system.storage;

import com.github.luben.zstd.ZstdInputStream;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.system.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The archives of the directories that the releases wrote. */
final class ReleaseFixtures {
    private static final Path DIRECTORY = Path.of("src/test/fixtures");

    private ReleaseFixtures() {}

    static void extractArchive(String fileName, Path targetDirectory) throws IOException {
        Path tarFile = targetDirectory.resolve("fixture.tar");
        try (InputStream input = new ZstdInputStream(Files.newInputStream(DIRECTORY.resolve(fileName)))) {
            Files.copy(input, tarFile);
        }
        Programs.runCommand(new ProcessBuilder("tar", "-xf", tarFile.toString()).directory(targetDirectory.toFile()));
        Files.delete(tarFile);
    }

    /** Moves the 100 ports from {@code oldBasePort}, which is a multiple of 100, to {@code newBasePort}. */
    static void replacePorts(Path file, int oldBasePort, int newBasePort) {
        TextFiles.write(
                file,
                Pattern.compile("\\b" + oldBasePort / 100 + "\\d\\d\\b")
                        .matcher(TextFiles.read(file))
                        .replaceAll(
                                port -> Integer.toString(Integer.parseInt(port.group()) + newBasePort - oldBasePort)));
    }
}
