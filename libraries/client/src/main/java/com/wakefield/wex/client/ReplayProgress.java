package com.wakefield.wex.client;

import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** Tells when one login has received every report that its streams held at the login. */
final class ReplayProgress {
    private final LongHashSet openedStreams = new LongHashSet();
    private final Long2LongHashMap replayEndsByStream = new Long2LongHashMap(Long.MAX_VALUE);
    private int streamCount = Integer.MAX_VALUE;

    void reset() {
        openedStreams.clear();
        replayEndsByStream.clear();
        streamCount = Integer.MAX_VALUE;
    }

    void setStreamCount(int streamCount) {
        this.streamCount = streamCount;
    }

    void onStreamOpened(StreamOpenedDecoder stream) {
        long key = StreamPositions.composeKey(stream.session(), stream.partition());
        openedStreams.add(key);
        if (stream.nextReportSequence() <= stream.lastReportSequence()) {
            replayEndsByStream.put(key, stream.lastReportSequence());
        } else {
            replayEndsByStream.remove(key);
        }
    }

    void onReport(ReportDecoder report) {
        long key = StreamPositions.composeKey(report.session(), report.partition());
        if (report.reportSequence() >= replayEndsByStream.get(key)) {
            replayEndsByStream.remove(key);
        }
    }

    boolean isComplete() {
        return openedStreams.size() >= streamCount && replayEndsByStream.isEmpty();
    }
}
