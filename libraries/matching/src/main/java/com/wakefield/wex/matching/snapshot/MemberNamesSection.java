package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.Session;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The name of each session's member. */
final class MemberNamesSection implements SnapshotSection {
    private final MarketState state;

    MemberNamesSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        for (Session session : state.getSessions()) {
            output.writeUTF(session.getMemberName());
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (Session session : state.getSessions()) {
            try {
                session.setMemberName(input.readUTF());
            } catch (IllegalArgumentException e) {
                throw new IOException("snapshot has an invalid member name for session " + session.id, e);
            }
        }
    }
}
