package com.wakefield.wex.fix.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Stores a map in a snapshot. */
final class LongMaps {
    private LongMaps() {}

    static void write(DataOutput output, Long2LongHashMap map) throws IOException {
        output.writeInt(map.size());
        for (Map.Entry<Long, Long> entry : map.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeLong(entry.getValue());
        }
    }

    static void read(DataInput input, Long2LongHashMap map) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            map.put(input.readLong(), input.readLong());
        }
    }
}
