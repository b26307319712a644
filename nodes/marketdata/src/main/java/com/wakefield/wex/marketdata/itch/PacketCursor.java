package com.wakefield.wex.marketdata.itch;

import java.nio.ByteBuffer;

/** One reader's position in a stream of sequenced SoupBinTCP packets. No method blocks. */
interface PacketCursor {
    /** Returns the sequence number of the packet at which this cursor was opened. */
    long getFirstSequence();

    /**
     * Returns the next whole packets, which are valid until any cursor is used again. There may be none yet.
     *
     * @throws UnavailableException if the stream cannot continue
     */
    ByteBuffer readBytes();

    /** Returns whether {@link #readBytes} can make progress at once. */
    boolean hasBacklog();

    /** Returns whether the session has ended, and all of its packets were read. */
    default boolean isAtEndOfSession() {
        return false;
    }

    /** Called once, when the reader has gone. */
    void close();

    /** Its message is for the reader. */
    final class UnavailableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnavailableException(String message) {
            super(message);
        }
    }
}
