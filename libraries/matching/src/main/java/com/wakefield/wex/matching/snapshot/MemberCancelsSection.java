package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Session;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Each session's latest member-wide mass cancels. */
final class MemberCancelsSection implements SnapshotSection {
    private final MarketState state;

    MemberCancelsSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        for (Session session : state.getSessions()) {
            session.memberCancels.write(output);
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (Session session : state.getSessions()) {
            session.memberCancels.read(input);
        }
    }
}
