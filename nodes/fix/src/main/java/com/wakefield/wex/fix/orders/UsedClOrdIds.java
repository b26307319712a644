package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.message.FixFormat;
import com.wakefield.wex.protocol.codec.FixOrderEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The ClOrdIDs that a session has used today. Those from before an upgrade from {@link FixFormat#V2} are known only by
 * their fingerprints, and those from before a loss of the journal only by their <i>digests</i>: the native request IDs
 * that the partitions' reports echo. The other methods act on the ID of the last {@link #select}.
 */
public final class UsedClOrdIds {
    private final ClOrdIdSet ids;
    private final FingerprintSet fingerprints;
    private final FingerprintSet recoveredDigests;
    private FixFormat format = FixFormat.CURRENT;
    private long fingerprint;
    private long digest;

    public UsedClOrdIds(Arena arena, long hashSeed) {
        ids = new ClOrdIdSet(arena, hashSeed);
        fingerprints = new FingerprintSet(arena, hashSeed);
        recoveredDigests = new FingerprintSet(arena, hashSeed);
    }

    /** Returns the digest of the ClOrdID at {@code offset}, or 0 if that is empty. */
    public static long computeDigest(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset) == 0 ? 0 : FingerprintSet.computeFingerprint(buffer, offset) | Long.MIN_VALUE;
    }

    public static boolean isDigest(long requestId) {
        return requestId < 0;
    }

    /** Marks the ClOrdID with {@code recoveredDigest} as used. */
    public void addRecovered(long recoveredDigest) {
        if (!recoveredDigests.contains(recoveredDigest)) {
            recoveredDigests.add(recoveredDigest);
        }
    }

    public int size() {
        return ids.size() + fingerprints.size();
    }

    /** Selects the NUL-padded ClOrdID at {@code offset}, for an input of {@code inputFormat}. */
    public UsedClOrdIds select(DirectBuffer buffer, int offset, FixFormat inputFormat) {
        format = inputFormat;
        ids.select(buffer, offset);
        if (hasFingerprints()) {
            fingerprint = FingerprintSet.computeFingerprint(buffer, offset);
        }
        digest = recoveredDigests.size() > 0 ? computeDigest(buffer, offset) : 0;
        return this;
    }

    public boolean isUsed() {
        return ids.containsSelected() || isRecovered() || (hasFingerprints() && fingerprints.contains(fingerprint));
    }

    public boolean isRecovered() {
        return digest != 0 && recoveredDigests.contains(digest);
    }

    public void markUsed() {
        if (format == FixFormat.V2) {
            fingerprints.add(fingerprint);
        } else {
            ids.addSelected();
        }
    }

    /** Returns the key under which an order or a pending request has the ID, or {@link ClOrdIdSet#NO_KEY}. */
    public long findKey() {
        return ids.findKey();
    }

    /** Returns the key under which to give the ID to an order. */
    public long createKey() {
        return format == FixFormat.V2 ? getFingerprintKey() : ids.createKey();
    }

    public @Nullable Order findOrder(OrderTable orders) {
        Order order = orders.findByAlias(isRecovered() ? digest : ids.findKey());
        return order == null && hasFingerprints() ? orders.findByAlias(getFingerprintKey()) : order;
    }

    /** Sets the state of {@code order} to that of the old order that was entered with the ID, if there was one. */
    public void copyFinalState(OrderTable orders, FixOrderEncoder order) {
        long key = ids.containsSelected() || !hasFingerprints() ? ids.findKey() : getFingerprintKey();
        orders.getFinalStates().copyTo(isRecovered() ? digest : key, order);
    }

    public void writeTo(DataOutput output) throws IOException {
        fingerprints.writeTo(output);
        ids.writeTo(output);
        recoveredDigests.writeTo(output);
    }

    public void readFrom(DataInput input) throws IOException {
        fingerprints.readFrom(input);
        ids.readFrom(input);
        recoveredDigests.readFrom(input);
    }

    private long getFingerprintKey() {
        return fingerprint & ~ClOrdIdSet.KEY_FLAG;
    }

    private boolean hasFingerprints() {
        return format == FixFormat.V2 || fingerprints.size() > 0;
    }
}
