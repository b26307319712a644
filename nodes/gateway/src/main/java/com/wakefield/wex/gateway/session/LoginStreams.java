package com.wakefield.wex.gateway.session;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.gateway.forwarding.PartitionClient;
import com.wakefield.wex.gateway.reports.MemberOutput;
import com.wakefield.wex.gateway.reports.ReportMerger;
import com.wakefield.wex.gateway.reports.ReportStream;
import com.wakefield.wex.gateway.reports.SentReports;
import com.wakefield.wex.gateway.routing.ReportRouter;
import com.wakefield.wex.protocol.codec.FixFirstRestartEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.SessionStatusDecoder;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.protocol.codec.StreamSegmentsEncoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.transport.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/** The report streams of one login, and where each of them starts. */
final class LoginStreams {
    private static final int MIN_HISTORY_VERSION = 4;

    private final EventLoop loop;
    private final MemberConnection member;
    private final int partitionCount;
    private final Map<ReportStream, RoutedStream> streams = new LinkedHashMap<>();

    /** By stream, the last report that is known to precede LoginAccepted, if the member asks to skip those. */
    private final Map<ReportStream, Long> skippedSequences = new HashMap<>();

    private final Map<PartitionClient, ReportMerger> mergers = new HashMap<>();
    private boolean skipsReports;

    private record RoutedStream(int partition, ReportRouter router, ReportStream stream) {}

    LoginStreams(EventLoop loop, MemberConnection member, ReplayStart replayStart, int partitionCount) {
        this.loop = loop;
        this.partitionCount = partitionCount;
        this.member = member;
        this.skipsReports = replayStart == ReplayStart.LOGIN;
    }

    ReportStream addStream(
            PartitionClient partition,
            MemberOutput output,
            int session,
            BiConsumer<ReportStream, SessionStatusDecoder> statusHandler) {
        ReportStream added = new ReportStream(output, session, (stream, status) -> {
            if (skipsReports) {
                skippedSequences.merge(stream, status.lastReportSequence(), Math::max);
            }
            statusHandler.accept(stream, status);
        });
        Set<Integer> sessions = member.getReadableSessions();
        if (sessions.size() > 1 && sessions.contains(session)) {
            added.setMergerInput(mergers.computeIfAbsent(
                            partition,
                            unused -> new ReportMerger(
                                    loop, output, member.getMergeBudget(), sessions.size() * partitionCount))
                    .addInput(() -> partition.getReportRouter().resumeStream(added)));
        }
        streams.put(added, new RoutedStream(partition.getIndex(), partition.getReportRouter(), added));
        partition.getReportRouter().addStream(added);
        return added;
    }

    /** A later status may count reports that the member expects. A stream without any status starts with the day. */
    void onLoginAccepted() {
        skipsReports = false;
    }

    /** Opens {@code stream} and returns true, unless the member's resume position is invalid as of {@code status}. */
    boolean tryOpenStream(int partition, ReportStream stream, SessionStatusDecoder status) {
        ResumePoint point = member.getResumePositions()
                .resolvePosition(partition, stream, status, skippedSequences.getOrDefault(stream, 0L));
        long lastReportSequence = status.lastReportSequence();
        long highestOrderId = status.highestOrderId();
        int gracePeriodMs = status.cancelOnDisconnectMs();
        if (point.outcome() == ResumePoint.Outcome.REJECT) {
            return false;
        }
        if (!member.getReadableSessions().contains(stream.getSession())) {
            closeRemovedStream(partition, stream, point.lastSequence());
            return true;
        }
        // StreamOpened moves the member's position back, so a disconnection after it would lose the notice.
        if (point.outcome() == ResumePoint.Outcome.VOID_LATER_REPORTS) {
            sendVoidNotice(stream.getSession(), partition, point.lastSequence());
        }
        stream.open(
                point.lastSequence() + 1,
                nextSequence -> member.getConnection()
                        .append(new StreamOpenedEncoder())
                        .session(stream.getSession())
                        .partition(partition)
                        .lastReportSequence(lastReportSequence)
                        .nextReportSequence(nextSequence)
                        .highestOrderId(highestOrderId)
                        .cancelOnDisconnectMs(gracePeriodMs),
                history -> sendHistory(stream.getSession(), partition, history));
        return true;
    }

    /** Asks for the status of each stream of {@code partition} that is not open. */
    void requestStatuses(PartitionClient partition) {
        streams.values().stream()
                .filter(routed -> routed.router() == partition.getReportRouter()
                        && !routed.stream().isOpen())
                .forEach(routed -> routed.router().requestStatus(routed.stream()));
    }

    long getHeldBytes() {
        return mergers.isEmpty()
                ? 0
                : mergers.values().stream()
                        .mapToLong(ReportMerger::getHeldBytes)
                        .sum();
    }

    SentReports copySentReports() {
        SentReports sent = new SentReports(member.getAccount().session(), partitionCount);
        for (RoutedStream routed : streams.values()) {
            ReportStream stream = routed.stream();
            sent.addStream(
                    stream.getSession(),
                    routed.partition(),
                    stream.isOpen() ? stream.getNextSequence() - 1 : getStartSequence(routed.partition(), stream));
            sent.addBufferedReports(stream.getHeldCount());
        }
        if (member.getConnection().isWriteBlocked()) {
            sent.addBufferedBytes(member.getConnection().getPendingBytes());
        }
        return sent;
    }

    private void closeRemovedStream(int partition, ReportStream stream, long lastValidSequence) {
        if (member.getResumePositions().getLastSequence(stream.getSession(), partition, 0) > lastValidSequence) {
            sendVoidNotice(stream.getSession(), partition, lastValidSequence);
        }
        requireNonNull(streams.remove(stream)).router().removeStream(stream);
    }

    private void sendVoidNotice(int session, int partition, long lastValidSequence) {
        member.getConnection()
                .append(new ReportEncoder())
                .reportType(ReportType.NOTICE)
                .reason(Reason.PARTITION_RECOVERED)
                .session(session)
                .partition(partition)
                .previousOrderId(lastValidSequence);
    }

    private void sendHistory(int session, int partition, StreamHistory history) {
        if (member.getAccount().protocol().isFix() && history.size() > StreamHistory.MAX_ENCODED_COUNT) {
            history.listRestarts().stream()
                    .findFirst()
                    .ifPresent(restart -> member.getConnection()
                            .append(new FixFirstRestartEncoder())
                            .previousSequence(restart.previousSequence())
                            .session(session)
                            .partition(partition));
        }
        if (member.getConnection().getProtocolVersion() >= MIN_HISTORY_VERSION) {
            byte[] segments = history.encode();
            member.getConnection()
                    .append(new StreamSegmentsEncoder(), new UnsafeBuffer(segments), 0, segments.length)
                    .session(session)
                    .partition(partition);
        }
    }

    /** Returns the last report that the member has seen or has asked to skip. */
    private long getStartSequence(int partition, ReportStream stream) {
        return member.getResumePositions()
                .getLastSequence(stream.getSession(), partition, skippedSequences.getOrDefault(stream, 0L));
    }

    void resumeStreams() {
        streams.values().forEach(routed -> routed.router().resumeStream(routed.stream()));
    }

    void close() {
        streams.values().forEach(routed -> routed.router().removeStream(routed.stream()));
        streams.clear();
        mergers.values().forEach(ReportMerger::close);
        mergers.clear();
    }
}
