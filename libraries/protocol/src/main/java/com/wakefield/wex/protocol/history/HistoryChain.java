package com.wakefield.wex.protocol.history;

import com.wakefield.wex.protocol.LogRecord;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The histories of one journal, oldest first. Two journals that share an ID are equal up to that history's start. */
public record HistoryChain(List<History> histories) {
    public static final HistoryChain EMPTY = new HistoryChain(List.of());

    public HistoryChain {
        histories = List.copyOf(histories);
    }

    public static HistoryChain readFrom(DataInput input) throws IOException {
        List<History> histories = new ArrayList<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            histories.add(new History(input.readLong(), input.readLong(), input.readLong()));
        }
        return new HistoryChain(histories);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(histories.size());
        for (History history : histories) {
            output.writeLong(history.id());
            output.writeLong(history.epoch());
            output.writeLong(history.startPosition());
        }
    }

    /** Returns the chain after {@code entry}, which is the first of its epoch. */
    public HistoryChain addIfStartedBy(LogRecord entry) {
        List<History> extended = new ArrayList<>(histories);
        History.find(entry).ifPresent(extended::add);
        return new HistoryChain(extended);
    }

    /** Returns the chain of the journal's prefix that ends at {@code endPosition}. */
    public HistoryChain truncate(long endPosition) {
        return new HistoryChain(histories.stream()
                .filter(history -> history.startPosition() < endPosition)
                .toList());
    }

    /** Returns the ID of the newest history, or {@link History#NO_ID}. */
    public long getLastId() {
        return histories.isEmpty()
                ? History.NO_ID
                : histories.get(histories.size() - 1).id();
    }

    /** Returns the ID of the history that an entry of {@code epoch} would belong to, or {@link History#NO_ID}. */
    public long getIdAt(long epoch) {
        return listIds(epoch).stream().reduce(History.NO_ID, (earlier, later) -> later);
    }

    /** Returns the IDs of the histories that start in {@code maxEpoch} or earlier. */
    public List<Long> listIds(long maxEpoch) {
        return histories.stream()
                .filter(history -> history.epoch() <= maxEpoch)
                .map(History::id)
                .toList();
    }

    /**
     * Returns the history after the last one in {@code otherIds}. If this journal has lost an entry of the chain with
     * those IDs, it has done so at the start of that history.
     */
    public Optional<History> findFork(List<Long> otherIds) {
        int index = histories.size();
        while (index > 0 && !otherIds.contains(histories.get(index - 1).id())) {
            index--;
        }
        return histories.stream().skip(index).findFirst();
    }
}
