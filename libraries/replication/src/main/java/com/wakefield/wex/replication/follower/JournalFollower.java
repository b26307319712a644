package com.wakefield.wex.replication.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.codec.CompressedEntriesDecoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.EnableCompressionEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeEncoder;
import com.wakefield.wex.protocol.codec.LinkProbeReplyDecoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.codec.SavedEntriesDecoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalEncoder;
import com.wakefield.wex.protocol.codec.WatchSavedPositionEncoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Connector;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Timer;
import com.wakefield.wex.transport.liveness.ExponentialBackoff;
import com.wakefield.wex.transport.liveness.LagDetector;
import com.wakefield.wex.transport.liveness.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a replica set's saved journal entries from one replica at a time. It watches the status and the saved
 * position of all three, prefers a backup of the newest epoch so that the primary does no work for it, and resumes
 * elsewhere at the same position when its source fails, falls behind or is slower than another backup.
 *
 * <p>A start position comes from a file, which may be of another history. So the follower first reads the entry before
 * it again. Until that has matched, it tells no node that it has seen an entry, except {@code earlierObservedEntry}.
 */
public final class JournalFollower {
    private static final Logger LOG = LoggerFactory.getLogger(JournalFollower.class);

    /** A live replica sends its saved position every 50 ms. */
    private static final long SILENCE_TIMEOUT_NS = MILLISECONDS.toNanos(200);

    /** A replica that is this far behind another one is avoided. */
    private static final long MAX_REPLICA_LAG_NS = MILLISECONDS.toNanos(150);

    /** For a source that is responsive but sends no entries, as when its disk has stalled. */
    private static final long PROGRESS_TIMEOUT_NS = MILLISECONDS.toNanos(600);

    /** Longer than an election, so that an ordinary failover does not mark every book as stale. */
    private static final long MAX_CURRENT_LAG_NS = MILLISECONDS.toNanos(450);

    /** A saved position that may be older, by the delays to and from its replica, confirms nothing. */
    private static final long MAX_POSITION_AGE_NS = MILLISECONDS.toNanos(1_000);

    /** A deposed primary rightly lacks the latest entries, but steps down long before this. */
    private static final long MISSING_START_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    /** Receives the journal. */
    public interface Listener {
        /** Handles the next entry. {@code entry} is valid only during the call. */
        void onEntry(LogRecord entry);

        /** The follower has reached the end of the saved entries, or has not been there for too long. */
        void onCurrentChange(boolean current);

        /** The listener has had every entry that was saved before the monotonic time {@code timeNs}. */
        default void onConfirmation(long timeNs) {}

        /** The journal has the entry before the start position. */
        default void onStartVerified() {}

        /** A replica serves in {@code epoch}. This precedes any subscription to it. */
        default void onServingEpoch(long epoch) {}
    }

    private final EventLoop loop;
    private final String name;
    private final int tradingDay;
    private final JournalCursor start;
    private final SavedEntry earlierObservedEntry;
    private final Runnable onStartMismatch;
    private final Listener listener;
    private final Timer checkTimer;
    private final List<ReplicaLink> links = new ArrayList<>();
    private final SavedEntriesDecoder entriesDecoder = new SavedEntriesDecoder();
    private final LinkProbeEncoder probeEncoder = new LinkProbeEncoder();
    private final LinkProbeReplyDecoder probeReplyDecoder = new LinkProbeReplyDecoder();
    private final LagDetector lagDetector = new LagDetector(MAX_CURRENT_LAG_NS);
    private final ExponentialBackoff moveBackoff = ExponentialBackoff.createForMoves();
    private final @Nullable BatchCompressor compressor;
    private final LogRecord entry = new LogRecord();
    private @Nullable ReplicaLink source;

    private int choiceIndex;
    private long highestEpoch;
    private long seenEpoch;
    private List<Long> historyIds;
    private long position;
    private long lastProgressNs;
    private long confirmedUntilNs;
    private long confirmedNs;

    /** If above {@link #confirmedNs}, a time that is confirmed once the follower has reached the position. */
    private long pendingConfirmedNs;

    private long pendingConfirmedPosition;
    private boolean current;
    private boolean readEnabled = true;

    /** {@code earlierObservedEntry} is what an earlier process of this follower is known to have seen. */
    public JournalFollower(
            EventLoop loop,
            FollowerOptions options,
            JournalCursor start,
            SavedEntry earlierObservedEntry,
            Runnable onStartMismatch,
            Listener listener) {
        this.loop = loop;
        this.name = options.name();
        this.tradingDay = options.tradingDay();
        this.compressor = options.compressed() ? new BatchCompressor() : null;
        this.listener = listener;
        this.start = start;
        this.historyIds = start.historyIds();
        this.earlierObservedEntry = earlierObservedEntry;
        this.onStartMismatch = onStartMismatch;
        this.position = start.position() - start.entryLength();
        for (NodeConfig replica : options.replicas()) {
            links.add(new ReplicaLink(replica, options));
        }
        this.choiceIndex = options.choiceIndex();
        this.checkTimer = loop.createTimer(this::checkSource);
        checkTimer.scheduleRepeating(Timeouts.DEFAULTS.checkIntervalNs());
    }

    public SavedEntry getObservedEntry() {
        return new SavedEntry(seenEpoch, isStartVerified() ? position : 0, historyIds);
    }

    /** Like {@link #getObservedEntry}, but includes what an earlier process has seen. */
    public SavedEntry getLastKnownEntry() {
        return isStartVerified() || earlierObservedEntry.end().lastEpoch() == 0
                ? getObservedEntry()
                : earlierObservedEntry;
    }

    public boolean isStartVerified() {
        return position >= start.position();
    }

    public boolean isCurrent() {
        return current;
    }

    /**
     * Pauses or resumes reading. Entries that were already read are still delivered. A paused follower keeps its
     * source, whose silence then means nothing.
     */
    public void setReadEnabled(boolean enabled) {
        readEnabled = enabled;
        lastProgressNs = loop.getNowNs();
        if (source != null) {
            source.connector.getConnection().setReadEnabled(enabled);
        }
    }

    public void close() {
        checkTimer.cancel();
        source = null;
        links.forEach(link -> link.connector.close());
    }

    private void checkSource() {
        lagDetector.addSample(loop.getNowNs(), getHighestSavedPosition());
        links.forEach(ReplicaLink::sendProbeUnlessPending);
        if (readEnabled) {
            selectSource();
        }
        updateCurrent();
    }

    private void selectSource() {
        if (source != null && position >= source.savedPosition) {
            lastProgressNs = loop.getNowNs();
        } else if (source != null && loop.getNowNs() - lastProgressNs > PROGRESS_TIMEOUT_NS) {
            choiceIndex++;
            dropSource();
        }
        ReplicaLink preferred = choosePreferredLink();
        if (preferred != null && preferred != source) {
            dropSource();
            subscribeTo(preferred);
        }
    }

    private long getHighestSavedPosition() {
        long highestPosition = 0;
        for (int index = 0; index < links.size(); index++) {
            highestPosition = Math.max(highestPosition, links.get(index).savedPosition);
        }
        return highestPosition;
    }

    private @Nullable ReplicaLink choosePreferredLink() {
        List<ReplicaLink> serving =
                links.stream().filter(ReplicaLink::isServing).toList();
        long bestRank = serving.stream().mapToLong(ReplicaLink::getRank).max().orElse(0);
        List<ReplicaLink> best =
                serving.stream().filter(link -> link.getRank() == bestRank).toList();
        for (int index = 0; index < best.size() && best.contains(source); index++) {
            if (best.get(index).leadMeter.hasClearLead() && moveBackoff.tryStartAttempt(loop.getNowNs())) {
                choiceIndex = index;
            }
        }
        return best.isEmpty() ? null : best.get(choiceIndex % best.size());
    }

    private void subscribeTo(ReplicaLink link) {
        LOG.info("{}: following {} ({}) from position {}", name, link.replicaName, link.role, position);
        source = link;
        links.forEach(each -> each.leadMeter.reset());
        lastProgressNs = loop.getNowNs();
        DirectBuffer ids = HistoryIds.encodePayload(historyIds);
        link.connector
                .getConnection()
                .append(new SubscribeJournalEncoder(), ids, 0, ids.capacity())
                .epoch(Math.max(highestEpoch, seenEpoch))
                .seenEpoch(seenEpoch)
                .position(position);
    }

    private void dropSource() {
        if (source != null) {
            source.connector.getConnection().close();
            source = null;
        }
    }

    private void updateCurrent() {
        boolean isNearEnd = position >= getHighestSavedPosition()
                || (current && !lagDetector.isBehindBy(position, MAX_CURRENT_LAG_NS));
        if (current != (isNearEnd && isStartVerified() && loop.getNowNs() < confirmedUntilNs)) {
            current = !current;
            LOG.info("{}: {} at position {}", name, current ? "current" : "not current", position);
            listener.onCurrentChange(current);
        }
    }

    private void onEntries(ReplicaLink link, Frame frame) {
        SavedEntriesDecoder entries = frame.decode(entriesDecoder);
        int limit = frame.getOffset() + frame.getLength();
        for (int offset = frame.getPayloadOffset(entries); offset < limit; offset += entry.getLength()) {
            entry.wrap(frame.getBuffer(), offset);
            if (link != source
                    || limit - offset < LogRecord.HEADER_LENGTH
                    || entry.getPayloadLength() < 0
                    || entry.getLength() > limit - offset
                    || entry.getPosition() != position) {
                throw new ProtocolException("SavedEntries does not have a whole entry for position " + position);
            }
            boolean precedesStart = !isStartVerified();
            if (precedesStart && !start.equals(JournalCursor.createAfter(entry, historyIds))) {
                rejectStart(link);
                return;
            }
            position = entry.getEndPosition();
            if (entry.getEpoch() != seenEpoch && !precedesStart) {
                historyIds = HistoryIds.addIfStartedBy(historyIds, entry);
            }
            seenEpoch = entry.getEpoch();
            lastProgressNs = loop.getNowNs();
            if (precedesStart) {
                listener.onStartVerified();
            } else {
                listener.onEntry(entry);
            }
        }
        link.savedPosition = entries.savedPosition();
        measureLeads(link);
        if (isStartVerified() || link.role != ReplicaRole.PRIMARY || link.savedPosition >= start.position()) {
            link.missingStartDeadlineNs = Long.MAX_VALUE;
        } else if (loop.getNowNs() < link.missingStartDeadlineNs) {
            link.missingStartDeadlineNs =
                    Math.min(link.missingStartDeadlineNs, loop.getNowNs() + MISSING_START_TIMEOUT_NS);
        } else {
            rejectStart(link);
            return;
        }
        // A replica that is behind this follower cannot confirm that there are no newer entries.
        if (link.savedPosition >= position && loop.getNowNs() - link.completeNs <= MAX_POSITION_AGE_NS) {
            confirmedUntilNs = loop.getNowNs() + MAX_CURRENT_LAG_NS;
            if (pendingConfirmedNs <= confirmedNs) {
                pendingConfirmedNs = link.completeNs;
                pendingConfirmedPosition = getHighestSavedPosition();
            }
        }
        if (pendingConfirmedNs > confirmedNs && position >= pendingConfirmedPosition) {
            confirmedNs = pendingConfirmedNs;
            listener.onConfirmation(confirmedNs);
        }
        updateCurrent();
    }

    /** A backlog, a pause of reading or compression would delay the entries of any source. */
    private void measureLeads(ReplicaLink reporter) {
        if (reporter != source && current && readEnabled && compressor == null) {
            reporter.leadMeter.onReport(reporter.savedPosition, loop.getNowNs());
        }
        for (int index = 0; index < links.size(); index++) {
            links.get(index).leadMeter.onFollowerPosition(position, loop.getNowNs());
        }
    }

    private void rejectStart(ReplicaLink link) {
        // The set halts unless a recovery has voided the entry or it is from a copy of the cluster. Until then
        // the checkpoint is the only evidence.
        if (earlierObservedEntry.end().lastEpoch() > 0
                && !HistoryIds.isContinuedBy(link.historyIds, earlierObservedEntry.historyIds())
                && Recoveries.getRecoveryNumber(highestEpoch)
                        <= Recoveries.getRecoveryNumber(
                                earlierObservedEntry.end().lastEpoch())) {
            dropSource();
            return;
        }
        close();
        onStartMismatch.run();
    }

    private final class ReplicaLink implements ConnectionHandler {
        private final String replicaName;
        private final Connector connector;
        private final LeadMeter leadMeter = new LeadMeter();
        private ReplicaRole role = ReplicaRole.RECOVERING;
        private List<Long> historyIds = List.of();
        private long epoch;
        private long savedPosition;
        private long missingStartDeadlineNs = Long.MAX_VALUE;

        /** The saved positions that follow the last answer to a probe cover all that was saved before this time. */
        private long completeNs;

        private long sentProbeNs;
        private boolean awaitsProbeReply;

        ReplicaLink(NodeConfig replica, FollowerOptions options) {
            replicaName = replica.name();
            List<Endpoint> endpoints = List.of(replica.getEndpoint(options.service()));
            connector = new Connector(loop, endpoints, ConnectionOptions.INTERNAL, options.credentials(), this);
        }

        boolean isServing() {
            Connection connection = connector.getConnection();
            return role != ReplicaRole.RECOVERING
                    && connection.isOpen()
                    && loop.getNowNs() - connection.getLastFrameNs() <= SILENCE_TIMEOUT_NS;
        }

        /** Orders replicas by epoch, and within an epoch as lagging ones, the primary, and the other backups. */
        long getRank() {
            // While the source has more to send, its saved position may have waited behind the entries.
            boolean hasBacklog = this == source && position < savedPosition;
            boolean isLagging = !hasBacklog && lagDetector.isBehindBy(savedPosition, MAX_REPLICA_LAG_NS);
            return 4 * epoch + (isLagging ? 0 : 2) + (role == ReplicaRole.BACKUP ? 1 : 0);
        }

        void sendProbeUnlessPending() {
            if (!awaitsProbeReply && connector.getConnection().isOpen()) {
                awaitsProbeReply = true;
                sentProbeNs = loop.getNowNs();
                connector.getConnection().append(probeEncoder);
            }
        }

        @Override
        public void onOpen(Connection connection) {
            awaitsProbeReply = false;
            // Its answer dates the first saved position.
            sendProbeUnlessPending();
            if (compressor != null) {
                connection.append(new EnableCompressionEncoder());
            }
            DirectBuffer ids = HistoryIds.encodePayload(earlierObservedEntry.historyIds());
            connection
                    .append(new WatchSavedPositionEncoder(), ids, 0, ids.capacity())
                    .seenEpoch(earlierObservedEntry.end().lastEpoch())
                    .seenPosition(earlierObservedEntry.end().position());
        }

        @Override
        public void onFrame(Connection connection, Frame frame) {
            if (frame.getType() == SavedEntriesDecoder.TEMPLATE_ID) {
                onEntries(this, frame);
            } else if (frame.getType() == CompressedEntriesDecoder.TEMPLATE_ID && compressor != null) {
                onEntries(this, compressor.decompressFrame(frame));
            } else if (frame.getType() == ReplicaStatusDecoder.TEMPLATE_ID) {
                ReplicaStatusDecoder status = frame.decode(new ReplicaStatusDecoder());
                historyIds = HistoryIds.decodePayload(frame, status);
                onStatus(status);
            } else if (frame.getType() == LinkProbeReplyDecoder.TEMPLATE_ID) {
                awaitsProbeReply = false;
                completeNs = sentProbeNs - frame.decode(probeReplyDecoder).savedAgeNs();
            } else {
                throw frame.createUnexpectedTypeException();
            }
        }

        @Override
        public void onClose(Connection connection, DisconnectReason reason, String message) {
            role = ReplicaRole.RECOVERING;
            if (this == source && !isStartVerified() && reason == DisconnectReason.PROTOCOL_ERROR) {
                // No entry starts at the position.
                rejectStart(this);
            } else if (this == source) {
                LOG.info("{}: lost {}: {}", name, replicaName, message);
                source = null;
                checkSource();
            }
        }

        private void onStatus(ReplicaStatusDecoder status) {
            if (status.tradingDay() != tradingDay) {
                LOG.warn(
                        "{}: {} is on trading day {}, expected {}", name, replicaName, status.tradingDay(), tradingDay);
                return;
            }
            role = status.role();
            if (epoch != status.epoch()) {
                missingStartDeadlineNs = Long.MAX_VALUE;
            }
            epoch = status.epoch();
            highestEpoch = Math.max(highestEpoch, epoch);
            if (role != ReplicaRole.RECOVERING) {
                listener.onServingEpoch(epoch);
            }
            // A working source is replaced only by the timer, when all statuses of an election have usually arrived.
            if (source == null || !source.isServing()) {
                checkSource();
            }
        }
    }
}
