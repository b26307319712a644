package com.wakefield.wex.replication.segment;

import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the {@link DataIdentity} in the headers of the segments of a data directory. */
public final class SegmentIdentities {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentIdentities.class);
    private static final String TEMPORARY_FILE_NAME = "migrating-segment.tmp";
    private static final int COPY_LENGTH = 1 << 20;

    private final Disk disk;
    private final List<SegmentDirectory> logs;

    public SegmentIdentities(Disk disk, LogSizes sizes) {
        this.disk = disk;
        this.logs = Stream.of(LogKind.JOURNAL, LogKind.OUTPUT)
                .map(kind -> new SegmentDirectory(disk, kind, sizes))
                .toList();
    }

    /** Returns the identity of each segment outside the archive whose header is intact and has one, by file name. */
    public Map<String, DataIdentity> readLocalIdentities() {
        Map<String, DataIdentity> identitiesByName = new TreeMap<>();
        for (String name : listRawNames()) {
            readHeader(name).ifPresent(identity -> identitiesByName.put(name, identity));
        }
        for (SegmentDirectory log : logs) {
            log.listCompressedSegments(disk)
                    .forEach(position -> readCompressedIdentity(log, disk, position)
                            .ifPresent(identity -> identitiesByName.put(log.getCompressedName(position), identity)));
        }
        return identitiesByName;
    }

    /** Throws a {@code ForeignDataException} if a local segment, or the archive's first, has another identity. */
    public void requireIdentity(DataIdentity expected) {
        readLocalIdentities().forEach((name, identity) -> identity.requireEqualTo(expected, name + " in " + disk));
        requireArchiveIdentity(expected);
    }

    void requireArchiveIdentity(DataIdentity expected) {
        readArchiveIdentities().forEach(identity -> identity.requireEqualTo(expected, "the archive of " + disk));
    }

    /** Returns the identity of the first archived segment of each log, where it is readable. */
    List<DataIdentity> readArchiveIdentities() {
        List<DataIdentity> identities = new ArrayList<>();
        for (SegmentDirectory log : logs) {
            try {
                log.findArchive()
                        .ifPresent(archive -> log.listCompressedSegments(archive)
                                .limit(1)
                                .forEach(position -> readCompressedIdentity(log, archive, position)
                                        .ifPresent(identities::add)));
            } catch (UncheckedIOException e) {
                LOG.warn("cannot read the identity of the archive: {}", e.getMessage());
            }
        }
        return identities;
    }

    /** Returns the names of the raw segments that have no intact header. */
    public List<String> listSegmentsWithoutHeader() {
        return listRawNames().stream()
                .filter(name -> readHeader(name).isEmpty() && disk.exists(name))
                .toList();
    }

    /** Overwrites each damaged header. */
    public void repairHeaders(DataIdentity identity) {
        for (String name : listSegmentsWithoutHeader()) {
            try (DiskFile file = disk.open(name)) {
                SegmentHeader.write(file, identity);
                file.sync();
            }
        }
    }

    /** Replaces each raw segment of the first release atomically with a copy that has a header. */
    public void insertHeaders(DataIdentity identity) {
        for (String name : listSegmentsWithoutHeader()) {
            LOG.info("adding a header to {}", name);
            disk.delete(TEMPORARY_FILE_NAME);
            try (DiskFile source = disk.open(name);
                    DiskFile target = disk.open(TEMPORARY_FILE_NAME)) {
                SegmentHeader.write(target, identity);
                ByteBuffer chunk = ByteBuffer.allocate(COPY_LENGTH);
                for (long fileOffset = 0; source.read(chunk.clear(), fileOffset) > 0; fileOffset += chunk.limit()) {
                    target.write(chunk.flip(), SegmentHeader.LENGTH + fileOffset);
                }
                target.sync();
            }
            disk.rename(TEMPORARY_FILE_NAME, name);
            disk.syncDirectory();
        }
    }

    private List<String> listRawNames() {
        return logs.stream()
                .flatMap(log -> log.listRawSegments().mapToObj(log::getRawName))
                .toList();
    }

    private Optional<DataIdentity> readHeader(String name) {
        try (DiskFile file = disk.openReadOnly(name).orElse(null)) {
            return file == null ? Optional.empty() : SegmentHeader.read(file);
        }
    }

    private static Optional<DataIdentity> readCompressedIdentity(SegmentDirectory log, Disk location, long position) {
        try (DiskFile file =
                location.openReadOnly(log.getCompressedName(position)).orElse(null)) {
            return Optional.ofNullable(
                            file == null ? null : BlockIndex.readFrom(file, position, log.getSegmentLength()))
                    .flatMap(BlockIndex::findIdentity);
        } catch (UncheckedIOException e) {
            // Each later reader compares the identity too.
            LOG.warn("cannot read the identity of a compressed segment: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
