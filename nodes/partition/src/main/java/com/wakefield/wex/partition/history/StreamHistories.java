package com.wakefield.wex.partition.history;

import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.LoginFlags;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.history.History;
import com.wakefield.wex.protocol.history.HistoryChain;
import com.wakefield.wex.protocol.history.StreamHistory;
import com.wakefield.wex.protocol.history.StreamHistory.Segment;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replicated {@link StreamHistory} of each session, and the epochs of its last logins. A segment is recorded with
 * the session's first report in an epoch, so a failover costs no work per session.
 */
public final class StreamHistories {
    private final Map<Integer, SessionRecord> recordsBySession = new TreeMap<>();

    /** The sessions that are known to have a segment of {@link #epoch}. */
    private final BitSet currentSessions = new BitSet(MarketRules.MAX_SESSION + 1);

    private HistoryChain chain = HistoryChain.EMPTY;
    private long epoch;

    private static final class SessionRecord {
        StreamHistory history = StreamHistory.START;
        long loginToken;
        long loginEpoch;
        long previousLoginEpoch;
        long resumeEpoch;
        int loginNumber;
        boolean skipsReports;

        void setLoginEpoch(long newEpoch) {
            loginEpoch = newEpoch;
            if (!skipsReports) {
                resumeEpoch = newEpoch;
            }
        }
    }

    public void onEntry(LogRecord entry) {
        if (entry.getEpoch() != epoch) {
            epoch = entry.getEpoch();
            chain = chain.addIfStartedBy(entry);
            currentSessions.clear();
        }
    }

    /** Returns false if the next report of {@code session} may add a segment. */
    public boolean isCurrent(int session) {
        return currentSessions.get(session);
    }

    /** Returns how many segments {@code report} has added to its stream. */
    public int recordReport(ReportDecoder report) {
        return isCurrent(report.session()) ? 0 : addSegments(report);
    }

    /**
     * Ignores a repeated login, and an input without effect, whose token is 0. A login with an unchecked position may
     * yet be rejected, so it keeps the earlier epoch until {@link #renewLogin}.
     */
    public void recordLogin(LoginInputDecoder login) {
        if (chain.getLastId() != History.NO_ID
                && login.loginToken() != getRecordOrDefault(login.session()).loginToken) {
            SessionRecord record = findOrAddRecord(login.session());
            record.previousLoginEpoch =
                    login.openingLoginNumber() == record.loginNumber ? record.loginEpoch : record.resumeEpoch;
            record.loginToken = login.loginToken();
            record.loginNumber = login.loginNumber();
            record.skipsReports = LoginFlags.skipsReports(login.loginFlags());
            record.setLoginEpoch(
                    LoginFlags.hasUncheckedPosition(login.loginFlags()) ? record.previousLoginEpoch : epoch);
        }
    }

    /** Records that the last login of {@code session} has a valid position in the current history. */
    public void renewLogin(int session) {
        findOrAddRecord(session).setLoginEpoch(epoch);
    }

    public boolean needsLoginRenewal(int session) {
        return chain.getIdAt(getLoginEpoch(session)) != chain.getLastId();
    }

    /** Returns whether {@code historyId} names a history other than the newest, which a restore may have lost. */
    public boolean isEarlierHistory(long historyId) {
        return historyId != History.NO_ID && historyId != chain.getLastId();
    }

    public long getLoginEpoch(int session) {
        return getRecordOrDefault(session).loginEpoch;
    }

    /** Returns the epoch of the last login of {@code session} from whose reports another client may resume. */
    public long getResumeEpoch(int session) {
        return getRecordOrDefault(session).resumeEpoch;
    }

    public long getPreviousLoginEpoch(int session) {
        return getRecordOrDefault(session).previousLoginEpoch;
    }

    /** Returns the history of the stream of {@code session} as of its last report. */
    public StreamHistory getRecordedHistory(int session) {
        return getRecordOrDefault(session).history;
    }

    /** Like {@link #getRecordedHistory}, with a segment for each history since report {@code lastSequence}. */
    public StreamHistory computeHistory(int session, long lastSequence) {
        StreamHistory history = getRecordedHistory(session);
        for (History later : chain.histories()) {
            if (history.size() == 1 && later.startPosition() > 0) {
                history = StreamHistory.UPGRADED_START;
            }
            if (later.epoch() > history.getLast().epoch()) {
                history = history.add(new Segment(later.id(), later.epoch(), lastSequence));
            }
        }
        return history;
    }

    public void writeTo(DataOutput output) throws IOException {
        output.writeLong(epoch);
        chain.writeTo(output);
        output.writeInt(recordsBySession.size());
        for (Map.Entry<Integer, SessionRecord> entry : recordsBySession.entrySet()) {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue().loginToken);
            output.writeLong(entry.getValue().loginEpoch);
            output.writeLong(entry.getValue().previousLoginEpoch);
            output.writeLong(entry.getValue().resumeEpoch);
            output.writeInt(entry.getValue().loginNumber);
            output.writeBoolean(entry.getValue().skipsReports);
            output.writeInt(entry.getValue().history.size());
            for (Segment segment : entry.getValue().history.segments()) {
                output.writeLong(segment.historyId());
                output.writeLong(segment.epoch());
                output.writeLong(segment.previousSequence());
            }
        }
    }

    public void readFrom(DataInput input) throws IOException {
        epoch = input.readLong();
        chain = HistoryChain.readFrom(input);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            SessionRecord record = findOrAddRecord(input.readInt());
            record.loginToken = input.readLong();
            record.loginEpoch = input.readLong();
            record.previousLoginEpoch = input.readLong();
            record.resumeEpoch = input.readLong();
            record.loginNumber = input.readInt();
            record.skipsReports = input.readBoolean();
            List<Segment> segments = new ArrayList<>();
            for (int segmentCount = input.readInt(); segments.size() < segmentCount; ) {
                segments.add(new Segment(input.readLong(), input.readLong(), input.readLong()));
            }
            record.history = new StreamHistory(segments);
        }
    }

    private int addSegments(ReportDecoder report) {
        currentSessions.set(report.session());
        // A snapshot of a release without histories has no segments, so a replay of its entries must add none.
        if (chain.getLastId() == History.NO_ID) {
            return 0;
        }
        boolean isNotice = report.reportType() == ReportType.NOTICE && report.reason() == Reason.PARTITION_RECOVERED;
        long previousSequence = isNotice ? report.previousOrderId() : report.reportSequence() - 1;
        SessionRecord record = findOrAddRecord(report.session());
        int previousCount = record.history.size();
        record.history = computeHistory(report.session(), previousSequence);
        if (record.history.getLast().epoch() != epoch) {
            record.history = record.history.add(new Segment(chain.getLastId(), epoch, previousSequence));
        }
        return record.history.size() - previousCount;
    }

    private SessionRecord findOrAddRecord(int session) {
        return recordsBySession.computeIfAbsent(session, unused -> new SessionRecord());
    }

    private SessionRecord getRecordOrDefault(int session) {
        SessionRecord record = recordsBySession.get(session);
        return record == null ? new SessionRecord() : record;
    }
}
