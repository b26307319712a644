package com.wakefield.wex.admin;

import com.wakefield.wex.protocol.Recoveries;
import java.util.List;

/** Tells {@code wex admin next-day} which readers lack a part of the ending day's output. */
public final class DeliveryOperations {
    /** A partition's primary answers with the streams that have reports. */
    public static final Operation<Sessions, StreamEnds> READ_STREAM_ENDS =
            new Operation<>("read-stream-ends", Sessions.class, StreamEnds.class);

    /** Gateways, FIX gateways and publishers answer. A FIX gateway also asks its members for a confirmation. */
    public static final Operation<StreamEnds, Backlogs> POLL_BACKLOGS =
            new Operation<>("poll-backlogs", StreamEnds.class, Backlogs.class);

    /** A FIX gateway answers. A promotion waits for this before the market may resume. */
    public static final Operation<Recovery, RecoveryProgress> POLL_RECOVERY =
            new Operation<>("poll-recovery", Recovery.class, RecoveryProgress.class);

    /** A publisher answers with the readers of the day's ITCH session. */
    public static final Operation<Empty, ItchReaders> POLL_ITCH_READERS =
            new Operation<>("poll-itch-readers", Empty.class, ItchReaders.class);

    /** {@code complete} is true once the reader has received End of Session and has closed the connection. */
    public record ItchReaderState(String username, boolean connected, boolean complete) {}

    /** Each open connection, and each account's last one that has closed. */
    public record ItchReaders(List<ItchReaderState> readers) {}

    /** {@code recoveryNumber} includes the day's first. */
    public record Recovery(int recoveryNumber) {}

    /**
     * {@code complete} on a primary whose sessions have all read the notices, and canceled their kept orders if due.
     */
    public record RecoveryProgress(boolean complete) {}

    /** Names trading sessions. */
    public record Sessions(List<Integer> sessions) {}

    /** The last report of one session in one partition. */
    public record StreamEnd(int session, int partition, long lastReportSequence) {
        /** The count is an estimate if a recovery lies between the two reports, but it is then positive. */
        public long countReportsAfter(long reportSequence) {
            return reportSequence >= lastReportSequence
                    ? 0
                    : Math.max(
                            1,
                            Recoveries.getOrdinal(lastReportSequence)
                                    - Recoveries.getOrdinal(Math.max(0, reportSequence)));
        }
    }

    /** The streams of one or of all partitions. */
    public record StreamEnds(List<StreamEnd> ends) {}

    /**
     * What one reader lacks.
     *
     * @param reader the session of an account, or a publisher's partition
     * @param count of reports. For a publisher, 1 until it has stored the end of its ITCH session
     */
    public record Backlog(int reader, boolean connected, long count) {}

    /**
     * One node's readers on the day {@code dayCounter}.
     *
     * @param serving false on a FIX gateway that is not the primary
     */
    public record Backlogs(int dayCounter, boolean serving, List<Backlog> backlogs) {}

    private DeliveryOperations() {}
}
