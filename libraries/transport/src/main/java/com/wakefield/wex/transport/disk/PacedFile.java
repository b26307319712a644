package com.wakefield.wex.transport.disk;

import java.nio.ByteBuffer;

/** A file of a {@link PacedDisk}. Only one thread at a time may write through one handle. */
final class PacedFile implements DiskFile {
    private final IoScheduler scheduler;
    private final DiskFile file;
    private int dirtyLength;
    private boolean direct;

    PacedFile(IoScheduler scheduler, DiskFile file) {
        this.scheduler = scheduler;
        this.file = file;
        file.disableReadAhead();
    }

    @Override
    public int read(ByteBuffer destination, long fileOffset) {
        int limit = destination.limit();
        int totalLength = 0;
        try {
            while (destination.position() < limit) {
                int chunkLength = Math.min(limit - destination.position(), IoScheduler.CHUNK_LENGTH);
                scheduler.acquireBandwidth(chunkLength);
                int length =
                        file.read(destination.limit(destination.position() + chunkLength), fileOffset + totalLength);
                totalLength += length;
                if (length < chunkLength) {
                    break;
                }
            }
            return totalLength;
        } finally {
            destination.limit(limit);
        }
    }

    @Override
    public void write(ByteBuffer source, long fileOffset) {
        int limit = source.limit();
        try {
            for (long chunkOffset = fileOffset; source.position() < limit; ) {
                int chunkLength = Math.min(limit - source.position(), IoScheduler.CHUNK_LENGTH - dirtyLength);
                scheduler.acquireBandwidth(chunkLength);
                file.write(source.limit(source.position() + chunkLength), chunkOffset);
                chunkOffset += chunkLength;
                dirtyLength += direct ? 0 : chunkLength;
                if (dirtyLength == IoScheduler.CHUNK_LENGTH) {
                    writeBack();
                }
            }
        } finally {
            source.limit(limit);
        }
    }

    @Override
    public long getSize() {
        return file.getSize();
    }

    @Override
    public void truncate(long size) {
        file.truncate(size);
    }

    @Override
    public boolean isUnlinked() {
        return file.isUnlinked();
    }

    @Override
    public void sync() {
        dirtyLength = 0;
        file.sync();
    }

    @Override
    public void writeBack() {
        dirtyLength = 0;
        file.writeBack();
    }

    @Override
    public boolean trySetWriteMode(WriteMode mode) {
        boolean isSupported = file.trySetWriteMode(mode);
        direct = isSupported && mode != WriteMode.BUFFERED;
        return isSupported;
    }

    @Override
    public void close() {
        file.close();
    }
}
