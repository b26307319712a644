package com.wakefield.wex.checker.digest;

import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** Differences between ascending symbol sequences. A large run has billions, and nearly all need only a byte. */
public final class SequenceDeltas {
    /** In {@link #smallDeltas}, stands for the next of {@link #largeDeltas}. */
    private static final byte LARGE = -1;

    private final byte[] smallDeltas;
    private final long[] largeDeltas;

    public SequenceDeltas(long[] deltas) {
        smallDeltas = new byte[deltas.length];
        for (int index = 0; index < deltas.length; index++) {
            smallDeltas[index] = isLarge(deltas[index]) ? LARGE : (byte) deltas[index];
        }
        largeDeltas = Arrays.stream(deltas).filter(SequenceDeltas::isLarge).toArray();
    }

    public long[] toArray() {
        PrimitiveIterator.OfLong deltas = iterator();
        return IntStream.range(0, smallDeltas.length)
                .mapToLong(unused -> deltas.nextLong())
                .toArray();
    }

    public PrimitiveIterator.OfLong iterator() {
        return new PrimitiveIterator.OfLong() {
            private int smallIndex;
            private int largeIndex;

            @Override
            public boolean hasNext() {
                return smallIndex < smallDeltas.length;
            }

            @Override
            public long nextLong() {
                byte delta = smallDeltas[smallIndex++];
                return delta == LARGE ? largeDeltas[largeIndex++] : Byte.toUnsignedLong(delta);
            }
        };
    }

    private static boolean isLarge(long delta) {
        return Long.compareUnsigned(delta, Byte.toUnsignedLong(LARGE)) >= 0;
    }
}
