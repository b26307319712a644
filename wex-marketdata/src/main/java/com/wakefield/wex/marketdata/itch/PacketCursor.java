package com.wakefield.wex.marketdata.itch;

import java.nio.ByteBuffer;

/** One reader's position in a stream of sequenced SoupBinTCP packets. */
interface PacketCursor {
    /** Returns the sequence number of the packet at which this cursor was opened. */
    long getFirstSequence();

    /**
     * Returns the next whole packets, which are valid until any cursor is used again; none at the end of the stream.
     */
    ByteBuffer readBytes();

    /** Called once, when the reader has gone. */
    default void close() {}
}
