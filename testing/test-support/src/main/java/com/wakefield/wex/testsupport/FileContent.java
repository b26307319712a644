package com.wakefield.wex.testsupport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The bytes of one simulated file, and what a power loss can undo. Synced sectors are immutable, so copies share them.
 */
final class FileContent {
    private static final int SECTOR_LENGTH = 512;
    private static final int PAGE_LENGTH = 4096;
    private static final long NO_PAGE = Long.MIN_VALUE;
    private static final byte[] ZERO_SECTOR = new byte[SECTOR_LENGTH];

    /** Shared by all simulations, since a test can copy files between two. Only the equality of IDs has an effect. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final List<byte[]> sectors = new ArrayList<>();

    /** The synced content of each sector that has been modified since, by sector index. */
    private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();

    /**
     * The synced content of each sector whose write has failed. Like Linux, the cache considers such a sector clean.
     */
    private final Map<Integer, byte[]> failedSectors = new TreeMap<>();

    private long size;
    private long syncedSize;
    private long unreadablePageOffset = NO_PAGE;

    long getId() {
        return id;
    }

    void makePageUnreadable(long fileOffset) {
        unreadablePageOffset = fileOffset - fileOffset % PAGE_LENGTH;
    }

    boolean overlapsUnreadablePage(long fileOffset, long length) {
        return fileOffset < unreadablePageOffset + PAGE_LENGTH && fileOffset + length > unreadablePageOffset;
    }

    /** Returns whether the range can be written. An unreadable page that it covers becomes readable. */
    boolean prepareWrite(long fileOffset, long length) {
        if (fileOffset <= unreadablePageOffset && fileOffset + length >= unreadablePageOffset + PAGE_LENGTH) {
            unreadablePageOffset = NO_PAGE;
        }
        return !overlapsUnreadablePage(fileOffset, length);
    }

    long getSize() {
        return size;
    }

    /** Reads what the process sees or, if {@code durableOnly}, what is certain to survive a power loss. */
    int read(ByteBuffer destination, long fileOffset, boolean durableOnly) {
        long endOffset = Math.min(durableOnly ? syncedSize : size, fileOffset + destination.remaining());
        long offset = fileOffset;
        while (offset < endOffset) {
            int sectorOffset = (int) (offset % SECTOR_LENGTH);
            int length = (int) Math.min(SECTOR_LENGTH - sectorOffset, endOffset - offset);
            int index = getSectorIndex(offset);
            destination.put(durableOnly ? getDurableSector(index) : sectors.get(index), sectorOffset, length);
            offset += length;
        }
        return (int) (offset - fileOffset);
    }

    void write(ByteBuffer source, long fileOffset, int byteCount) {
        long endOffset = fileOffset + byteCount;
        long offset = fileOffset;
        while (offset < endOffset) {
            int sectorOffset = (int) (offset % SECTOR_LENGTH);
            int length = (int) Math.min(SECTOR_LENGTH - sectorOffset, endOffset - offset);
            source.get(getMutableSector(getSectorIndex(offset)), sectorOffset, length);
            offset += length;
            size = Math.max(size, offset);
        }
    }

    void truncate(long newSize) {
        if (newSize <= unreadablePageOffset) {
            unreadablePageOffset = NO_PAGE;
        }
        if (newSize < size) {
            for (int index = getSectorIndex(newSize); index <= getSectorIndex(size - 1); index++) {
                int keptLength = (int) Math.max(0, newSize - (long) index * SECTOR_LENGTH);
                Arrays.fill(getMutableSector(index), keptLength, SECTOR_LENGTH, (byte) 0);
            }
            size = newSize;
        }
    }

    void sync() {
        // Sharing the zero sector keeps large preallocated files small.
        for (int index : syncedSectors.keySet()) {
            if (Arrays.equals(sectors.get(index), ZERO_SECTOR)) {
                sectors.set(index, ZERO_SECTOR);
            }
        }
        syncedSectors.clear();
        syncedSize = size;
    }

    /** Like {@link #sync}, but the write of each modified sector fails with {@code failureProbability}. */
    void failSync(RandomGenerator random, double failureProbability) {
        syncedSectors.forEach((index, syncedSector) -> {
            if (random.nextDouble() < failureProbability) {
                failedSectors.put(index, syncedSector);
            }
        });
        sync();
    }

    /** Reverts the size and each unsynced sector independently, with {@code lossProbability}. */
    void losePower(RandomGenerator random, double lossProbability) {
        failedSectors.forEach(sectors::set);
        failedSectors.clear();
        syncedSectors.forEach((index, syncedSector) -> {
            if (random.nextDouble() < lossProbability) {
                sectors.set(index, syncedSector);
            }
        });
        syncedSectors.clear();
        long survivingSize = random.nextDouble() < lossProbability ? syncedSize : size;
        size = Math.max(size, syncedSize);
        truncate(survivingSize);
        sync();
    }

    void flipBit(long fileOffset, int bitIndex) {
        byte[] sector = sectors.get(getSectorIndex(fileOffset)).clone();
        sector[(int) (fileOffset % SECTOR_LENGTH)] ^= (byte) (1 << bitIndex);
        sectors.set(getSectorIndex(fileOffset), sector);
    }

    /** Returns an independent, synced copy. */
    FileContent copy() {
        FileContent copy = new FileContent();
        copy.sectors.addAll(sectors);
        syncedSectors
                .keySet()
                .forEach(index -> copy.sectors.set(index, sectors.get(index).clone()));
        copy.size = size;
        copy.syncedSize = size;
        return copy;
    }

    private byte[] getMutableSector(int index) {
        while (sectors.size() <= index) {
            sectors.add(ZERO_SECTOR);
        }
        if (syncedSectors.putIfAbsent(index, getDurableSector(index)) == null) {
            failedSectors.remove(index);
            sectors.set(index, sectors.get(index).clone());
        }
        return sectors.get(index);
    }

    private byte[] getDurableSector(int index) {
        return syncedSectors.getOrDefault(index, failedSectors.getOrDefault(index, sectors.get(index)));
    }

    private static int getSectorIndex(long fileOffset) {
        return Math.toIntExact(fileOffset / SECTOR_LENGTH);
    }
}
