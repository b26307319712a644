package com.wakefield.wex.marketdata.itch;

import java.nio.ByteBuffer;

/** A destination for SoupBinTCP packets. */
@FunctionalInterface
interface PacketSink {
    /** Returns a big-endian buffer, at whose position the caller puts one packet of {@code length} bytes. */
    ByteBuffer claimPacket(int length);
}
