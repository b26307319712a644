package com.wakefield.wex.partition.reports;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the journal's timestamps go backward in each session's reports. Gateways need that to merge sessions. */
public final class ClockSteps {
    /** The fields are those of {@code ClockStep}. */
    public record Step(long stepPosition, long reportSequence) {}

    private final SessionTable<List<Step>> stepsBySession = new SessionTable<>(ArrayList::new);
    private long lastTimestampNs;
    private long lastStepPosition;

    public void onEntry(LogRecord entry) {
        if (entry.getTimestampNs() < lastTimestampNs) {
            lastStepPosition = entry.getPosition();
        }
        lastTimestampNs = entry.getTimestampNs();
    }

    public boolean hasSteps() {
        return lastStepPosition != 0;
    }

    /** Returns a new step if {@code report} is the first of its session since the last one. */
    public @Nullable Step recordReport(ReportDecoder report) {
        if (!hasSteps()) {
            return null;
        }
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
}
