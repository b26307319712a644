package com.wakefield.wex.replication.segment;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import com.wakefield.wex.transport.disk.IoScheduler;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of one log, shared by all threads of a process. A segment is raw, compressed, or compressed and in
 * the archive subdirectory. If it exists in several forms, the first of these counts. Every transition makes the new
 * form durable before it removes the old one.
 */
public final class SegmentDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
    private static final long NO_SEGMENT = -1;
    private static final long INSTALLING = -2;
    private static final String RAW_SUFFIX = ".log";
    static final String COMPRESSED_SUFFIX = ".log.zst";
    private static final Pattern SEGMENT_NAME = Pattern.compile("([a-z]+)-([0-9a-f]{16})(.*)");

    private final Disk disk;
    private final Optional<DataIdentity> identity;
    private final String logName;
    private final int segmentLength;
    private final AtomicLong compressedEndPosition;
    private final AtomicLong transitionCount;
    private final AtomicLong installedPosition;
    private final AtomicReference<JournalEpochs> epochs;
    private final BackgroundSyncs backgroundSyncs;
    private final boolean paced;
    private final Object creationLock;
    private final Object decompressionLock;
    private final CurrentSegment currentSegment;
    private boolean scanned;

    public SegmentDirectory(Disk disk, LogKind kind, LogSizes sizes) {
        this.disk = disk;
        this.identity = IdentityFile.read(disk);
        this.logName = kind == LogKind.JOURNAL ? "journal" : "output";
        this.segmentLength = sizes.segmentLength();
        this.compressedEndPosition = new AtomicLong();
        this.transitionCount = new AtomicLong();
        this.installedPosition = new AtomicLong(NO_SEGMENT);
        this.epochs = new AtomicReference<>(JournalEpochs.UNKNOWN);
        this.backgroundSyncs = new BackgroundSyncs();
        this.paced = false;
        this.creationLock = new Object();
        this.decompressionLock = new Object();
        this.currentSegment = new CurrentSegment(disk);
    }

    /** Creates a view of {@code directory} that shares its state, and whose file access {@code scheduler} paces. */
    public SegmentDirectory(SegmentDirectory directory, IoScheduler scheduler) {
        this.disk = scheduler.createPacedDisk(directory.disk);
        this.identity = directory.identity;
        this.logName = directory.logName;
        this.segmentLength = directory.segmentLength;
        this.compressedEndPosition = directory.compressedEndPosition;
        this.transitionCount = directory.transitionCount;
        this.installedPosition = directory.installedPosition;
        this.epochs = directory.epochs;
        this.backgroundSyncs = directory.backgroundSyncs;
        this.paced = true;
        this.creationLock = directory.creationLock;
        this.decompressionLock = directory.decompressionLock;
        this.currentSegment = directory.currentSegment;
        this.scanned = directory.scanned;
    }

    /** Lists the files, so that later writes at the end of the log need not access the archive. */
    public static SegmentDirectory scanFiles(Disk disk, LogKind kind, LogSizes sizes) {
        SegmentDirectory directory = new SegmentDirectory(disk, kind, sizes);
        for (Disk location : directory.getLocations()) {
            directory.listCompressedSegments(location).forEach(directory::recordTransition);
        }
        directory.scanned = true;
        return directory;
    }

    public Disk getDisk() {
        return disk;
    }

    public JournalEpochs getEpochs() {
        return requireNonNull(epochs.get());
    }

    /** Makes every reader treat a record that disagrees with {@code newEpochs} as damaged. */
    public void setEpochs(JournalEpochs newEpochs) {
        epochs.set(newEpochs);
    }

    public CurrentSegment getCurrentSegment() {
        return currentSegment;
    }

    /** Makes the segment that holds {@code position} the current one, after the end of the log has moved there. */
    public void resetCurrentSegment(long position) {
        currentSegment.requireLinked();
        currentSegment.close();
        if (hasRawFile(position)) {
            currentSegment.advanceTo(getRawName(position));
        }
    }

    public boolean hasRawFile(long position) {
        return disk.exists(getRawName(position));
    }

    /** Returns whether the segment that holds {@code position} exists in any form. This can block on the archive. */
    public boolean hasFile(long position) {
        String name = getCompressedName(position);
        return hasRawFile(position)
                || disk.exists(name)
                || (mayBeCompressed(position)
                        && findArchive().filter(archive -> archive.exists(name)).isPresent());
    }

    /** Returns nothing for a directory of the first release. */
    Optional<DataIdentity> findIdentity() {
        return identity;
    }

    /** Opens the file {@code name} as a raw segment for writing, and gives it a header unless it has one. */
    public DiskFile openRawFile(String name) {
        DiskFile file = disk.open(name);
        try {
            if (identity.isPresent() && SegmentHeader.read(file).isEmpty()) {
                SegmentHeader.write(file, identity.get());
            }
            return skipHeader(file);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** Opens the raw form of the segment that holds {@code position} for reading, if it exists. */
    public Optional<DiskFile> openRawReadOnly(long position) {
        return disk.openReadOnly(getRawName(position)).map(this::skipHeader);
    }

    public Optional<Disk> findArchive() {
        return ArchiveLocation.findArchive(disk);
    }

    /**
     * Returns whether a segment that starts before {@code endPosition} exists in no form. If any is only in the
     * archive, this reads the index of one, which {@code sampleNumber} selects, and throws if the archive is
     * unavailable.
     */
    public boolean hasMissingSegment(long endPosition, int sampleNumber) {
        // Listing the forms in the order of their transitions finds a segment that is being moved.
        Set<Long> positions = listRawSegments().boxed().collect(toCollection(HashSet::new));
        listCompressedSegments(disk).forEach(positions::add);
        List<Long> archivedPositions = LongStream.iterate(
                        0, position -> position < endPosition, position -> position + segmentLength)
                .filter(position -> !positions.contains(position))
                .boxed()
                .toList();
        if (archivedPositions.isEmpty()) {
            return false;
        }
        findArchive().ifPresent(archive -> listCompressedSegments(archive).forEach(positions::add));
        ArchiveLocation.requireNoBrokenLink(disk);
        try (CompressedSegment sample =
                openCompressed(archivedPositions.get(sampleNumber % archivedPositions.size()))) {
            return sample == null || !positions.containsAll(archivedPositions);
        }
    }

    public int getSegmentLength() {
        return segmentLength;
    }

    public long getSegmentPosition(long position) {
        return position - position % segmentLength;
    }

    /** Returns the name of the raw file that holds {@code position}. */
    public String getRawName(long position) {
        return getBaseName(position) + RAW_SUFFIX;
    }

    public String getCompressedName(long position) {
        return getBaseName(position) + COMPRESSED_SUFFIX;
    }

    public String getTemporaryName(String operation) {
        return operation + "-" + logName + ".tmp";
    }

    /** Returns the first positions of the raw segments, in ascending order. */
    public LongStream listRawSegments() {
        return listSegments(disk, RAW_SUFFIX);
    }

    LongStream listCompressedSegments(Disk location) {
        return listSegments(location, COMPRESSED_SUFFIX);
    }

    public long getCompressedEndPosition() {
        return compressedEndPosition.get();
    }

    /** Returns the name of the file that hides the archived form of a segment until it is archived again. */
    String getVoidMarkerName(long segmentPosition) {
        return getCompressedName(segmentPosition) + ".void";
    }

    /** Like {@link #mayBeCompressed}, but also for a directory whose files have not been scanned. */
    boolean mayHaveCompressedForm(long position) {
        return !scanned || mayBeCompressed(position);
    }

    /** Returns false if the segment that holds {@code position} certainly has no compressed form. */
    public boolean mayBeCompressed(long position) {
        return position < compressedEndPosition.get();
    }

    /** Returns a counter that changes when handles on segments that {@link #mayBeCompressed} must be reopened. */
    long getTransitionCount() {
        return transitionCount.get();
    }

    public void recordTransition(long segmentPosition) {
        compressedEndPosition.accumulateAndGet(segmentPosition + segmentLength, Math::max);
        transitionCount.incrementAndGet();
    }

    BackgroundSyncs getBackgroundSyncs() {
        return backgroundSyncs;
    }

    /** Returns whether this is the view of background threads. Any other thread's failed sync stops the replica. */
    boolean isPaced() {
        return paced;
    }

    /** Opens the compressed form of a segment, or returns null if no file with an intact index exists. */
    public @Nullable CompressedSegment openCompressed(long segmentPosition) {
        String name = getCompressedName(segmentPosition);
        CompressedSegment local = openCompressed(disk, name, segmentPosition);
        if (local != null || disk.exists(getVoidMarkerName(segmentPosition))) {
            return local;
        }
        Optional<Disk> archive = findArchive();
        return archive.isPresent() ? openCompressed(archive.get(), name, segmentPosition) : null;
    }

    /** Like {@link #openCompressed(long)}, for the file {@code name}. */
    public @Nullable CompressedSegment openCompressed(Disk location, String name, long segmentPosition) {
        return location.openReadOnly(name)
                .map(file -> CompressedSegment.open(file, segmentPosition, segmentLength, identity))
                .orElse(null);
    }

    /**
     * Opens the raw form of a segment for writing. A compressed segment is decompressed first; only repair does that.
     */
    public DiskFile openWritable(long segmentPosition) {
        if (mayBeCompressed(segmentPosition) && !hasRawFile(segmentPosition)) {
            decompressSegment(segmentPosition);
        }
        synchronized (creationLock) {
            if (!hasRawFile(segmentPosition)) {
                installedPosition.set(NO_SEGMENT);
            }
            currentSegment.advanceTo(getRawName(segmentPosition));
            return openRawFile(getRawName(segmentPosition));
        }
    }

    /** Returns whether the segment that holds {@code position} certainly exists in no form. */
    public boolean isMissing(long position) {
        // The order follows the steps of a compression.
        return !hasRawFile(position) && !mayBeCompressed(position);
    }

    /** Durably renames the file {@code name} to the segment that holds {@code position}, unless that exists. */
    public void installSegment(String name, long position) {
        long segmentPosition = getSegmentPosition(position);
        synchronized (creationLock) {
            if (!isMissing(position)) {
                return;
            }
            disk.rename(name, getRawName(position));
            installedPosition.set(INSTALLING);
        }
        disk.syncDirectory();
        installedPosition.compareAndSet(INSTALLING, segmentPosition);
    }

    /** Returns true only if the segment's raw file is the last that {@link #installSegment} has made durable. */
    boolean isDurablyInstalled(long segmentPosition) {
        return installedPosition.get() == segmentPosition && !mayBeCompressed(segmentPosition);
    }

    /**
     * Creates an empty raw file for each compressed segment that starts in a range about to be appended. Appends
     * rewrite the whole segment, so they need not wait for its decompression.
     */
    public void supersedeCompressedSegments(long startPosition, long endPosition) {
        long limitPosition = Math.min(endPosition, compressedEndPosition.get());
        for (long position = getSegmentPosition(startPosition + segmentLength - 1);
                position < limitPosition;
                position += segmentLength) {
            openRawFile(getRawName(position)).close();
            recordTransition(position);
        }
    }

    /** Durably removes all bytes from {@code position}. Raw files are emptied: other threads may have them open. */
    public void truncate(long position) {
        long firstSegmentPosition = getSegmentPosition(position);
        if (mayBeCompressed(position)) {
            // The first segment stays unless the raw file certainly has its bytes before position.
            boolean keepsFirstSegment = position > firstSegmentPosition && !decompressSegment(firstSegmentPosition);
            removeCompressedSegments(keepsFirstSegment ? firstSegmentPosition + segmentLength : firstSegmentPosition);
            recordTransition(firstSegmentPosition);
        }
        listRawSegments()
                .filter(segmentPosition -> segmentPosition >= firstSegmentPosition)
                .forEach(segmentPosition -> {
                    try (DiskFile file = openRawFile(getRawName(segmentPosition))) {
                        file.truncate(Math.max(0, position - segmentPosition));
                        file.sync();
                    }
                });
        resetCurrentSegment(position);
    }

    private void removeCompressedSegments(long startPosition) {
        listCompressedSegments(disk)
                .filter(position -> position >= startPosition)
                .mapToObj(this::getCompressedName)
                .forEach(disk::delete);
        findArchive()
                .ifPresent(archive -> listCompressedSegments(archive)
                        .filter(position -> position >= startPosition)
                        .forEach(position -> {
                            try {
                                SegmentArchiver.setAside(archive, getCompressedName(position));
                            } catch (UncheckedIOException e) {
                                LOG.warn("hiding a segment of an archive that cannot be changed: {}", e.getMessage());
                                disk.open(getVoidMarkerName(position)).close();
                            }
                        }));
        disk.syncDirectory();
    }

    /** Returns whether the raw file has been created with all bytes of the compressed one. */
    private boolean decompressSegment(long segmentPosition) {
        synchronized (decompressionLock) {
            return writeRawForm(segmentPosition);
        }
    }

    private @Nullable CompressedSegment openCompressedIfReadable(long segmentPosition) {
        try {
            return openCompressed(segmentPosition);
        } catch (UncheckedIOException e) {
            LOG.warn("cannot decompress a segment: {}", e.getMessage());
            return null;
        }
    }

    private boolean writeRawForm(long segmentPosition) {
        try (CompressedSegment segment = openCompressedIfReadable(segmentPosition)) {
            if (segment == null || hasRawFile(segmentPosition)) {
                return false;
            }
            LOG.info("decompressing {} to modify it", getCompressedName(segmentPosition));
            String temporaryName = getTemporaryName("decompressing");
            disk.delete(temporaryName);
            boolean complete;
            try (DiskFile file = openRawFile(temporaryName)) {
                complete = segment.copyIntactBlocks(file);
                file.sync();
            }
            disk.rename(temporaryName, getRawName(segmentPosition));
            disk.syncDirectory();
            recordTransition(segmentPosition);
            return complete;
        }
    }

    /** A directory gets its identity only after all its raw segments have a header. Until then, some have none. */
    private DiskFile skipHeader(DiskFile file) {
        return identity.isPresent() || SegmentHeader.read(file).isPresent() ? new RawSegmentFile(file) : file;
    }

    private List<Disk> getLocations() {
        return Stream.concat(Stream.of(disk), findArchive().stream()).toList();
    }

    private String getBaseName(long position) {
        return logName + "-" + HexFormat.of().toHexDigits(getSegmentPosition(position));
    }

    private LongStream listSegments(Disk location, String suffix) {
        return location.listFiles().stream()
                .map(SEGMENT_NAME::matcher)
                .filter(name -> name.matches()
                        && name.group(1).equals(logName)
                        && name.group(3).equals(suffix))
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name.group(2)));
    }
}
