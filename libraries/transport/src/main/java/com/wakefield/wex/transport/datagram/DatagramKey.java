package com.wakefield.wex.transport.datagram;

import java.nio.ByteBuffer;

/** A session's 32-byte key. Unlike a {@code SecretKey}, it can be used without a copy, and takes one cache line. */
public final class DatagramKey {
    private final long word0;
    private final long word1;
    private final long word2;
    private final long word3;

    DatagramKey(byte[] bytes) {
        ByteBuffer words = ByteBuffer.wrap(bytes);
        word0 = words.getLong();
        word1 = words.getLong();
        word2 = words.getLong();
        word3 = words.getLong();
    }

    /** Fills {@code block} with this key and zeros, exclusive-or {@code padding}. */
    void writePaddedBlock(ByteBuffer block, long padding) {
        block.clear().putLong(word0 ^ padding).putLong(word1 ^ padding);
        block.putLong(word2 ^ padding).putLong(word3 ^ padding);
        while (block.hasRemaining()) {
            block.putLong(padding);
        }
    }

    /** Reads this key's cache lines, and returns a value that the caller must store. */
    boolean load() {
        return word0 == word3;
    }
}
