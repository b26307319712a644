package com.wakefield.wex.fix.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * The newest ClOrdIDs of requests that named an order and were refused without using the ID up. A cancel can follow
 * such a request without waiting for its answer. Each order keeps its latest, and the superseded ones share a limit.
 */
final class RefusedClOrdIds {
    private final LongTable firstOrderIdsByFingerprint;
    private final LongTable latestFingerprintsByFirstOrderId;

    /** The superseded IDs, oldest first. */
    private final PagedLongArray fingerprints;

    private long oldestIndex;

    RefusedClOrdIds(Arena arena, long hashSeed) {
        firstOrderIdsByFingerprint = LongTable.createMap(arena, hashSeed);
        latestFingerprintsByFirstOrderId = LongTable.createMap(arena, hashSeed);
        fingerprints = new PagedLongArray(arena, hashSeed);
    }

    /** Adds the ClOrdID at {@code offset}. Past {@code maxCount} superseded IDs, it removes the oldest. */
    void add(DirectBuffer buffer, int offset, long firstOrderId, int maxCount) {
        long fingerprint = FingerprintSet.computeFingerprint(buffer, offset);
        long superseded = latestFingerprintsByFirstOrderId.get(firstOrderId);
        if (superseded != 0 && superseded != fingerprint) {
            fingerprints.append(superseded);
        }
        latestFingerprintsByFirstOrderId.put(firstOrderId, fingerprint);
        firstOrderIdsByFingerprint.put(fingerprint, firstOrderId);
        if (fingerprints.getLength() - oldestIndex > maxCount) {
            removeUnlessLatest(fingerprints.get(oldestIndex));
            fingerprints.freePages(PagedLongArray.getPageStart(oldestIndex), oldestIndex + 1);
            oldestIndex++;
        }
    }

    /** Returns the order that the ClOrdID at {@code offset} names, or 0. */
    long findFirstOrderId(DirectBuffer buffer, int offset) {
        return firstOrderIdsByFingerprint.get(FingerprintSet.computeFingerprint(buffer, offset));
    }

    void writeTo(DataOutput output) throws IOException {
        firstOrderIdsByFingerprint.writeTo(output);
        latestFingerprintsByFirstOrderId.writeTo(output);
        fingerprints.writeTo(output);
        output.writeLong(oldestIndex);
    }

    void readFrom(DataInput input) throws IOException {
        firstOrderIdsByFingerprint.readFrom(input);
        latestFingerprintsByFirstOrderId.readFrom(input);
        fingerprints.readFrom(input);
        oldestIndex = input.readLong();
    }

    /** A superseded ID may have been sent again since. */
    private void removeUnlessLatest(long fingerprint) {
        long firstOrderId = firstOrderIdsByFingerprint.get(fingerprint);
        if (firstOrderId != 0 && latestFingerprintsByFirstOrderId.get(firstOrderId) != fingerprint) {
            firstOrderIdsByFingerprint.remove(fingerprint);
        }
    }
}
