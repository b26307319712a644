package com.wakefield.wex.checker;

import com.wakefield.wex.checker.digest.JournalDigest.EntryId;
import com.wakefield.wex.checker.digest.JournalDigest.EntrySample;
import com.wakefield.wex.checker.feed.PartitionOutages;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.SymbolRulesInputDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over a journal, up to its end or its first gap, which samples the entries' checksums. */
final class JournalScan {
    private static final int SAMPLE_INTERVAL_BYTES = 1 << 20;
    private static final int FIRST_VERSION_WITH_ALLOWANCE = 4;

    private final ReplicaJournal journal;
    private final List<EntrySample> samples = new ArrayList<>();
    private final Map<Long, Long> epochEndPositions = new HashMap<>();
    private final List<Long> epochEndsNs = new ArrayList<>();
    private final PartitionOutages outages = new PartitionOutages();
    private final Set<Long> listedSymbols = new HashSet<>();
    private EntrySample lastEntry = new EntrySample(new EntryId(-1, 0), 0);
    private @Nullable String incompleteReason;
    private long endPosition;
    private long lastTimestampNs;
    private long allowanceStartNs = Long.MAX_VALUE;

    JournalScan(ReplicaJournal journal) {
        this.journal = journal;
    }

    /** Reads all entries for {@link #getListedSymbols} too, and returns this scan. */
    JournalScan readSymbols() {
        Frame frame = new Frame();
        return readEntries(entry -> entry.forEachInput(frame, (timestampNs, input) -> {
            if (input.getType() == SymbolRulesInputDecoder.TEMPLATE_ID) {
                listedSymbols.add(input.decode(new SymbolRulesInputDecoder()).symbol());
            }
        }));
    }

    /** Passes each entry to {@code consumer}, and returns this scan. */
    JournalScan readEntries(Consumer<LogRecord> consumer) {
        try {
            journal.entries().forEachEntry(entry -> {
                if (entry.getPosition() == endPosition) {
                    addEntry(entry);
                    consumer.accept(entry);
                } else {
                    incompleteReason = "lacks the entry at position " + endPosition;
                }
            });
        } catch (IOException | UncheckedIOException e) {
            incompleteReason = "is unreadable from position " + endPosition + ": " + e.getMessage();
        }
        if (endPosition > 0) {
            samples.add(lastEntry);
        } else if (incompleteReason == null) {
            incompleteReason = "is empty";
        }
        return this;
    }

    ReplicaJournal getJournal() {
        return journal;
    }

    List<EntrySample> getSamples() {
        return samples;
    }

    List<Long> getEpochEndsNs() {
        return epochEndsNs;
    }

    long getAllowanceStartNs() {
        return allowanceStartNs;
    }

    Set<Long> getListedSymbols() {
        return listedSymbols;
    }

    PartitionOutages getOutages() {
        return outages;
    }

    EntrySample getLastEntry() {
        return lastEntry;
    }

    @Nullable
    String getIncompleteReason() {
        return incompleteReason;
    }

    boolean containsEntry(EntryId id) {
        return id.position() < epochEndPositions.getOrDefault(id.epoch(), 0L);
    }

    private void addEntry(LogRecord entry) {
        outages.onEntry(entry);
        EntryId previous = lastEntry.id();
        lastEntry = new EntrySample(new EntryId(entry.getEpoch(), endPosition), entry.getChecksum());
        if (previous.epoch() != entry.getEpoch()
                || previous.position() / SAMPLE_INTERVAL_BYTES != endPosition / SAMPLE_INTERVAL_BYTES) {
            samples.add(lastEntry);
        }
        if (endPosition > 0 && previous.epoch() != entry.getEpoch()) {
            epochEndsNs.add(lastTimestampNs);
        }
        lastTimestampNs = entry.getTimestampNs();
        if (entry.getFormatVersion() >= FIRST_VERSION_WITH_ALLOWANCE) {
            allowanceStartNs = Math.min(allowanceStartNs, lastTimestampNs);
        }
        endPosition = entry.getEndPosition();
        epochEndPositions.put(entry.getEpoch(), endPosition);
    }
}
