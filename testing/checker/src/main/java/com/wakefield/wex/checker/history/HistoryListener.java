package com.wakefield.wex.checker.history;

import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedDecoder;

/**
 * Consumes the records that {@link HistoryWriter} describes. Times are in nanoseconds since 1970, and a decoder is
 * valid only during the call.
 */
public interface HistoryListener {
    default void onRequest(int session, RequestDecoder request, Attributes attributes, long timeNs) {}

    default void onFlush(long maxTransitNs, int maxBacklogCount, long timeNs) {}

    default void onMaxOrderDelay(int session, long maxDelayNs, long timeNs) {}

    /** The third release recorded this instead, as the longest transit off loopback. */
    default void onRetransmissionDelay(long delayNs) {}

    default void onSendInterrupted(int session) {}

    default void onReport(int receivingSession, ReportDecoder report, long timeNs) {}

    default void onStreamOpened(int receivingSession, StreamOpenedDecoder stream, long timeNs) {}

    default void onFixMessage(int session, FixDelivery delivery, long msgSeqNum, long nextSeqNum) {}

    default void onSubscription(int subscriber, long symbol, long timeNs) {}

    default void onBook(int subscriber, long symbol, long symbolSequence, int depth, long digest, long timeNs) {}

    default void onCatchUpAllowance(int subscriber, long allowanceNs) {}

    default void onReadingStopped(int subscriber, long timeNs) {}

    default void onReadingResumed(int subscriber, long timeNs) {}

    default void onLoadEased(long timeNs) {}

    default void onStaleMark(int subscriber, long symbol, boolean stale, long timeNs) {}

    default void onRecorderPaused(long durationNs, long timeNs) {}

    default void onInjectedOutage(long timeNs) {}
}
