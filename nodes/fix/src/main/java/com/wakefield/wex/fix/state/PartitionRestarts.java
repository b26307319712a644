package com.wakefield.wex.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.client.StreamPositions;
import com.wakefield.wex.fix.message.ExecIds;
import com.wakefield.wex.fix.message.SessionMessages;
import com.wakefield.wex.fix.store.UnconfirmedReports;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixFirstRestartDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.protocol.history.StreamHistory.Segment;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * What one session knows of its partitions' restarts. If the shard has restarted too, both may have been restored from
 * copied files, and only the member knows whether reports are lost. So a News names the last report before the restart.
 */
final class PartitionRestarts {
    /** {@link StreamPositions} cannot store -1. */
    private static final long NO_RESTART = -2;

    /** For each stream, the last report before its partition's first restart. */
    private final StreamPositions firstRestarts = new StreamPositions();

    private final List<String> unconfirmedTexts = new ArrayList<>();

    /** The end of the session's {@link UnconfirmedReports} after the News of {@link #unconfirmedTexts}. */
    private long newsEndPosition;

    private boolean hasLoggedOnSinceNews;

    boolean followsRestart(ReportDecoder report) {
        long lastSequence = firstRestarts.get(report.session(), report.partition());
        return lastSequence >= 0 && report.reportSequence() > lastSequence;
    }

    void onFirstRestart(FixFirstRestartDecoder restart) {
        firstRestarts.set(restart.session(), restart.partition(), restart.previousSequence());
    }

    /**
     * Applies a StreamSegments message that replaces {@code knownHistory}.
     *
     * @param shardRestartNs the time of the shard's last restart, or 0
     */
    void onSegments(
            Outbox outbox, SessionState session, Frame segments, StreamHistory knownHistory, long shardRestartNs) {
        StreamSegmentsDecoder stream = segments.decode(new StreamSegmentsDecoder());
        StreamHistory history = StreamHistory.decodePayload(segments, stream);
        List<Segment> restarts = history.listRestarts();
        boolean isComplete = history.size() < StreamHistory.MAX_ENCODED_COUNT;
        if (isComplete || firstRestarts.get(stream.session(), stream.partition()) < 0) {
            long lastSequence =
                    restarts.isEmpty() ? NO_RESTART : restarts.get(0).previousSequence();
            firstRestarts.set(stream.session(), stream.partition(), lastSequence);
        }
        restarts.stream()
                .filter(restart ->
                        shardRestartNs != 0 && !knownHistory.segments().contains(restart))
                .findFirst()
                .ifPresent(restart -> {
                    removeConfirmedTexts(session);
                    String text = formatNews(stream, restart, shardRestartNs);
                    unconfirmedTexts.add(text);
                    sendNews(outbox, session, text);
                });
    }

    /**
     * Call this after storing the reply to a Logon. An engine that has read lost messages disconnects until the reply's
     * MsgSeqNum has passed theirs, and never requests the messages before it.
     */
    void onLogon(Outbox outbox, SessionState session, boolean resetsSeqNum) {
        removeConfirmedTexts(session);
        if (resetsSeqNum) {
            unconfirmedTexts.clear();
        } else if (hasLoggedOnSinceNews) {
            unconfirmedTexts.forEach(text -> sendNews(outbox, session, text));
        }
        hasLoggedOnSinceNews = !unconfirmedTexts.isEmpty();
    }

    void writeTo(DataOutput output) throws IOException {
        SessionState.writePositions(firstRestarts, output);
        output.writeLong(newsEndPosition);
        output.writeBoolean(hasLoggedOnSinceNews);
        output.writeInt(unconfirmedTexts.size());
        for (String text : unconfirmedTexts) {
            output.writeUTF(text);
        }
    }

    void readFrom(DataInput input) throws IOException {
        SessionState.readPositions(input, firstRestarts);
        newsEndPosition = input.readLong();
        hasLoggedOnSinceNews = input.readBoolean();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            unconfirmedTexts.add(input.readUTF());
        }
    }

    private void removeConfirmedTexts(SessionState session) {
        if (session.getMessageStore().getUnconfirmedReports().getConfirmedPosition() >= newsEndPosition) {
            unconfirmedTexts.clear();
            hasLoggedOnSinceNews = false;
        }
    }

    private void sendNews(Outbox outbox, SessionState session, String text) {
        outbox.reserveLogonSeqNum(session);
        outbox.sendReport(session, SessionMessages.createMessage(FIX44MsgTypes.News, text), true);
        UnconfirmedReports reports = session.getMessageStore().getUnconfirmedReports();
        newsEndPosition = reports.getEndPosition();
        hasLoggedOnSinceNews |= reports.isLoggedOn();
    }

    private static String formatNews(StreamSegmentsDecoder stream, Segment restart, long shardRestartNs) {
        return "partition " + stream.partition() + " has restarted: any report after ExecID "
                + ExecIds.formatPrefix(stream.session(), stream.partition(), restart.previousSequence())
                + " that was sent before "
                + Instant.ofEpochSecond(0, shardRestartNs).truncatedTo(ChronoUnit.MILLIS)
                + " is void unless sent again";
    }
}
