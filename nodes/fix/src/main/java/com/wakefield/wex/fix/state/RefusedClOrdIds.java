package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.fix.memory.PagedLongArray;
import com.wakefield.wex.fix.orders.FingerprintSet;
import com.wakefield.wex.fix.store.MessageStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The ClOrdIDs of requests that named an order and were refused without using the ID up. A session can send any number
 * of them. Memory holds each order's latest and the newest superseded ones. The others are in blocks of the output log,
 * oldest first, each as its fingerprint and its first order ID.
 *
 * <p>If the order has not been replayed yet, a <i>target digest</i> stands in for its first order ID; see
 * {@code UnresolvedAliases}. A digest is negative, and such a ClOrdID counts as superseded at once.
 */
final class RefusedClOrdIds {
    static final int ORDER_ID_OFFSET = Long.BYTES;
    static final int ENTRY_LENGTH = 2 * Long.BYTES;
    static final int ENTRIES_PER_BLOCK = MessageStore.BLOCK_LENGTH / ENTRY_LENGTH;

    private final PagedLongArray blockPositions;
    private final LongTable firstOrderIdsByFingerprint;
    private final LongTable latestFingerprintsByFirstOrderId;

    /** The superseded IDs, oldest first. */
    private final PagedLongArray fingerprints;

    private long oldestIndex;

    RefusedClOrdIds(Arena arena, long hashSeed) {
        firstOrderIdsByFingerprint = LongTable.createMap(arena, hashSeed);
        latestFingerprintsByFirstOrderId = LongTable.createMap(arena, hashSeed);
        fingerprints = new PagedLongArray(arena, hashSeed);
        blockPositions = new PagedLongArray(arena, hashSeed);
    }

    /** Adds the ClOrdID at {@code offset}. At least {@code minCount} superseded IDs stay in memory. */
    void add(DirectBuffer buffer, int offset, long firstOrderId, int minCount, Outbox outbox) {
        long fingerprint = FingerprintSet.computeFingerprint(buffer, offset);
        long superseded = latestFingerprintsByFirstOrderId.get(firstOrderId);
        if (superseded != 0 && superseded != fingerprint) {
            fingerprints.append(superseded);
        }
        latestFingerprintsByFirstOrderId.put(firstOrderId, fingerprint);
        firstOrderIdsByFingerprint.put(fingerprint, firstOrderId);
        storeBlockIfFull(minCount, outbox);
    }

    /** Like {@link #add}, for the order that a replay makes known under {@code targetDigest}. */
    void addUnresolved(DirectBuffer buffer, int offset, long targetDigest, int minCount, Outbox outbox) {
        // The block may have an earlier copy of this ID, which must not take the new one out of memory.
        storeBlockIfFull(minCount, outbox);
        long fingerprint = FingerprintSet.computeFingerprint(buffer, offset);
        fingerprints.append(fingerprint);
        firstOrderIdsByFingerprint.put(fingerprint, targetDigest);
    }

    long getBlockCount() {
        return blockPositions.getLength();
    }

    long getBlockPosition(long blockIndex) {
        return blockPositions.get(blockIndex);
    }

    /** Returns the first order ID or target digest of the ClOrdID at {@code offset}, or 0 if memory lacks it. */
    long findFirstOrderId(DirectBuffer buffer, int offset) {
        return firstOrderIdsByFingerprint.get(FingerprintSet.computeFingerprint(buffer, offset));
    }

    void writeTo(DataOutput output) throws IOException {
        firstOrderIdsByFingerprint.writeTo(output);
        latestFingerprintsByFirstOrderId.writeTo(output);
        fingerprints.writeTo(output);
        output.writeLong(oldestIndex);
        blockPositions.writeTo(output);
    }

    void readFrom(DataInput input) throws IOException {
        firstOrderIdsByFingerprint.readFrom(input);
        latestFingerprintsByFirstOrderId.readFrom(input);
        fingerprints.readFrom(input);
        oldestIndex = input.readLong();
        blockPositions.readFrom(input);
    }

    private void storeBlockIfFull(int minCount, Outbox outbox) {
        if (fingerprints.getLength() - oldestIndex >= (long) minCount + ENTRIES_PER_BLOCK) {
            blockPositions.append(outbox.appendBlock(removeOldestBlock()));
        }
    }

    /** A superseded ID may have been sent again since. If it stays in memory or has left it, its entry is 0. */
    private UnsafeBuffer removeOldestBlock() {
        UnsafeBuffer block = new UnsafeBuffer(new byte[MessageStore.BLOCK_LENGTH]);
        for (int index = 0; index < ENTRIES_PER_BLOCK; index++) {
            long fingerprint = fingerprints.get(oldestIndex + index);
            long firstOrderId = firstOrderIdsByFingerprint.get(fingerprint);
            if (firstOrderId != 0 && latestFingerprintsByFirstOrderId.get(firstOrderId) != fingerprint) {
                firstOrderIdsByFingerprint.remove(fingerprint);
                block.putLong(index * ENTRY_LENGTH, fingerprint);
                block.putLong(index * ENTRY_LENGTH + ORDER_ID_OFFSET, firstOrderId);
            }
        }
        fingerprints.freePages(PagedLongArray.getPageStart(oldestIndex), oldestIndex + ENTRIES_PER_BLOCK);
        oldestIndex += ENTRIES_PER_BLOCK;
        return block;
    }
}
