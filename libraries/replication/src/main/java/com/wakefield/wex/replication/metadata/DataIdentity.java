package com.wakefield.wex.replication.metadata;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.EnumNames;
import java.nio.ByteBuffer;

/**
 * What a data directory, segment or snapshot belongs to.
 *
 * @param owner the name of a replica set, or for other nodes their kind and partition
 */
public record DataIdentity(ClusterDay day, String owner) {
    private static final int MAX_OWNER_LENGTH = 32;

    /** Little-endian: cluster ID (8), day counter (4), date (4), and the owner in ASCII, padded with zeros (32). */
    public static final int ENCODED_LENGTH = Long.BYTES + 2 * Integer.BYTES + MAX_OWNER_LENGTH;

    public DataIdentity {
        if (!owner.matches("[a-z0-9-]{1," + MAX_OWNER_LENGTH + "}")) {
            throw new IllegalArgumentException(
                    "owner '" + owner + "' must be 1 to " + MAX_OWNER_LENGTH + " lowercase letters, digits or hyphens");
        }
    }

    public static DataIdentity forNode(ClusterConfig config, NodeConfig node) {
        String setName = config.getReplicaSetName(node);
        return new DataIdentity(
                config.day(),
                node.kind().isReplicated()
                        ? setName
                        : EnumNames.format(node.kind()) + (setName.isEmpty() ? "" : "-of-" + setName));
    }

    public static DataIdentity decode(byte[] bytes, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, ENCODED_LENGTH).order(LITTLE_ENDIAN);
        ClusterDay day = new ClusterDay(buffer.getLong(), buffer.getInt(), buffer.getInt());
        return new DataIdentity(day, US_ASCII.decode(buffer).toString().replace("\0", ""));
    }

    public byte[] encode() {
        return ByteBuffer.allocate(ENCODED_LENGTH)
                .order(LITTLE_ENDIAN)
                .putLong(day.clusterId())
                .putInt(day.dayCounter())
                .putInt(day.tradingDay())
                .put(owner.getBytes(US_ASCII))
                .array();
    }

    /** Throws a {@link ForeignDataException} that names {@code subject}, unless this is {@code expected}. */
    public void requireEqualTo(DataIdentity expected, String subject) {
        if (!equals(expected)) {
            throw new ForeignDataException(subject + " belongs to " + this + ", but this node belongs to " + expected
                    + "; restore the right data or cluster file, or move that data away");
        }
    }

    @Override
    public String toString() {
        return owner + " of " + day;
    }
}
