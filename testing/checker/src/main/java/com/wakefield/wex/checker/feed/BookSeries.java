package com.wakefield.wex.checker.feed;

import com.wakefield.wex.checker.digest.FeedObservations.BookGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The distinct books that subscribers received of one symbol and depth, ordered by their symbol sequences. */
final class BookSeries {
    private final int depth;
    private long[] sequences = new long[4];
    private long[] digests = new long[4];
    private int bookCount;

    BookSeries(int depth) {
        this.depth = depth;
    }

    /** Adds a book unless its sequence is known. Returns false if the known book has another digest. */
    boolean addBook(long sequence, long digest) {
        int index = findIndex(sequence);
        if (index >= 0) {
            return digests[index] == digest;
        }
        if (bookCount == sequences.length) {
            sequences = Arrays.copyOf(sequences, bookCount + bookCount / 2);
            digests = Arrays.copyOf(digests, sequences.length);
        }
        index = -index - 1;
        System.arraycopy(sequences, index, sequences, index + 1, bookCount - index);
        System.arraycopy(digests, index, digests, index + 1, bookCount - index);
        sequences[index] = sequence;
        digests[index] = digest;
        bookCount++;
        return true;
    }

    List<BookGroup> buildGroups(int groupSize) {
        List<BookGroup> groups = new ArrayList<>();
        for (int start = 0; start < bookCount; start += groupSize) {
            int end = Math.min(bookCount, start + groupSize);
            groups.add(new BookGroup(
                    depth,
                    Arrays.copyOfRange(sequences, start, end),
                    Arrays.stream(digests, start, end).sum()));
        }
        return groups;
    }

    /** Like {@link Arrays#binarySearch}, but faster near the end, where nearly all books belong. */
    private int findIndex(long sequence) {
        int distance = 1;
        while (distance < bookCount && sequences[bookCount - distance] > sequence) {
            distance *= 2;
        }
        return Arrays.binarySearch(sequences, Math.max(0, bookCount - distance), bookCount, sequence);
    }
}
