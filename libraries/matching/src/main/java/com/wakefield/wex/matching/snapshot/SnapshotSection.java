package com.wakefield.wex.matching.snapshot;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** One feature's part of a snapshot. A section that an older format lacks leaves its state at the defaults. */
interface SnapshotSection {
    void write(DataOutput output) throws IOException;

    /** Restores the section, after the symbols and all earlier sections. */
    void read(DataInput input, int formatVersion) throws IOException;
}
