package com.wakefield.wex.checker.digest;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of replaying one replica's journal through the reference book.
 *
 * @param incompleteReason why the replay did not reach the end of the journal, or null if it did
 * @param entrySamples the first entry of each epoch and of each mebibyte, then the last entry
 * @param epochEndsNs the last timestamp of each epoch that another one follows
 * @param allowanceStartNs the first timestamp from a release with a transit allowance, or {@link Long#MAX_VALUE}
 * @param checkedFeedCounts by history ID, the number of its feed digests that the replay checked
 * @param postponedDeadlineCount the catch-ups that took until after an outage of the partition
 */
public record JournalDigest(
        String name,
        int partition,
        @Nullable String incompleteReason,
        List<EntrySample> entrySamples,
        List<Long> epochEndsNs,
        long allowanceStartNs,
        List<StreamDigest> streams,
        Map<Long, Integer> checkedFeedCounts,
        long postponedDeadlineCount,
        List<Violations> violations) {
    /** An entry's checksum covers that of its predecessor, so it identifies the whole journal up to the entry. */
    public record EntrySample(EntryId id, int checksum) {}

    /** Identifies an entry. A greater ID of its last entry makes a journal more advanced. */
    public record EntryId(long epoch, long position) implements Comparable<EntryId> {
        @Override
        public int compareTo(EntryId other) {
            return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(position, other.position);
        }
    }

    public EntryId getLastEntryId() {
        return entrySamples.isEmpty()
                ? new EntryId(0, 0)
                : entrySamples.get(entrySamples.size() - 1).id();
    }
}
