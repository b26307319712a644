package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.ClockStepEncoder;
import com.wakefield.wex.protocol.codec.SessionStatusEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentEncoder;
import com.wakefield.wex.protocol.history.StreamHistory;

/** Encodes the messages that accompany a session's reports. A frame is valid until the next one of its type. */
public final class SessionFrameEncoder {
    private final ClockStepEncoder stepEncoder = new ClockStepEncoder();
    private final StreamSegmentEncoder segmentEncoder = new StreamSegmentEncoder();
    private final SessionStatusEncoder statusEncoder = new SessionStatusEncoder();
    private final Frame stepFrame = new Frame().wrap(Frame.allocate(stepEncoder), 0);
    private final Frame segmentFrame = new Frame().wrap(Frame.allocate(segmentEncoder), 0);
    private final Frame statusFrame = new Frame().wrap(Frame.allocate(statusEncoder), 0);

    public Frame encodeClockStep(int session, long stepPosition, long reportSequence) {
        stepEncoder.session(session).stepPosition(stepPosition).reportSequence(reportSequence);
        return stepFrame;
    }

    public Frame encodeSegment(int session, StreamHistory history, int index) {
        StreamHistory.Segment segment = history.segments().get(index);
        segmentEncoder
                .session(session)
                .segmentIndex(index)
                .historyId(segment.historyId())
                .epoch(segment.epoch())
                .previousSequence(segment.previousSequence());
        return segmentFrame;
    }

    public Frame encodeStatus(
            int session, SessionStatusView status, int segmentCount, long appliedPosition, boolean endsReplay) {
        status.encode(statusEncoder)
                .session(session)
                .segmentCount(segmentCount)
                .appliedPosition(appliedPosition)
                .endsReplay(Booleans.encode(endsReplay));
        return statusFrame;
    }
}
