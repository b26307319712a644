package com.wakefield.wex.fix.session;

import com.wakefield.wex.fix.message.Fields;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The messages that have arrived behind a gap. Past its limit they are dropped, and the member resends them. */
final class InboundQueue {
    private static final int MAX_BYTES = 256 * 1024;

    /** The heap that an entry takes besides its body. */
    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final TreeMap<Long, Message> messagesBySeqNum = new TreeMap<>();
    private int byteCount;

    /** {@code body} is null for a message that was processed on arrival, and only takes its number. */
    @SuppressWarnings("ArrayRecordComponent")
    record Message(long seqNum, byte @Nullable [] body, long arrivalNs) {
        int getHeapBytes() {
            return ENTRY_OVERHEAD_BYTES + (body == null ? 0 : body.length);
        }
    }

    boolean isEmpty() {
        return messagesBySeqNum.isEmpty();
    }

    /** Replaces an earlier copy. */
    void add(long seqNum, @Nullable Fields fields, long arrivalNs) {
        if (byteCount < MAX_BYTES) {
            Message message = new Message(seqNum, fields == null ? null : fields.copyBody(), arrivalNs);
            Message replaced = messagesBySeqNum.put(seqNum, message);
            byteCount += message.getHeapBytes() - (replaced == null ? 0 : replaced.getHeapBytes());
        }
    }

    /** Discards the messages before {@code seqNum}, and returns the one with that number, if it has arrived. */
    @Nullable
    Message advanceTo(long seqNum) {
        while (!isEmpty() && messagesBySeqNum.firstKey() < seqNum) {
            byteCount -= messagesBySeqNum.pollFirstEntry().getValue().getHeapBytes();
        }
        return messagesBySeqNum.get(seqNum);
    }

    void clear() {
        messagesBySeqNum.clear();
        byteCount = 0;
    }
}
