package com.wakefield.wex.matching.snapshot;

import com.wakefield.wex.matching.MarketState;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The number of the last recovery. Before histories moved the IDs too, their range implied it. */
record RecoverySection(MarketState state) implements SnapshotSection {
    @Override
    public void write(DataOutput output) throws IOException {
        output.writeInt(state.recoveryNumber);
    }

    @Override
    public void read(DataInput input, int formatVersion) throws IOException {
        state.recoveryNumber = input.readInt();
    }
}
