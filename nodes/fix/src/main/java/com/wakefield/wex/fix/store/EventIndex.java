package com.wakefield.wex.fix.store;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.LongTable;
import com.wakefield.wex.fix.memory.PagedLongArray;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Finds the stored message of each event of a trading session, for its drop copies. For each partition it has one entry
 * per block of the {@link MessageStore}: the report sequence and the message index of the block's first event.
 */
public final class EventIndex {
    private static final int ENTRY_LENGTH = 2;

    private final Arena arena;
    private final long hashSeed;
    private final Int2ObjectHashMap<PagedLongArray> entriesByPartition = new Int2ObjectHashMap<>();
    private final LongTable lastIndexesByNewsIndex;
    private final LongTable fillSequencesByCancelIndex;
    private final LongTable breakSequencesByReinstatementIndex;

    public EventIndex(Arena arena, long hashSeed) {
        this.arena = arena;
        this.hashSeed = hashSeed;
        this.lastIndexesByNewsIndex = LongTable.createMap(arena, hashSeed);
        this.fillSequencesByCancelIndex = LongTable.createMap(arena, hashSeed);
        this.breakSequencesByReinstatementIndex = LongTable.createMap(arena, hashSeed);
    }

    public void addEvent(int partition, long reportSequence, long messageIndex) {
        PagedLongArray entries = getEntries(partition);
        if (entries.getLength() == 0 || !MessageStore.isSameBlock(entries.get(entries.getLength() - 1), messageIndex)) {
            appendEntry(partition, reportSequence, messageIndex);
        }
    }

    /** Adds a recovery notice or a break, which has caused the messages from {@code newsIndex} to {@code lastIndex}. */
    public void addNotice(int partition, long reportSequence, long newsIndex, long lastIndex) {
        appendEntry(partition, reportSequence, newsIndex);
        lastIndexesByNewsIndex.put(newsIndex, lastIndex);
    }

    public void addTradeCancel(long messageIndex, long fillSequence) {
        fillSequencesByCancelIndex.put(messageIndex, fillSequence);
    }

    public void addReinstatement(long messageIndex, long fillSequence, long breakSequence) {
        addTradeCancel(messageIndex, fillSequence);
        breakSequencesByReinstatementIndex.put(messageIndex, breakSequence);
    }

    /** Returns the report sequence of the void break that message {@code messageIndex} reverses, or 0. */
    public long findVoidBreakSequence(long messageIndex) {
        return breakSequencesByReinstatementIndex.get(messageIndex);
    }

    /** Returns the report sequence of the fill that message {@code messageIndex} cancels or reinstates, or 0. */
    public long findCanceledSequence(long messageIndex) {
        return fillSequencesByCancelIndex.get(messageIndex);
    }

    /** Removes all entries. A reset under {@code FixFormat.V2} reuses the indexes of the stored messages. */
    public void clear() {
        entriesByPartition.values().forEach(PagedLongArray::clear);
    }

    /** Returns whether the messages of a report that the session has applied can be found. */
    public boolean contains(int partition, long reportSequence) {
        PagedLongArray entries = getEntries(partition);
        return entries.getLength() > 0 && entries.get(0) <= reportSequence;
    }

    /** Returns the index of a notice's News, or the index from which to search its block for an event. */
    public long findFirstIndex(int partition, long reportSequence) {
        PagedLongArray entries = getEntries(partition);
        return entries.get(findEntryNumber(entries, reportSequence) * ENTRY_LENGTH + 1);
    }

    /** Returns the News indexes of the notices strictly between two sequences that have caused further messages. */
    public LongStream listCorrectingNotices(int partition, long lowSequence, long highSequence) {
        PagedLongArray entries = getEntries(partition);
        long firstNumber = entries.get(0) > lowSequence ? 0 : findEntryNumber(entries, lowSequence) + 1;
        return LongStream.range(firstNumber, findEntryNumber(entries, highSequence))
                .map(number -> entries.get(number * ENTRY_LENGTH + 1))
                .filter(index -> getLastIndexOfNotice(index) > index);
    }

    /** Returns the last entry at or below {@code reportSequence}, which must exist. */
    private static long findEntryNumber(PagedLongArray entries, long reportSequence) {
        long low = 0;
        long high = entries.getLength() / ENTRY_LENGTH - 1;
        while (entries.get(high * ENTRY_LENGTH) > reportSequence) {
            long middle = (low + high + 1) / 2;
            if (entries.get(middle * ENTRY_LENGTH) > reportSequence) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return high;
    }

    public long getLastIndexOfNotice(long newsIndex) {
        return lastIndexesByNewsIndex.get(newsIndex);
    }

    public void writeTo(DataOutput output) throws IOException {
        lastIndexesByNewsIndex.writeTo(output);
        fillSequencesByCancelIndex.writeTo(output);
        breakSequencesByReinstatementIndex.writeTo(output);
        output.writeInt(entriesByPartition.size());
        for (int partition : entriesByPartition.keySet()) {
            output.writeInt(partition);
            getEntries(partition).writeTo(output);
        }
    }

    public void readFrom(DataInput input) throws IOException {
        lastIndexesByNewsIndex.readFrom(input);
        fillSequencesByCancelIndex.readFrom(input);
        breakSequencesByReinstatementIndex.readFrom(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            getEntries(input.readInt()).readFrom(input);
        }
    }

    private void appendEntry(int partition, long reportSequence, long messageIndex) {
        getEntries(partition).append(reportSequence);
        getEntries(partition).append(messageIndex);
    }

    private PagedLongArray getEntries(int partition) {
        PagedLongArray entries = entriesByPartition.get(partition);
        if (entries == null) {
            entries = new PagedLongArray(arena, hashSeed);
            entriesByPartition.put(partition, entries);
        }
        return entries;
    }
}
