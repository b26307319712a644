package com.wakefield.wex.protocol.history;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The IDs of a {@link HistoryChain}, oldest first, as they accompany a journal position. */
public final class HistoryIds {
    /** As many as fit one disk sector beside a position. A fork before the oldest is taken for the day's start. */
    public static final int MAX_COUNT = 58;

    private HistoryIds() {}

    public static List<Long> retainNewest(List<Long> ids) {
        return List.copyOf(ids.subList(Math.max(0, ids.size() - MAX_COUNT), ids.size()));
    }

    /** Returns the IDs after {@code entry}, which is the first of its epoch. */
    public static List<Long> addIfStartedBy(List<Long> ids, LogRecord entry) {
        return retainNewest(Stream.concat(ids.stream(), History.find(entry).map(History::id).stream())
                .toList());
    }

    public static DirectBuffer encodePayload(List<Long> ids) {
        UnsafeBuffer payload = new UnsafeBuffer(new byte[ids.size() * Long.BYTES]);
        for (int index = 0; index < ids.size(); index++) {
            payload.putLong(index * Long.BYTES, ids.get(index), LITTLE_ENDIAN);
        }
        return payload;
    }

    public static List<Long> decodePayload(Frame frame, MessageDecoderFlyweight decoder) {
        int offset = frame.getPayloadOffset(decoder);
        return IntStream.range(0, frame.getPayloadLength(decoder) / Long.BYTES)
                .mapToObj(index -> frame.getBuffer().getLong(offset + index * Long.BYTES, LITTLE_ENDIAN))
                .toList();
    }

    /** Returns whether the chain {@code laterIds} has continued the newest history of {@code ids} with another. */
    public static boolean isContinuedBy(List<Long> ids, List<Long> laterIds) {
        int index = ids.isEmpty() ? -1 : laterIds.indexOf(ids.get(ids.size() - 1));
        return index >= 0 && index < laterIds.size() - 1;
    }
}
