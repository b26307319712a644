package com.wakefield.wex.testsupport;

import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.DiskTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A directory in memory. A power loss keeps a random subset of its unsynced sectors and directory operations. */
public final class SimulatedDisk implements DiskTree {
    /** The message of the exception that a write past the capacity throws. */
    public static final String DISK_FULL_MESSAGE = "No space left on device";

    /** The message of the exception that a failing sync or read throws. */
    public static final String IO_ERROR_MESSAGE = "Input/output error";

    /** A copy of all files at one instant. */
    public static final class Image {
        private final Map<String, FileContent> files = new TreeMap<>();

        private Image() {}
    }

    private final Simulation simulation;
    private final String description;
    private final Map<String, FileContent> files;
    private final boolean durableOnly;
    private final Map<String, FileContent> syncedFiles = new TreeMap<>();
    private final List<Consumer<Map<String, FileContent>>> unsyncedOperations = new ArrayList<>();
    private final Map<String, SimulatedDisk> subdirectories = new TreeMap<>();
    private final Set<String> brokenLinkNames = new TreeSet<>();
    private long capacityBytes = Long.MAX_VALUE;
    private boolean linkable = true;
    private boolean supportsDirectIo = true;
    private boolean readOnly;
    private long latencyNs;
    private long syncLatencyNs;
    private long readLatencyNs;
    private long writeStallEndNs;
    private long syncStallEndNs;
    private Predicate<String> failingSyncs = name -> false;
    private Predicate<String> failingReads = name -> false;

    SimulatedDisk(Simulation simulation, String description) {
        this(simulation, description, new TreeMap<>(), false);
    }

    private SimulatedDisk(
            Simulation simulation, String description, Map<String, FileContent> files, boolean durableOnly) {
        this.files = files;
        this.durableOnly = durableOnly;
        this.simulation = simulation;
        this.description = description;
    }

    @Override
    public DiskFile open(String name) {
        if (!exists(name)) {
            FileContent content = new FileContent();
            modifyDirectory(directory -> directory.put(name, content));
        }
        return new Handle(name, getContent(name));
    }

    @Override
    public Optional<DiskFile> openReadOnly(String name) {
        return Optional.ofNullable(files.get(name)).map(content -> new Handle(name, content));
    }

    @Override
    public Optional<Disk> findSubdirectory(String name) {
        return brokenLinkNames.contains(name) ? Optional.empty() : Optional.ofNullable(subdirectories.get(name));
    }

    /**
     * Returns the subdirectory {@code name}, and creates it on first use. It is a separate device: it loses power with
     * this one, but has its own capacity and latency, and is no part of an image or a wipe.
     */
    public SimulatedDisk mountSubdirectory(String name) {
        return subdirectories.computeIfAbsent(name, key -> new SimulatedDisk(simulation, description + "/" + key));
    }

    /** Makes the subdirectory {@code name} appear as a symbolic link whose target is gone, or restores it. */
    public void setLinkBroken(String name, boolean broken) {
        if (broken) {
            brokenLinkNames.add(name);
        } else {
            brokenLinkNames.remove(name);
        }
    }

    @Override
    public List<String> listEntries() {
        return Stream.concat(files.keySet().stream(), subdirectories.keySet().stream())
                .sorted()
                .toList();
    }

    /** The subdirectory's own entry is durable at once, also when it is renamed or deleted. */
    @Override
    public SimulatedDisk openSubdirectory(String name) {
        if (capacityBytes == 0 && !subdirectories.containsKey(name)) {
            throw new UncheckedIOException(DISK_FULL_MESSAGE, new IOException(DISK_FULL_MESSAGE));
        }
        return mountSubdirectory(name);
    }

    /** A subdirectory counts as a symbolic link. */
    @Override
    public boolean tryLink(String name, DiskTree target) {
        SimulatedDisk targetDisk = (SimulatedDisk) target;
        if (subdirectories.containsKey(name)) {
            targetDisk.subdirectories.put(name, mountSubdirectory(name));
            return true;
        }
        if (linkable) {
            FileContent content = getContent(name);
            targetDisk.modifyDirectory(directory -> directory.put(name, content));
        }
        return linkable;
    }

    @Override
    public void deleteTree(String name) {
        delete(name);
        subdirectories.remove(name);
    }

    /** Makes {@link #tryLink} fail for files, as if this directory were a device of its own. */
    public void disableLinks() {
        linkable = false;
    }

    @Override
    public boolean exists(String name) {
        return files.containsKey(name);
    }

    @Override
    public long readFileId(String name) {
        return getContent(name).getId();
    }

    @Override
    public List<String> listFiles() {
        List<String> names = new ArrayList<>(files.keySet());
        names.addAll(brokenLinkNames);
        return names;
    }

    @Override
    public void rename(String sourceName, String targetName) {
        if (subdirectories.containsKey(sourceName)) {
            beginModification();
            subdirectories.put(targetName, subdirectories.remove(sourceName));
            return;
        }
        FileContent content = getContent(sourceName);
        modifyDirectory(directory -> {
            directory.values().remove(content);
            directory.put(targetName, content);
        });
    }

    @Override
    public void delete(String name) {
        modifyDirectory(directory -> directory.remove(name));
    }

    @Override
    public void syncDirectory() {
        beginModification();
        unsyncedOperations.forEach(operation -> operation.accept(syncedFiles));
        unsyncedOperations.clear();
    }

    /** Makes each modification and sync block the calling thread for {@code latencyNs}. */
    public void setLatencyNs(long latencyNs) {
        this.latencyNs = latencyNs;
    }

    /**
     * Adds {@code syncLatencyNs} to each sync of a file, as when the page cache accepts writes for a stalled device.
     */
    public void setSyncLatencyNs(long syncLatencyNs) {
        this.syncLatencyNs = syncLatencyNs;
    }

    /** Makes every modification and sync that starts within {@code durationNs} return only at the end of that time. */
    public void stallWrites(long durationNs) {
        writeStallEndNs = simulation.getNowNs() + durationNs;
    }

    /** Like {@link #stallWrites}, but only for the syncs of files. */
    public void stallSyncs(long durationNs) {
        syncStallEndNs = simulation.getNowNs() + durationNs;
    }

    /** Returns the time at which the last stall of writes or syncs ends. */
    public long getStallEndNs() {
        return Math.max(writeStallEndNs, syncStallEndNs);
    }

    /** Makes the direct modes of {@link DiskFile#trySetWriteMode} fail from now on. */
    public void disableDirectIo() {
        supportsDirectIo = false;
    }

    /** Makes every modification fail. */
    public void setReadOnly(boolean readOnly) {
        this.readOnly = readOnly;
    }

    /** Makes each read block the calling thread for {@code readLatencyNs}. */
    public void setReadLatencyNs(long readLatencyNs) {
        this.readLatencyNs = readLatencyNs;
    }

    /**
     * Makes the syncs fail for which {@code fileNameFilter} holds. As on Linux, data that a failed sync did not write
     * stays readable until a power loss, and later syncs succeed without writing it.
     */
    public void setFailingSyncs(Predicate<String> fileNameFilter) {
        failingSyncs = fileNameFilter;
    }

    /** Makes the reads by a simulated process fail for which {@code fileNameFilter} holds. */
    public void setFailingReads(Predicate<String> fileNameFilter) {
        failingReads = fileNameFilter;
    }

    /**
     * Makes the page at {@code fileOffset} of the file {@code name} unreadable until it is overwritten or truncated. As
     * on Linux, a write to a part of that page fails too, because it has to read the rest.
     */
    public void makePageUnreadable(String name, long fileOffset) {
        getContent(name).makePageUnreadable(fileOffset);
    }

    /** Returns a view, only for reading, of what is certain to survive a power loss. */
    public SimulatedDisk createDurableView() {
        SimulatedDisk view = new SimulatedDisk(simulation, description, syncedFiles, true);
        subdirectories.forEach((name, subdirectory) -> view.subdirectories.put(name, subdirectory.createDurableView()));
        return view;
    }

    /** Makes a write fail, after storing the part that fits, if it takes the total file size past {@code byteCount}. */
    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(FileContent::getSize).sum();
    }

    /** Inverts bit {@code bitIndex} (0 to 7) of the byte at {@code fileOffset} of the file {@code name}. */
    public void flipBit(String name, long fileOffset, int bitIndex) {
        getContent(name).flipBit(fileOffset, bitIndex);
    }

    public Image createImage() {
        Image image = new Image();
        files.forEach((name, content) -> image.files.put(name, content.copy()));
        return image;
    }

    /** Replaces all files with those of {@code image}. No running process may be using the disk. */
    public void restoreImage(Image image) {
        syncedFiles.clear();
        image.files.forEach((name, content) -> syncedFiles.put(name, content.copy()));
        revertDirectory();
    }

    /** Copies the files of {@code image} over the present ones, and keeps all others, as {@code cp} does. */
    public void overlayImage(Image image) {
        Image merged = createImage();
        merged.files.putAll(image.files);
        restoreImage(merged);
    }

    /**
     * Gives the page at {@code fileOffset} of the file {@code name} its content in {@code image}, or zeros, as if the
     * device had lost the later writes.
     */
    public void revertPage(String name, long fileOffset, Image image) {
        long pageOffset = fileOffset - fileOffset % DiskFile.PAGE_LENGTH;
        FileContent content = getContent(name);
        int length = (int) Math.max(0, Math.min(DiskFile.PAGE_LENGTH, content.getSize() - pageOffset));
        ByteBuffer oldPage = ByteBuffer.allocate(length);
        ByteBuffer page = ByteBuffer.allocate(length);
        image.files.getOrDefault(name, new FileContent()).read(oldPage, pageOffset, false);
        content.read(page, pageOffset, false);
        for (int bitIndex = 0; bitIndex < length * Byte.SIZE; bitIndex++) {
            int offset = bitIndex / Byte.SIZE;
            if (((oldPage.get(offset) ^ page.get(offset)) & (1 << (bitIndex % Byte.SIZE))) != 0) {
                content.flipBit(pageOffset + offset, bitIndex % Byte.SIZE);
            }
        }
    }

    /** Deletes all files. Open handles remain usable. */
    public void wipe() {
        restoreImage(new Image());
    }

    @Override
    public String toString() {
        return description;
    }

    void losePower() {
        RandomGenerator random = simulation.getRandom();
        loseUnsyncedWrites(random.nextBoolean() ? 1 : random.nextDouble());
    }

    /** Undoes each unsynced sector and directory operation with {@code lossProbability}. */
    public void loseUnsyncedWrites(double lossProbability) {
        RandomGenerator random = simulation.getRandom();
        for (Consumer<Map<String, FileContent>> operation : unsyncedOperations) {
            if (random.nextDouble() >= lossProbability) {
                operation.accept(syncedFiles);
            }
        }
        revertDirectory();
        files.values().forEach(content -> content.losePower(random, lossProbability));
        subdirectories.values().forEach(SimulatedDisk::losePower);
    }

    private void beginModification() {
        if (readOnly) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
        }
        simulation.beginSystemCall(latencyNs);
        blockUntil(writeStallEndNs);
    }

    private void blockUntil(long timeNs) {
        SimulatedProcess process = simulation.getCurrentProcess();
        if (process != null) {
            process.blockThreadUntil(timeNs);
        }
    }

    private void blockFor(long durationNs) {
        SimulatedProcess process = simulation.getCurrentProcess();
        if (process != null) {
            process.blockThread(durationNs);
        }
    }

    private void revertDirectory() {
        unsyncedOperations.clear();
        files.clear();
        files.putAll(syncedFiles);
    }

    private void modifyDirectory(Consumer<Map<String, FileContent>> operation) {
        beginModification();
        operation.accept(files);
        unsyncedOperations.add(operation);
    }

    private FileContent getContent(String name) {
        FileContent content = files.get(name);
        if (content == null) {
            throw new UncheckedIOException(new NoSuchFileException(description + "/" + name));
        }
        return content;
    }

    private final class Handle implements DiskFile {
        private final String name;
        private final FileContent content;
        private boolean padsWrites;
        private boolean closed;

        Handle(String name, FileContent content) {
            this.name = name;
            this.content = content;
        }

        @Override
        public int read(ByteBuffer destination, long fileOffset) {
            blockFor(readLatencyNs);
            if ((simulation.getCurrentProcess() != null && failingReads.test(name))
                    || content.overlapsUnreadablePage(fileOffset, destination.remaining())) {
                throw new UncheckedIOException(IO_ERROR_MESSAGE, new IOException(IO_ERROR_MESSAGE));
            }
            return getOpenContent().read(destination, fileOffset, durableOnly);
        }

        @Override
        public void write(ByteBuffer source, long fileOffset) {
            beginModification();
            long length = source.remaining();
            if (!content.prepareWrite(fileOffset, length)) {
                throw new UncheckedIOException(IO_ERROR_MESSAGE, new IOException(IO_ERROR_MESSAGE));
            }
            if (capacityBytes != Long.MAX_VALUE) {
                long maxSize = content.getSize() + Math.max(0, capacityBytes - getUsedBytes());
                length = Math.max(0, Math.min(length, maxSize - fileOffset));
            }
            getOpenContent().write(source, fileOffset, (int) length);
            if (padsWrites && !source.hasRemaining()) {
                long endOffset = fileOffset + length;
                long maxPaddingLength = capacityBytes == Long.MAX_VALUE ? PAGE_LENGTH : getSize() - endOffset;
                int paddingLength = (int) Math.min(Math.floorMod(-endOffset, PAGE_LENGTH), maxPaddingLength);
                content.write(ByteBuffer.allocate(paddingLength), endOffset, paddingLength);
            }
            if (source.hasRemaining()) {
                throw new UncheckedIOException(DISK_FULL_MESSAGE, new IOException(DISK_FULL_MESSAGE));
            }
        }

        @Override
        public long getSize() {
            return getOpenContent().getSize();
        }

        @Override
        public void truncate(long size) {
            beginModification();
            getOpenContent().truncate(size);
        }

        @Override
        public boolean isUnlinked() {
            return files.get(name) != content;
        }

        @Override
        public void sync() {
            beginModification();
            blockUntil(syncStallEndNs);
            blockFor(syncLatencyNs);
            if (failingSyncs.test(name)) {
                RandomGenerator random = simulation.getRandom();
                getOpenContent().failSync(random, random.nextBoolean() ? 1 : random.nextDouble());
                throw new UncheckedIOException(IO_ERROR_MESSAGE, new IOException(IO_ERROR_MESSAGE));
            }
            getOpenContent().sync();
        }

        @Override
        public boolean trySetWriteMode(WriteMode mode) {
            padsWrites = supportsDirectIo && mode == WriteMode.DIRECT_PADDED;
            return supportsDirectIo || mode == WriteMode.BUFFERED;
        }

        @Override
        public void close() {
            closed = true;
        }

        private FileContent getOpenContent() {
            if (closed) {
                throw new UncheckedIOException(new ClosedChannelException());
            }
            return content;
        }
    }
}
