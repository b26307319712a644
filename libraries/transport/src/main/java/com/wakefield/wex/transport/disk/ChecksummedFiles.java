package com.wakefield.wex.transport.disk;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.Channels;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Writes and reads files of any size that end with a CRC-32C of their contents, such as snapshots. */
public final class ChecksummedFiles {
    private static final int BUFFER_LENGTH = 32 * 1024;

    /** Produces a file's contents. */
    @FunctionalInterface
    public interface ContentWriter {
        void write(DataOutput output) throws IOException;
    }

    /** Parses a file's contents. */
    @FunctionalInterface
    public interface ContentReader<T> {
        T read(DataInput input) throws IOException;
    }

    private ChecksummedFiles() {}

    /** Replaces the file {@code name} and syncs it. */
    public static void write(Disk disk, String name, ContentWriter writer) {
        disk.delete(name);
        try (DiskFile file = disk.open(name)) {
            CRC32C crc = new CRC32C();
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                    new CheckedOutputStream(Channels.newOutputStream(new SequentialChannel(file)), crc),
                    BUFFER_LENGTH));
            writer.write(output);
            output.flush();
            output.writeInt((int) crc.getValue());
            output.flush();
            file.sync();
        } catch (UncheckedIOException e) {
            // If the disk is full, the incomplete file would keep it so.
            disk.delete(name);
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + name + " in " + disk + ": " + e.getMessage(), e);
        }
    }

    /** Verifies the file {@code name}, and parses it only if it exists, is readable and is intact. */
    public static <T> Optional<T> read(Disk disk, String name, ContentReader<T> reader) {
        try (DiskFile file = disk.openReadOnly(name).orElse(null)) {
            if (file == null || !isIntact(file)) {
                return Optional.empty();
            }
            InputStream input =
                    new BufferedInputStream(Channels.newInputStream(new SequentialChannel(file)), BUFFER_LENGTH);
            return Optional.of(reader.read(new DataInputStream(input)));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + name + " in " + disk + ": " + e.getMessage(), e);
        }
    }

    private static boolean isIntact(DiskFile file) {
        long contentLength = file.getSize() - Integer.BYTES;
        if (contentLength <= 0) {
            return false;
        }
        CRC32C crc = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
        for (long fileOffset = 0; fileOffset < contentLength; fileOffset += BUFFER_LENGTH) {
            if (!file.tryRead(
                    buffer.clear().limit((int) Math.min(BUFFER_LENGTH, contentLength - fileOffset)), fileOffset)) {
                return false;
            }
            crc.update(buffer.flip());
        }
        return file.tryRead(buffer.clear(), contentLength) && buffer.getInt(0) == (int) crc.getValue();
    }

    private static final class SequentialChannel implements ByteChannel {
        private final DiskFile file;
        private long fileOffset;

        SequentialChannel(DiskFile file) {
            this.file = file;
        }

        @Override
        public int read(ByteBuffer destination) {
            int length = file.read(destination, fileOffset);
            fileOffset += length;
            return length == 0 ? -1 : length;
        }

        @Override
        public int write(ByteBuffer source) {
            int length = source.remaining();
            file.write(source, fileOffset);
            fileOffset += length;
            return length;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
