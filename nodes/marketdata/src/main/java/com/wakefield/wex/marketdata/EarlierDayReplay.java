package com.wakefield.wex.marketdata;

import com.wakefield.wex.marketdata.itch.UnfinishedSession;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;

/** Completes an {@link UnfinishedSession} from the journal of its day, on the calling thread. */
public final class EarlierDayReplay {
    private EarlierDayReplay() {}

    /**
     * Returns false if the journal lacks the end of the day.
     *
     * @param journal returns whole saved entries from a position, or no bytes if no entry starts there
     */
    public static boolean tryCompleteSession(UnfinishedSession session, LongFunction<DirectBuffer> journal) {
        CheckpointFile file = new CheckpointFile(session.getDay(), session.getPartition());
        CheckpointFile.Contents checkpoint = file.load(session.getDisk(), 0);
        // A recovery of the partition can have discarded the entries before the checkpoint.
        boolean isComplete = tryReplay(session, checkpoint, journal)
                || (checkpoint.header().cursor().position() > 0 && tryReplay(session, createStartContents(), journal));
        if (!isComplete) {
            session.markAbandoned();
        }
        return isComplete;
    }

    private static CheckpointFile.Contents createStartContents() {
        return new CheckpointFile.Contents(CheckpointFile.Header.START, MatchingEngine.createWithoutReports());
    }

    private static boolean tryReplay(
            UnfinishedSession session, CheckpointFile.Contents start, LongFunction<DirectBuffer> journal) {
        long position = start.header().cursor().position();
        int lastChecksum = start.header().cursor().checksum();
        LogRecord entry = new LogRecord();
        try (UnfinishedSession.Appender appender =
                session.openAppender(start.engine(), start.header().itch())) {
            while (!appender.hasDayEnded()) {
                DirectBuffer entries = journal.apply(position);
                if (entries.capacity() == 0) {
                    return false;
                }
                for (int offset = 0;
                        offset < entries.capacity() && !appender.hasDayEnded();
                        offset += entry.getLength()) {
                    if (entry.wrap(entries, offset).getPreviousChecksum() != lastChecksum) {
                        return false;
                    }
                    appender.applyEntry(entry);
                    position = entry.getEndPosition();
                    lastChecksum = entry.getChecksum();
                }
            }
            appender.storeEnd();
            return true;
        } finally {
            start.engine().close();
        }
    }
}
