package com.wakefield.wex.testsupport;

import java.nio.ByteBuffer;

/** The bytes written to a socket's peer and not yet read. Only those whose packets have arrived are readable. */
final class ReceiveBuffer {
    private byte[] bytes = new byte[0];
    private int startOffset;
    private int length;
    private int readableLength;

    int getLength() {
        return length;
    }

    int getReadableLength() {
        return readableLength;
    }

    void append(ByteBuffer source, int byteCount) {
        if (startOffset + length + byteCount > bytes.length) {
            int requiredCapacity = 2 * (length + byteCount);
            byte[] target = requiredCapacity > bytes.length ? new byte[requiredCapacity] : bytes;
            System.arraycopy(bytes, startOffset, target, 0, length);
            bytes = target;
            startOffset = 0;
        }
        source.get(bytes, startOffset + length, byteCount);
        length += byteCount;
    }

    void markArrived(int byteCount) {
        readableLength += byteCount;
    }

    void read(ByteBuffer destination, int byteCount) {
        destination.put(bytes, startOffset, byteCount);
        startOffset += byteCount;
        length -= byteCount;
        readableLength -= byteCount;
    }
}
