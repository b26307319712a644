package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** The non-cryptographic 64-bit hash behind every digest. Its values are stored, so it is part of the file formats. */
public final class Hashes {
    private Hashes() {}

    /** Returns {@code hash} extended by {@code value}, using the SplitMix64 finalizer. */
    public static long combine(long hash, long value) {
        long mixed = (hash ^ value) + 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    public static long hashRequest(RequestDecoder request) {
        return hashBytes(request.buffer(), request.offset(), RequestDecoder.ENCODED_LENGTH);
    }

    public static long hashReport(ReportDecoder report) {
        return hashBytes(report.buffer(), report.offset(), ReportDecoder.BLOCK_LENGTH);
    }

    private static long hashBytes(DirectBuffer buffer, int offset, int length) {
        int lastWordOffset = offset + length - Long.BYTES;
        long hash = 0;
        for (int wordOffset = offset; wordOffset < lastWordOffset; wordOffset += Long.BYTES) {
            hash = combine(hash, buffer.getLong(wordOffset, ByteOrder.LITTLE_ENDIAN));
        }
        return combine(hash, buffer.getLong(lastWordOffset, ByteOrder.LITTLE_ENDIAN));
    }
}
