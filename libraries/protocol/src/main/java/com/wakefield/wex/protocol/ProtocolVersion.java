package com.wakefield.wex.protocol;

import com.wakefield.wex.protocol.codec.ChallengeEncoder;

/**
 * The versions of the message schemas. A connection agrees on one in its handshake, and a journal entry stores the one
 * of its inputs. See docs/formats.md.
 */
public final class ProtocolVersion {
    /** The oldest version that members, subscribers and journals may have. */
    public static final int OLDEST = 1;

    public static final int CURRENT = ChallengeEncoder.SCHEMA_VERSION;

    private ProtocolVersion() {}
}
