package com.wakefield.wex.replication;

import com.wakefield.wex.protocol.codec.AppendAckEncoder;
import org.agrona.collections.LongArrayQueue;

/** The times of a backup's unacknowledged Appends, by which its primary tells waiting from time on the wire. */
final class AppendTimes {
    private final LongArrayQueue endPositions = new LongArrayQueue();
    private final LongArrayQueue sendTimesNs = new LongArrayQueue();
    private final LongArrayQueue arrivalTimesNs = new LongArrayQueue();
    private long lastEndPosition;

    /** An Append has left the journal at {@code endPosition}. */
    void onAppend(long endPosition, long sentNs, long arrivalNs) {
        if (endPosition > lastEndPosition && sentNs != sendTimesNs.nullValue()) {
            lastEndPosition = endPosition;
            endPositions.addLong(endPosition);
            sendTimesNs.addLong(sentNs);
            arrivalTimesNs.addLong(arrivalNs);
        }
    }

    /** Sets the times of the oldest Append in {@code ack}, and removes the Appends up to {@code storedPosition}. */
    void fillAck(AppendAckEncoder ack, long storedPosition, long nowNs) {
        boolean isEmpty = endPositions.isEmpty();
        ack.echoedNs(isEmpty ? 0 : sendTimesNs.peekLong()).heldNs(isEmpty ? 0 : nowNs - arrivalTimesNs.peekLong());
        while (!endPositions.isEmpty() && endPositions.peekLong() <= storedPosition) {
            endPositions.removeLong();
            sendTimesNs.removeLong();
            arrivalTimesNs.removeLong();
        }
    }

    void clear() {
        lastEndPosition = 0;
        endPositions.clear();
        sendTimesNs.clear();
        arrivalTimesNs.clear();
    }
}
