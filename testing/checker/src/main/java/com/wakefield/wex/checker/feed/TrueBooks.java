package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import com.wakefield.wex.checker.digest.Findings;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.reference.ReferenceBook;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The digests of the reference book, for one symbol and depth, at each sequence that any subscriber has received. A
 * replay so computes each once, however many histories have it.
 */
final class TrueBooks {
    private static final long NO_INDEX = -1;

    private final long symbol;
    private final int depth;
    private final long[] sequences;
    private final long[] digests;

    /** The sequences at which no input ended. */
    private final BitSet skippedIndexes = new BitSet();

    private int recordedCount;

    TrueBooks(long symbol, int depth, LongHashSet receivedSequences) {
        this.symbol = symbol;
        this.depth = depth;
        this.sequences = new long[receivedSequences.size()];
        this.digests = new long[sequences.length];
        LongHashSet.LongIterator iterator = receivedSequences.iterator();
        Arrays.setAll(sequences, unused -> iterator.nextValue());
        Arrays.sort(sequences);
    }

    int getDepth() {
        return depth;
    }

    boolean isComplete() {
        return recordedCount == sequences.length;
    }

    /** Returns the lowest sequence that the replay has not reached, or {@link Long#MAX_VALUE}. */
    long getNextSequence() {
        return isComplete() ? Long.MAX_VALUE : sequences[recordedCount];
    }

    /** Records {@code book}, as a whole input has left it, if a subscriber has received its sequence. */
    void recordBook(ReferenceBook book, Findings findings) {
        for (; !isComplete() && sequences[recordedCount] <= book.getSymbolSequence(); recordedCount++) {
            if (sequences[recordedCount] == book.getSymbolSequence()) {
                digests[recordedCount] = book.computeDigest(depth);
            } else if (Recoveries.getRecoveryNumber(sequences[recordedCount])
                    < Recoveries.getRecoveryNumber(book.getSymbolSequence())) {
                skippedIndexes.set(recordedCount);
                findings.addViolation(Promise.RECOVERY_LOSS, describeBook(sequences[recordedCount] + " is void"));
            } else {
                skippedIndexes.set(recordedCount);
                addViolation(
                        findings,
                        sequences[recordedCount] + " is from the middle of an input that ends at "
                                + book.getSymbolSequence());
            }
        }
    }

    /** Reports the books that are newer than {@code book}, which has had its last event. */
    void checkComplete(ReferenceBook book, Findings findings) {
        for (int index = recordedCount; index < sequences.length; index++) {
            addViolation(findings, sequences[index] + " is past the last event, " + book.getSymbolSequence());
        }
    }

    /** Returns a check of groups that passes over those with a book that is unrecorded or above {@code maxSequence}. */
    Consumer<BookGroup> createGroupCheck(long maxSequence, Findings findings) {
        Long2LongHashMap indexes = new Long2LongHashMap(4 * recordedCount, 0.5f, NO_INDEX);
        for (int index = 0; index < recordedCount && sequences[index] <= maxSequence; index++) {
            if (!skippedIndexes.get(index)) {
                indexes.put(sequences[index], index);
            }
        }
        return group -> checkGroup(group, indexes, findings);
    }

    private void checkGroup(BookGroup group, Long2LongHashMap indexes, Findings findings) {
        long digestSum = 0;
        for (long sequence : group.sequences()) {
            long index = indexes.get(sequence);
            if (index == NO_INDEX) {
                return;
            }
            digestSum += digests[(int) index];
        }
        if (digestSum != group.digestSum()) {
            int lastIndex = group.sequences().length - 1;
            addViolation(
                    findings,
                    (lastIndex == 0 ? "" : group.sequences()[0] + " to ") + group.sequences()[lastIndex]
                            + " with depth " + depth + " differs from the true book");
        }
    }

    private void addViolation(Findings findings, String sequenceAndProblem) {
        findings.addViolation(Promise.FEED_BOOKS, describeBook(sequenceAndProblem));
    }

    private String describeBook(String sequenceAndProblem) {
        return "a book of " + Symbols.decode(symbol) + " at symbolSequence " + sequenceAndProblem;
    }
}
