package com.wakefield.wex.load.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Streams the messages of a Nasdaq TotalView-ITCH 5.0 file, in which each follows its two-byte big-endian length. */
final class ItchReader implements Closeable {
    private static final int BUFFER_LENGTH = 1 << 16;
    private static final int HEADER_LENGTH = 11;
    private static final int MAX_MESSAGE_LENGTH = 255;
    private static final int SYMBOL_LENGTH = 8;
    private static final long TIMESTAMP_MASK = (1L << 48) - 1;

    private final Path file;
    private final DataInputStream input;
    private final byte[] messageBytes = new byte[MAX_MESSAGE_LENGTH];
    private final ByteBuffer message = ByteBuffer.wrap(messageBytes);
    private long messageNumber;

    /** Opens {@code file}, which is plain or compressed with gzip. */
    ItchReader(Path file) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new IllegalArgumentException(file + " is not a readable file");
        }
        this.file = file;
        InputStream stream = new BufferedInputStream(Files.newInputStream(file), BUFFER_LENGTH);
        try {
            stream.mark(Short.BYTES);
            boolean isGzip = (stream.read() | (stream.read() << Byte.SIZE)) == GZIPInputStream.GZIP_MAGIC;
            stream.reset();
            input = new DataInputStream(
                    isGzip
                            ? new BufferedInputStream(new GZIPInputStream(stream, BUFFER_LENGTH), BUFFER_LENGTH)
                            : stream);
        } catch (IOException e) {
            stream.close();
            throw new IOException(file + ": cannot read the header: " + e, e);
        }
    }

    /** Reads the next message. Returns false at the end of the file. */
    boolean readMessage() throws IOException {
        messageNumber++;
        try {
            int highByte = input.read();
            if (highByte < 0) {
                return false;
            }
            int length = (highByte << Byte.SIZE) | input.readUnsignedByte();
            if (length == 0 && input.read() < 0) {
                // An empty message marks the end of the session.
                return false;
            }
            if (length < HEADER_LENGTH || length > MAX_MESSAGE_LENGTH) {
                throw createException("the length is " + length + ", so this is not ITCH 5.0 with two-byte lengths");
            }
            input.readFully(messageBytes, 0, length);
            if (length < getMinLength(getType())) {
                throw createException(
                        "type '" + getType() + "' has length " + length + ", expected " + getMinLength(getType()));
            }
            return true;
        } catch (EOFException e) {
            throw createException("the file is truncated");
        } catch (ZipException e) {
            throw createException("the gzip data is corrupt: " + e.getMessage());
        }
    }

    char getType() {
        return (char) messageBytes[0];
    }

    int getStockLocate() {
        return message.getChar(1);
    }

    /** Returns nanoseconds since midnight. */
    long getTimestampNs() {
        return message.getLong(HEADER_LENGTH - Long.BYTES) & TIMESTAMP_MASK;
    }

    /** Returns the order that the message adds or changes. */
    long getOrderReference() {
        return message.getLong(HEADER_LENGTH);
    }

    /** Returns the order that a replace message adds. */
    long getNewOrderReference() {
        return message.getLong(19);
    }

    /** Returns the side of an add message. */
    boolean isBuy() {
        return messageBytes[19] == 'B';
    }

    /** Returns the symbol of an add message. */
    String getSymbol() {
        return new String(messageBytes, 24, SYMBOL_LENGTH, US_ASCII).stripTrailing();
    }

    /** Returns the shares that the message adds, executes or cancels. */
    int getShares() {
        return message.getInt(
                switch (getType()) {
                    case 'A', 'F' -> 20;
                    case 'U' -> 27;
                    default -> 19;
                });
    }

    /** Returns the price of an add or replace message, in units of $0.0001. */
    int getPrice() {
        return message.getInt(getType() == 'U' ? 31 : 32);
    }

    /** Returns an exception that names the file, the current message and {@code cause}. */
    IllegalArgumentException createException(String cause) {
        return new IllegalArgumentException(file + ": message " + messageNumber + ": " + cause);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private static int getMinLength(char type) {
        return switch (type) {
            case 'A', 'C' -> 36;
            case 'F' -> 40;
            case 'E' -> 31;
            case 'X' -> 23;
            case 'D' -> 19;
            case 'U' -> 35;
            default -> HEADER_LENGTH;
        };
    }
}
