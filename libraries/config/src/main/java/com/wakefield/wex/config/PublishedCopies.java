package com.wakefield.wex.config;

import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.IoUtil;

/**
 * config.published: the configurations that this host has received. Each is a directory that appears and disappears by
 * one rename and never changes, so no lock is needed. The newest is in force, and is never removed.
 */
final class PublishedCopies {
    static final String DIRECTORY_NAME = "config.published";

    private static final Pattern COPY_NAME = Pattern.compile("(?:(\\d{1,15})-)?(\\d{1,9})-(\\d{1,18})");

    private final Path path;

    PublishedCopies(Path clusterPath) {
        path = clusterPath.resolve(DIRECTORY_NAME);
    }

    /** Returns the copies in ascending order. */
    List<ConfigOrdinal> listOrdinals() {
        return (Files.exists(path) ? new FileSystemDisk(path).listFiles() : List.<String>of())
                .stream()
                        .map(COPY_NAME::matcher)
                        .filter(Matcher::matches)
                        .map(name -> new ConfigOrdinal(
                                name.group(1) == null ? 0 : Long.parseLong(name.group(1)),
                                Integer.parseInt(name.group(2)),
                                Long.parseLong(name.group(3))))
                        .sorted()
                        .toList();
    }

    /** Returns {@link ConfigOrdinal#NONE} if there is no copy. */
    ConfigOrdinal findNewest() {
        return listOrdinals().stream().reduce(ConfigOrdinal.NONE, (first, second) -> second);
    }

    Path getPath(ConfigOrdinal ordinal) {
        String prefix = ordinal.restoreTimeMs() == 0 ? "" : ordinal.restoreTimeMs() + "-";
        return path.resolve(prefix + ordinal.dayCounter() + "-" + ordinal.revision());
    }

    /** Applies {@code reader} to the newest copy, and again if that was replaced meanwhile. */
    <T> T readNewest(Function<Path, T> reader) {
        return ConfigStore.readWhileUnchanged(this::findNewest, ordinal -> reader.apply(getPath(ordinal)));
    }

    /** Adds {@code files}, unless {@code validator} throws when it gets their directory. */
    void addCopy(ConfigFiles files, Consumer<Path> validator) {
        Path temporaryPath = createTemporaryPath();
        Path targetPath = getPath(files.toOrdinal());
        try {
            files.write(temporaryPath);
            validator.accept(temporaryPath);
            Files.move(temporaryPath, targetPath, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            // Another process of this host may have been first.
            if (Files.notExists(targetPath)) {
                throw new UncheckedIOException("cannot create " + targetPath + ": " + e, e);
            }
        } finally {
            IoUtil.delete(temporaryPath.toFile(), true);
        }
        new FileSystemDisk(path).syncDirectory();
        new FileSystemDisk(path.resolve("..")).syncDirectory();
    }

    void removeCopy(ConfigOrdinal ordinal) {
        Path temporaryPath = createTemporaryPath();
        new FileSystemDisk(path)
                .rename(
                        getPath(ordinal).getFileName().toString(),
                        temporaryPath.getFileName().toString());
        IoUtil.delete(temporaryPath.toFile(), true);
    }

    private Path createTemporaryPath() {
        return path.resolve(UUID.randomUUID() + AtomicFile.TEMPORARY_SUFFIX);
    }
}
