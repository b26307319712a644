package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.orders.FingerprintSet;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixAliasInputDecoder;
import com.wakefield.wex.protocol.codec.FixRequestInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A session's FixRequestInputs and FixAliasInputs that are journaled but have not taken effect. The oldest names a
 * ClOrdID that only the output log can have; see {@link RefusedClOrdIds}. The others wait behind it to keep their
 * order.
 */
final class DeferredInputs {
    private final Queue<Frame> inputs = new ArrayDeque<>();
    private long oldestNumber;

    /** Returns the offset of the OrigClOrdID in the buffer of {@code input}. */
    static int getTargetOffset(Frame input) {
        return input.getOffset()
                + Frame.HEADER_LENGTH
                + (input.getType() == FixAliasInputDecoder.TEMPLATE_ID
                        ? FixAliasInputDecoder.targetClOrdIdEncodingOffset()
                        : FixRequestInputDecoder.targetClOrdIdEncodingOffset());
    }

    int size() {
        return inputs.size();
    }

    long getOldestNumber() {
        return oldestNumber;
    }

    Frame getOldest() {
        return inputs.element();
    }

    /** Returns the fingerprint of the OrigClOrdID of each of the oldest {@code maxCount} inputs. */
    long[] listTargetFingerprints(int maxCount) {
        return inputs.stream()
                .limit(maxCount)
                .mapToLong(input -> FingerprintSet.computeFingerprint(input.getBuffer(), getTargetOffset(input)))
                .toArray();
    }

    /** Adds a copy of {@code input}, and returns its buffer. */
    UnsafeBuffer add(Frame input) {
        byte[] bytes = new byte[input.getLength()];
        input.getBuffer().getBytes(input.getOffset(), bytes);
        return addFrame(bytes, input.getVersion());
    }

    Frame removeOldest() {
        oldestNumber++;
        return inputs.remove();
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(oldestNumber);
        output.writeInt(inputs.size());
        for (Frame input : inputs) {
            output.writeInt(input.getLength());
            output.write(input.getBuffer().byteArray());
            output.writeInt(input.getVersion());
        }
    }

    void readFrom(DataInput input) throws IOException {
        oldestNumber = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            byte[] bytes = new byte[input.readInt()];
            input.readFully(bytes);
            addFrame(bytes, input.readInt());
        }
    }

    private UnsafeBuffer addFrame(byte[] bytes, int version) {
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        inputs.add(new Frame().setVersion(version).wrap(buffer, 0));
        return buffer;
    }
}
