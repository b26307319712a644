package com.wakefield.wex.marketdata.mold;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.transport.datagram.DatagramBuffer;
import java.nio.ByteBuffer;

/**
 * The latest messages of one session, as MoldUDP64's message blocks: a big-endian length, then the message. They are in
 * a ring of pages that each fit a packet. A page is allocated when it is first used.
 */
final class MessageWindow {
    static final int SESSION_LENGTH = 10;

    /** The session, the sequence number and the message count. A request is only a header. */
    static final int HEADER_LENGTH = SESSION_LENGTH + Long.BYTES + Short.BYTES;

    static final int PAGE_LENGTH = DatagramBuffer.MAX_LENGTH - HEADER_LENGTH;

    private static final short END_OF_SESSION_COUNT = (short) 0xffff;

    private final ByteBuffer[] pages;
    private final long[] firstSequences;
    private String session = "";
    private byte[] sessionBytes = new byte[SESSION_LENGTH];
    private long pageCount;
    private long nextSequence;
    private boolean hasEnded;

    MessageWindow(int maxPageCount) {
        pages = new ByteBuffer[maxPageCount];
        firstSequences = new long[maxPageCount];
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns an empty string before the first {@link #continueAt}. */
    String getSession() {
        return session;
    }

    boolean isContinuedBy(String newSession, long sequence) {
        return session.equals(newSession) && sequence == nextSequence;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Returns whether {@code sequence} is that of a stored message or of a later one. */
    boolean covers(String requestedSession, long sequence) {
        return pageCount > 0
                && session.equals(requestedSession)
                && sequence >= firstSequences[getSlot(getFirstPageIndex())];
    }

    /** Returns the number of pages after that of {@code sequence}, which this window must cover. */
    long countPagesAfter(long sequence) {
        return pageCount - 1 - findPage(sequence);
    }

    /** Sets the session and sequence number of the next message, and discards the messages unless it follows them. */
    void continueAt(String newSession, long sequence) {
        if (!isContinuedBy(newSession, sequence)) {
            session = newSession;
            sessionBytes = newSession.getBytes(US_ASCII);
            nextSequence = sequence;
            hasEnded = false;
            pageCount = 0;
            startPage();
        }
    }

    void appendMessage(ByteBuffer source, int offset, int length) {
        if (pages[getSlot(pageCount - 1)].remaining() < Short.BYTES + length) {
            startPage();
        }
        ByteBuffer page = pages[getSlot(pageCount - 1)].putShort((short) length);
        page.put(page.position(), source, offset, length).position(page.position() + length);
        nextSequence++;
    }

    void endSession() {
        hasEnded = true;
    }

    /**
     * Fills and flips {@code packet} with up to {@code maxCount} messages from {@code sequence}, and returns their
     * number. At the next sequence number, it is a heartbeat or the end of the session.
     */
    int writePacket(ByteBuffer packet, long sequence, int maxCount) {
        int slot = getSlot(findPage(sequence));
        ByteBuffer page = pages[slot];
        int startOffset = 0;
        for (long skipped = firstSequences[slot]; skipped < sequence; skipped++) {
            startOffset += Short.BYTES + page.getShort(startOffset);
        }
        int endOffset = startOffset;
        int count = 0;
        for (; count < maxCount && endOffset < page.position(); count++) {
            endOffset += Short.BYTES + page.getShort(endOffset);
        }
        packet.clear().put(sessionBytes).putLong(sequence);
        packet.putShort(hasEnded && sequence == nextSequence ? END_OF_SESSION_COUNT : (short) count);
        packet.put(HEADER_LENGTH, page, startOffset, endOffset - startOffset);
        packet.limit(HEADER_LENGTH + endOffset - startOffset).rewind();
        return count;
    }

    private void startPage() {
        int slot = getSlot(pageCount++);
        pages[slot] = pages[slot] == null ? ByteBuffer.allocate(PAGE_LENGTH) : pages[slot].clear();
        firstSequences[slot] = nextSequence;
    }

    private long findPage(long sequence) {
        long lowIndex = getFirstPageIndex();
        long highIndex = pageCount - 1;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex + 1) / 2;
            if (firstSequences[getSlot(middleIndex)] <= sequence) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }

    private long getFirstPageIndex() {
        return Math.max(0, pageCount - pages.length);
    }

    private int getSlot(long pageIndex) {
        return (int) (pageIndex % pages.length);
    }
}
