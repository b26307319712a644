package com.wakefield.wex.testsupport;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The bytes of one simulated file, and what a power loss can undo. Synced sectors are immutable, so copies share them.
 */
final class FileContent {
    private static final int SECTOR_LENGTH = 512;
    private static final byte[] ZERO_SECTOR = new byte[SECTOR_LENGTH];

    private final List<byte[]> sectors = new ArrayList<>();

    /** The synced content of each sector that has been modified since, by sector index. */
    private final Map<Integer, byte[]> syncedSectors = new TreeMap<>();

    private long size;
    private long syncedSize;

    long getSize() {
        return size;
    }

    int read(ByteBuffer destination, long fileOffset) {
        long endOffset = Math.min(size, fileOffset + destination.remaining());
        long offset = fileOffset;
        while (offset < endOffset) {
            int sectorOffset = (int) (offset % SECTOR_LENGTH);
            int length = (int) Math.min(SECTOR_LENGTH - sectorOffset, endOffset - offset);
            destination.put(sectors.get(getSectorIndex(offset)), sectorOffset, length);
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

    /** Reverts the size and each unsynced sector independently, with {@code lossProbability}. */
    void losePower(RandomGenerator random, double lossProbability) {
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
        if (syncedSectors.putIfAbsent(index, sectors.get(index)) == null) {
            sectors.set(index, sectors.get(index).clone());
        }
        return sectors.get(index);
    }

    private static int getSectorIndex(long fileOffset) {
        return Math.toIntExact(fileOffset / SECTOR_LENGTH);
    }
}
