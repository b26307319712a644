package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.replication.log.OutputAppender;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Counts and hashes its inputs, one per entry, and copies each to the output log. */
public final class TestStateMachine implements StateMachine {
    private long inputCount;
    private long stateHash;
    private long restoredInputCount;

    public long getInputCount() {
        return inputCount;
    }

    /** Returns the input count of the snapshot that this instance started from. */
    public long getRestoredInputCount() {
        return restoredInputCount;
    }

    /** Changes the state without an input, as a determinism bug would. */
    public void corruptState(long delta) {
        stateHash += delta;
    }

    @Override
    public void apply(LogRecord entry, OutputAppender output) {
        if (entry.getPayloadLength() > 0 && History.find(entry).isEmpty()) {
            inputCount++;
            stateHash = 31 * stateHash + entry.getChecksum();
            output.append(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        }
    }

    @Override
    public long getStateHash() {
        return stateHash;
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(inputCount);
        output.writeLong(stateHash);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        inputCount = input.readLong();
        stateHash = input.readLong();
        restoredInputCount = inputCount;
    }

    @Override
    public void close() {}
}
