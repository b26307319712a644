package com.wakefield.wex.transport.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** A directory of the file system. */
public final class FileSystemDisk implements DiskTree {
    private static final Path MOUNT_TABLE = Path.of("/proc/self/mountinfo");
    private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

    private final Path directory;
    private final PageCacheControl pageCache;

    /** Opens {@code directory}, and creates it if it does not exist. */
    public FileSystemDisk(Path directory) {
        this(directory, PageCacheControl.PORTABLE);
    }

    public FileSystemDisk(Path directory, PageCacheControl pageCache) {
        this.directory = directory;
        this.pageCache = pageCache;
        try {
            createSyncedDirectory(directory);
        } catch (IOException e) {
            throw describeFailure("create", directory, e);
        }
    }

    @Override
    public DiskFile open(String name) {
        Path path = directory.resolve(name);
        try {
            return new FileSystemFile(
                    path, pageCache, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw describeFailure("open", path, e);
        }
    }

    @Override
    public Optional<DiskFile> openReadOnly(String name) {
        Path path = directory.resolve(name);
        try {
            return Optional.of(new FileSystemFile(path, pageCache, StandardOpenOption.READ));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw describeFailure("open", path, e);
        }
    }

    @Override
    public Optional<Disk> findSubdirectory(String name) {
        return Optional.of(directory.resolve(name))
                .filter(Files::isDirectory)
                .map(path -> new FileSystemDisk(path, pageCache));
    }

    @Override
    public List<String> listEntries() {
        return listFiles();
    }

    @Override
    public DiskTree openSubdirectory(String name) {
        FileSystemDisk subdirectory = new FileSystemDisk(directory.resolve(name));
        syncDirectory();
        return subdirectory;
    }

    @Override
    public boolean tryLink(String name, DiskTree target) {
        Path path = directory.resolve(name);
        Path link = ((FileSystemDisk) target).directory.resolve(name);
        try {
            if (Files.isSymbolicLink(path)) {
                // A relative link would resolve differently in target.
                Files.createSymbolicLink(
                        link,
                        directory
                                .toRealPath()
                                .resolve(Files.readSymbolicLink(path))
                                .normalize());
            } else if (isMountPoint(path)) {
                Files.createSymbolicLink(link, path.toRealPath());
            } else {
                Files.createLink(link, path);
            }
            return true;
        } catch (FileSystemException e) {
            return false;
        } catch (IOException e) {
            throw describeFailure("link", path, e);
        }
    }

    @Override
    public void deleteTree(String name) {
        Path path = directory.resolve(name);
        if (isMountPoint(path)) {
            return;
        }
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            FileSystemDisk subdirectory = new FileSystemDisk(path);
            subdirectory.listFiles().forEach(subdirectory::deleteTree);
        }
        delete(name);
    }

    @Override
    public boolean exists(String name) {
        return readFileKey(directory.resolve(name)).isPresent();
    }

    @Override
    public long readFileId(String name) {
        Path path = directory.resolve(name);
        try {
            String hostName = Files.exists(HOST_NAME_FILE) ? new String(Files.readAllBytes(HOST_NAME_FILE), UTF_8) : "";
            // A copy can get the same inode number, but cannot preserve the status change time.
            String description = hostName + " " + path.toRealPath() + " "
                    + new TreeMap<>(Files.readAttributes(path, "unix:ino,ctime"));
            return UUID.nameUUIDFromBytes(description.getBytes(UTF_8)).getMostSignificantBits();
        } catch (IOException e) {
            throw describeFailure("read the attributes of", path, e);
        }
    }

    @Override
    public List<String> listFiles() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw describeFailure("list", directory, e);
        }
    }

    @Override
    public void rename(String sourceName, String targetName) {
        try {
            Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw describeFailure("rename", directory.resolve(sourceName), e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(directory.resolve(name));
        } catch (IOException e) {
            throw describeFailure("delete", directory.resolve(name), e);
        }
    }

    @Override
    public void syncDirectory() {
        try {
            syncPath(directory);
        } catch (IOException e) {
            throw describeFailure("sync", directory, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public void evictFromCache(String name) {
        pageCache.evictFile(directory.resolve(name));
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** Returns whether {@code path} itself is a mount point. A bind mount has the device of its parent. */
    public static boolean isMountPoint(Path path) {
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        try {
            Path realPath = path.toRealPath();
            if (!Files.exists(MOUNT_TABLE)) {
                return !Files.getFileStore(realPath).equals(Files.getFileStore(realPath.resolve("..")));
            }
            // The fifth field is the mount point, with octal escapes for white space and backslashes.
            return new String(Files.readAllBytes(MOUNT_TABLE), UTF_8)
                    .lines()
                    .map(line -> line.split(" ", -1)[4].translateEscapes())
                    .anyMatch(realPath.toString()::equals);
        } catch (IOException e) {
            throw describeFailure("find the device of", path, e);
        }
    }

    /** Returns the device and inode of {@code path}. Unlike {@link Files#exists}, this throws on an I/O error. */
    static Optional<Object> readFileKey(Path path) {
        try {
            return Optional.of(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw describeFailure("read the attributes of", path, e);
        }
    }

    /**
     * Creates {@code path} and its missing parents. An unsynced directory can vanish in a power loss, with its synced
     * files.
     */
    public static void createSyncedDirectory(Path path) throws IOException {
        // Before Java 20, createDirectories can refuse a symbolic link to a directory.
        if (!Files.isDirectory(path)) {
            Path parent = Objects.requireNonNull(path.toAbsolutePath().getParent());
            createSyncedDirectory(parent);
            Files.createDirectories(path);
            syncPath(parent);
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    static UncheckedIOException describeFailure(String operation, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + operation + " " + path + ": " + cause, cause);
    }
}
