package com.wakefield.wex.fix.orders;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.PagedLongArray;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The fills that a session has stored today and that no recovery has voided, for each native stream in its order. A
 * break is a fill with a negative quantity.
 */
public final class FillLog {
    public static final long NO_MESSAGE = -1;

    private static final int ENTRY_LENGTH = 4;

    private final Arena arena;
    private final long hashSeed;
    private final Long2ObjectHashMap<PagedLongArray> entriesByStream = new Long2ObjectHashMap<>();
    private final Map<Long, Integer> reinstatementCountsByIndex = new TreeMap<>();

    /**
     * One stored fill. {@code messageIndex} locates its ExecutionReport in the session's message store. For a break it
     * is that of the broken fill, or {@link #NO_MESSAGE}.
     */
    public record Fill(long reportSequence, long messageIndex, long firstOrderId, int quantity, int price) {
        public long getNotional() {
            return (long) quantity * price;
        }
    }

    public FillLog(Arena arena, long hashSeed) {
        this.arena = arena;
        this.hashSeed = hashSeed;
    }

    public void addFill(ReportDecoder fill, long messageIndex) {
        PagedLongArray entries = getEntries(getStreamKey(fill));
        entries.append(fill.reportSequence());
        entries.append(messageIndex);
        entries.append(fill.firstOrderId());
        long quantity = fill.reportType() == ReportType.BROKEN ? -fill.quantity() : fill.quantity();
        entries.append((quantity << Integer.SIZE) | Integer.toUnsignedLong(fill.price()));
    }

    /** Returns the fills in the stream of {@code report}. Reading them all takes time in proportion to the day. */
    public Stream<Fill> listFills(ReportDecoder report, LongPredicate isFirstOrderId) {
        PagedLongArray entries = getEntries(getStreamKey(report));
        return LongStream.iterate(0, start -> start < entries.getLength(), start -> start + ENTRY_LENGTH)
                .filter(start -> isFirstOrderId.test(entries.get(start + 2)))
                .mapToObj(start -> readFill(entries, start));
    }

    /** Removes the fills after {@code reportSequence} in the stream of {@code report}, newest first. */
    public void removeFillsAfter(ReportDecoder report, long reportSequence, Consumer<Fill> action) {
        PagedLongArray entries = getEntries(getStreamKey(report));
        long start = entries.getLength() - ENTRY_LENGTH;
        for (; start >= 0 && entries.get(start) > reportSequence; start -= ENTRY_LENGTH) {
            action.accept(readFill(entries, start));
        }
        entries.truncate(start + ENTRY_LENGTH);
    }

    /** Records that a recovery has voided a break of the fill at {@code messageIndex}. */
    public void addReinstatement(long messageIndex) {
        reinstatementCountsByIndex.merge(messageIndex, 1, Integer::sum);
    }

    public int getReinstatementCount(long messageIndex) {
        return reinstatementCountsByIndex.getOrDefault(messageIndex, 0);
    }

    /** Removes all fills. A reset under {@code FixFormat.V2} reuses the indexes of the stored messages. */
    public void clear() {
        entriesByStream.values().forEach(PagedLongArray::clear);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(entriesByStream.size());
        for (long streamKey : entriesByStream.keySet()) {
            output.writeLong(streamKey);
            getEntries(streamKey).writeTo(output);
        }
        output.writeInt(reinstatementCountsByIndex.size());
        for (Map.Entry<Long, Integer> entry : reinstatementCountsByIndex.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue());
        }
    }

    public void readFrom(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            getEntries(input.readLong()).readFrom(input);
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            reinstatementCountsByIndex.put(input.readLong(), input.readInt());
        }
    }

    private static Fill readFill(PagedLongArray entries, long start) {
        long trade = entries.get(start + 3);
        return new Fill(
                entries.get(start), entries.get(start + 1), entries.get(start + 2), (int) (trade >> Integer.SIZE), (int)
                        trade);
    }

    private static long getStreamKey(ReportDecoder report) {
        return ((long) report.session() << Integer.SIZE) | report.partition();
    }

    private PagedLongArray getEntries(long streamKey) {
        PagedLongArray entries = entriesByStream.get(streamKey);
        if (entries == null) {
            entries = new PagedLongArray(arena, hashSeed);
            entriesByStream.put(streamKey, entries);
        }
        return entries;
    }
}
