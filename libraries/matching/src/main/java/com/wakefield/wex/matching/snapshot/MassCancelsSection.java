package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import com.wakefield.wex.matching.MassCancel;
import com.wakefield.wex.matching.Session;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The unfinished mass cancels. */
final class MassCancelsSection implements SnapshotSection {
    private final MarketState state;

    MassCancelsSection(MarketState state) {
        this.state = state;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        List<MassCancel> massCancels = listMassCancels();
        output.writeInt(massCancels.size());
        for (MassCancel massCancel : massCancels) {
            massCancel.write(output);
        }
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            state.addUnfinishedMassCancel(
                    MassCancel.read(input, formatVersion >= SnapshotCodec.RULES_5_FORMAT_VERSION));
        }
    }

    /** Lists the unfinished mass cancels in an order in which adding them restores every queue. */
    private List<MassCancel> listMassCancels() {
        List<MassCancel> massCancels = new ArrayList<>();
        Map<Session, Iterator<MassCancel>> iterators = new LinkedHashMap<>();
        for (Session session : state.cancelingSessions) {
            massCancels.add(iterators
                    .computeIfAbsent(session, unused -> session.massCancels.iterator())
                    .next());
        }
        iterators.values().forEach(iterator -> iterator.forEachRemaining(massCancels::add));
        return massCancels;
    }
}
