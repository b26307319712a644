package com.wakefield.wex.partition;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.history.FirstLoginTimes;
import com.wakefield.wex.partition.history.StreamHistories;
import com.wakefield.wex.partition.pipeline.MatcherPipeline;
import com.wakefield.wex.partition.reports.ClockSteps;
import com.wakefield.wex.partition.reports.LiveFrameCache;
import com.wakefield.wex.partition.reports.OpenBlocks;
import com.wakefield.wex.partition.reports.ReportBlock;
import com.wakefield.wex.partition.reports.SessionReports;
import com.wakefield.wex.partition.reports.SessionStatusView;
import com.wakefield.wex.partition.reports.SessionTable;
import com.wakefield.wex.partition.trades.TradeLog;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.InputHandler;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ReportBatch;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginRenewalInputDecoder;
import com.wakefield.wex.protocol.codec.MarkInputDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.replication.StateMachine;
import com.wakefield.wex.replication.log.OutputAppender;
import com.wakefield.wex.replication.metadata.FormatVersions;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The replicated state of a partition: the matcher, each session's reports, and each gateway link's progress. */
public final class PartitionState implements StateMachine {
    private static final int SNAPSHOT_VERSION = 6;
    private static final int MIN_SNAPSHOT_VERSION = 3;
    private static final int CLIENT_LOGINS_SNAPSHOT_VERSION = 4;
    private static final int SEALED_REPORT_SNAPSHOT_VERSION = 4;
    private static final int HISTORIES_SNAPSHOT_VERSION = 5;
    private static final int CODEC_FLAG_SNAPSHOT_VERSION = 6;
    private static final int LOGIN_TIMES_SNAPSHOT_VERSION = 6;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** Receives results as entries are applied. */
    interface Listener {
        /** {@code batch} is part of one entry, and is valid during the call. */
        void onReports(ReportBatch batch);

        /** A login or a mark of {@code session} has been accepted or refused. */
        void onStatusChange(int session);

        /** Precedes the batch of the report that {@code step} names. */
        default void onClockStep(int session, ClockSteps.Step step) {}

        /** Precedes the batch of the first report of the segments of {@code history} from {@code firstIndex}. */
        default void onSegments(int session, StreamHistory history, int firstIndex) {}

        void onEntryStart();

        void onEntryEnd();
    }

    private final MatcherPipeline matcher;
    private final OpenBlocks openBlocks = new OpenBlocks();
    private final SessionTable<SessionReports> reportsBySession = new SessionTable<>(SessionReports::new);
    private final Long2LongHashMap sequencesByLinkId = new Long2LongHashMap(Long.MIN_VALUE);
    private final AuditTrail auditTrail = new AuditTrail();
    private final ClientLogins clientLogins = new ClientLogins();
    private final FirstLoginTimes firstLoginTimes = new FirstLoginTimes();
    private final ClockSteps clockSteps = new ClockSteps();
    private final StreamHistories streamHistories = new StreamHistories();
    private final TradeLog tradeLog = new TradeLog();
    private final InputHandler controlInputHandler = this::onControlInput;
    private final LoginInputDecoder loginDecoder = new LoginInputDecoder();
    private final LinkProgressInputDecoder progressDecoder = new LinkProgressInputDecoder();
    private final CRC32C entryCrc = new CRC32C();
    private @Nullable OutputAppender output;
    private @Nullable Listener listener;
    private @Nullable LiveFrameCache frameCache;
    private long entryPosition;
    private long stateHash;

    /** Creates a state that matches on {@code matcherExecutor}, or on the calling thread if that is null. */
    public PartitionState(@Nullable Executor matcherExecutor) {
        matcher = new MatcherPipeline(this::recordBatch, matcherExecutor);
    }

    /** Requires an empty pipeline; see {@code Replica.getDrainedStateMachine}. */
    public MatchingEngine getEngine() {
        return matcher.getEngine();
    }

    @Override
    public MatcherPipeline getPipeline() {
        return matcher;
    }

    AuditTrail getAuditTrail() {
        return auditTrail;
    }

    /** Requires an empty pipeline, like {@link #getEngine}. */
    SessionStatusView getSessionStatus(int session) {
        MatchingEngine engine = getEngine();
        ClientLogins.FirstLogin firstLogin = clientLogins.getFirstLogin(session);
        return new SessionStatusView(
                engine.getLoginNumber(session),
                engine.getLoginToken(session),
                firstLogin.loginNumber(),
                firstLogin.clientId(),
                engine.getHighestOrderId(session),
                engine.getHighestSequencedOrderId(session),
                engine.getGracePeriodMs(session),
                engine.getLastReportSequence(session),
                streamHistories.getLoginEpoch(session),
                streamHistories.getResumeEpoch(session),
                streamHistories.getPreviousLoginEpoch(session));
    }

    ClientLogins getClientLogins() {
        return clientLogins;
    }

    public FirstLoginTimes getFirstLoginTimes() {
        return firstLoginTimes;
    }

    StreamHistories getStreamHistories() {
        return streamHistories;
    }

    ClockSteps getClockSteps() {
        return clockSteps;
    }

    void setListener(@Nullable Listener listener) {
        this.listener = listener;
    }

    /** Returns a cache that gets the reports from {@code position} on. They are then logged only through it. */
    LiveFrameCache createFrameCache(long position) {
        frameCache = new LiveFrameCache(position, this::logBatch);
        return frameCache;
    }

    @Override
    public boolean hasDeferredOutput() {
        return frameCache != null && frameCache.hasUnloggedReports();
    }

    @Override
    public void appendDeferredOutput() {
        if (frameCache != null) {
            frameCache.logAllReports();
        }
    }

    public TradeLog getTradeLog() {
        appendDeferredOutput();
        return tradeLog;
    }

    /** Returns whether the timestamps of the session's reports are known never to decrease. */
    public boolean hasMonotonicTimes(int session) {
        return clockSteps.getSteps(session).isEmpty();
    }

    public SessionReports getReports(int session) {
        appendDeferredOutput();
        return reportsBySession.get(session);
    }

    public ReportBlock copyOpenBlock(int session) {
        appendDeferredOutput();
        return openBlocks.copyBlock(session);
    }

    /** Returns the sequence number of the last applied input of a gateway link, or 0. */
    long getLinkSequence(long linkId) {
        return sequencesByLinkId.getOrDefault(linkId, 0);
    }

    @Override
    public void apply(LogRecord entry, OutputAppender entryOutput) {
        if (listener != null) {
            listener.onEntryStart();
        }
        output = entryOutput;
        entryPosition = entry.getPosition();
        entryCrc.reset();
        clockSteps.onEntry(entry);
        streamHistories.onEntry(entry);
        openBlocks.onEntry(entry);
        tradeLog.onEntry(entry);
        matcher.applyEntry(entry, controlInputHandler);
        stateHash = stateHash * HASH_MULTIPLIER + entryCrc.getValue();
        if (listener != null) {
            listener.onEntryEnd();
        }
    }

    @Override
    public long getStateHash() {
        return stateHash;
    }

    @Override
    public void writeSnapshot(DataOutput snapshot) throws IOException {
        appendDeferredOutput();
        snapshot.writeInt(SNAPSHOT_VERSION);
        snapshot.writeLong(stateHash);
        snapshot.writeInt(sequencesByLinkId.size());
        for (Map.Entry<Long, Long> link : sequencesByLinkId.entrySet()) {
            snapshot.writeLong(link.getKey());
            snapshot.writeLong(link.getValue());
        }
        int[] sessions = reportsBySession.getSessions();
        snapshot.writeInt(sessions.length);
        for (int session : sessions) {
            snapshot.writeInt(session);
            getReports(session).writeTo(snapshot);
        }
        openBlocks.writeTo(snapshot);
        auditTrail.writeTo(snapshot);
        clientLogins.writeTo(snapshot);
        clockSteps.writeTo(snapshot);
        streamHistories.writeTo(snapshot);
        tradeLog.writeTo(snapshot);
        firstLoginTimes.writeTo(snapshot);
        getEngine().writeSnapshot(snapshot);
    }

    @Override
    public void readSnapshot(DataInput snapshot) throws IOException {
        readSectionsBeforeMatcher(snapshot);
        getEngine().readSnapshot(snapshot);
    }

    /** Restores a new {@code engine} from a partition's snapshot, and skips the rest of that. */
    public static void readMatcher(DataInput snapshot, MatchingEngine engine) throws IOException {
        try (PartitionState state = new PartitionState(null)) {
            state.readSectionsBeforeMatcher(snapshot);
        }
        engine.readSnapshot(snapshot);
    }

    private void readSectionsBeforeMatcher(DataInput snapshot) throws IOException {
        int version = snapshot.readInt();
        FormatVersions.check("the partition snapshot", version, MIN_SNAPSHOT_VERSION, SNAPSHOT_VERSION);
        stateHash = snapshot.readLong();
        for (int remaining = snapshot.readInt(); remaining > 0; remaining--) {
            sequencesByLinkId.put(snapshot.readLong(), snapshot.readLong());
        }
        for (int remaining = snapshot.readInt(); remaining > 0; remaining--) {
            SessionReports reports = getReports(snapshot.readInt());
            reports.readFrom(snapshot);
            if (version == SEALED_REPORT_SNAPSHOT_VERSION) {
                snapshot.readFully(new byte[ReportDecoder.BLOCK_LENGTH]);
            }
        }
        openBlocks.readFrom(snapshot, version >= CODEC_FLAG_SNAPSHOT_VERSION);
        auditTrail.readFrom(snapshot);
        if (version >= CLIENT_LOGINS_SNAPSHOT_VERSION) {
            clientLogins.readFrom(snapshot, version);
            clockSteps.readFrom(snapshot);
        }
        if (version >= HISTORIES_SNAPSHOT_VERSION) {
            streamHistories.readFrom(snapshot);
            tradeLog.readFrom(snapshot);
        }
        firstLoginTimes.readFrom(snapshot, version >= LOGIN_TIMES_SNAPSHOT_VERSION);
    }

    @Override
    public void close() {
        matcher.close();
        openBlocks.close();
    }

    private void onControlInput(long timestampNs, Frame input) {
        if (input.getType() == LinkProgressInputDecoder.TEMPLATE_ID) {
            input.decode(progressDecoder);
            sequencesByLinkId.put(progressDecoder.linkId(), progressDecoder.linkSequence());
        } else if (input.getType() == LoginInputDecoder.TEMPLATE_ID) {
            firstLoginTimes.recordLogin(input.decode(loginDecoder).session(), timestampNs);
            onLogin(loginDecoder);
        } else if (input.getType() == MarkInputDecoder.TEMPLATE_ID && listener != null) {
            listener.onStatusChange(input.decode(new MarkInputDecoder()).session());
        } else if (input.getType() == LoginRenewalInputDecoder.TEMPLATE_ID) {
            streamHistories.renewLogin(
                    input.decode(new LoginRenewalInputDecoder()).session());
        } else if (input.getType() == AuditInputDecoder.TEMPLATE_ID) {
            auditTrail.addRecord(timestampNs, input);
        }
    }

    private void onLogin(LoginInputDecoder login) {
        if (getEngine().getLoginToken(login.session()) == login.loginToken()) {
            streamHistories.recordLogin(login);
            clientLogins.onLogin(login);
        }
        if (listener != null) {
            listener.onStatusChange(login.session());
        }
    }

    private void recordBatch(ReportBatch batch) {
        entryCrc.update(batch.getFrames(), 0, batch.getLength());
        trackStreams(batch);
        if (frameCache == null) {
            logBatch(batch);
        } else {
            frameCache.addReports(entryPosition, batch);
        }
        if (listener != null) {
            listener.onReports(batch);
        }
    }

    private void logBatch(ReportBatch batch) {
        openBlocks.prefetchBlocks(batch);
        logReports(batch, requireNonNull(output));
    }

    private void logReports(ReportBatch batch, OutputAppender entryOutput) {
        byte[] frames = batch.getFrames();
        int length = batch.getLength();

        for (int offset = 0; offset < length; offset += ReportBatch.getFrameLength(frames, offset)) {
            int session = ReportBatch.getSession(frames, offset);
            if (openBlocks.addReport(session, frames, offset)) {
                reportsBySession.get(session).addSealedBlock(openBlocks.sealBlock(session, entryOutput));
            }
            if (TradeLog.isTradeReport(ReportBatch.getReportType(frames, offset))) {
                tradeLog.recordReport(frames, offset, entryOutput);
            }
        }
    }

    private void trackStreams(ReportBatch batch) {
        byte[] frames = batch.getFrames();
        int length = batch.getLength();
        for (int offset = 0; offset < length; offset += ReportBatch.getFrameLength(frames, offset)) {
            int session = ReportBatch.getSession(frames, offset);
            if (clockSteps.countReport(session) || !streamHistories.isCurrent(session)) {
                recordStreamChanges(batch.getReport(offset));
            }
        }
    }

    private void recordStreamChanges(ReportDecoder report) {
        int session = report.session();
        ClockSteps.Step step = clockSteps.recordReport(report);
        int newSegmentCount = streamHistories.recordReport(report);
        if (listener != null && newSegmentCount > 0) {
            StreamHistory history = streamHistories.getRecordedHistory(session);
            listener.onSegments(session, history, history.size() - newSegmentCount);
        }
        if (listener != null && step != null) {
            listener.onClockStep(session, step);
        }
    }
}
