package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a step starts in each session's reports. Gateways merge sessions by step and timestamp. So a step starts where
 * the journal's timestamps go backward, and within an entry that has more reports than a gateway should hold.
 */
public final class ClockSteps {
    /** Above the reports of any entry of orders under the default limits, since a step costs memory per session. */
    private static final int MAX_REPORTS_PER_STEP = 65_536;

    /** Replicas of earlier releases have numbered the steps of older entries, and all must agree. */
    private static final int ENTRY_STEPS_VERSION = 5;

    /** The fields are those of {@code ClockStep}. */
    public record Step(long stepPosition, long reportSequence) {}

    private final SessionTable<List<Step>> stepsBySession = new SessionTable<>(ArrayList::new);

    /** The sessions that are known to have the last step. */
    private final BitSet currentSessions = new BitSet();

    private long lastTimestampNs;
    private long lastStepPosition;
    private long remainingReportCount;

    public void onEntry(LogRecord entry) {
        if (entry.getTimestampNs() < lastTimestampNs) {
            startStep(entry.getPosition());
        }
        lastTimestampNs = entry.getTimestampNs();
        remainingReportCount = entry.getFormatVersion() >= ENTRY_STEPS_VERSION ? MAX_REPORTS_PER_STEP : Long.MAX_VALUE;
    }

    /** Counts a report of {@code session}, and returns whether it must be passed to {@link #recordReport}. */
    public boolean countReport(int session) {
        if (remainingReportCount-- == 0) {
            remainingReportCount = MAX_REPORTS_PER_STEP - 1;
            startStep(0);
        }
        return lastStepPosition != 0 && !currentSessions.get(session);
    }

    /** Returns a new step if {@code report} is the first of its session since the last one. */
    public @Nullable Step recordReport(ReportDecoder report) {
        if (lastStepPosition == 0) {
            return null;
        }
        currentSessions.set(report.session());
        List<Step> steps = getSteps(report.session());
        if (!steps.isEmpty() && steps.get(steps.size() - 1).stepPosition() == lastStepPosition) {
            return null;
        }
        Step step = new Step(lastStepPosition, report.reportSequence());
        steps.add(step);
        return step;
    }

    public List<Step> getSteps(int session) {
        return stepsBySession.get(session);
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(lastTimestampNs);
        output.writeLong(lastStepPosition);
        for (int session : stepsBySession.getSessions()) {
            for (Step step : getSteps(session)) {
                output.writeInt(session);
                output.writeLong(step.stepPosition());
                output.writeLong(step.reportSequence());
            }
        }
        output.writeInt(0);
    }

    public void readFrom(DataInput input) throws IOException {
        lastTimestampNs = input.readLong();
        lastStepPosition = input.readLong();
        for (int session = input.readInt(); session != 0; session = input.readInt()) {
            getSteps(session).add(new Step(input.readLong(), input.readLong()));
        }
    }

    private void startStep(long minPosition) {
        lastStepPosition = Math.max(minPosition, lastStepPosition + 1);
        currentSessions.clear();
    }
}
