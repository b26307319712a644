package com.wakefield.wex.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterSettings;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.ControlInputs;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.PartitionRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.UtcOffsets;
import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.LinkProgressInputEncoder;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.packing.OrderPacker;
import com.wakefield.wex.replication.LostReport;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.transport.EventLoop;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the primary journals: mass cancel steps, and each gateway input exactly once.
 *
 * <p>A run of inputs from one gateway is followed, in the same entry, by the sequence number of its last input. After a
 * failover or a broken link, a gateway simply resends all that is unacknowledged, and this class skips what the journal
 * already has.
 */
final class Sequencer {
    private static final int PROGRESS_LENGTH = Frame.HEADER_LENGTH + LinkProgressInputEncoder.BLOCK_LENGTH;

    /** Bounds how long mass cancels can delay other inputs in each replication round trip. */
    private static final int MASS_CANCEL_STEPS_PER_ENTRY = 2;

    /** An entry has one timestamp, so the times at which its inputs' ages were judged may differ only this much. */
    private static final long MAX_ENTRY_SPAN_NS = MILLISECONDS.toNanos(1);

    /** An entry is matched whole, and its length does not bound the number of packed orders closely enough. */
    private static final int MAX_LINK_INPUTS_PER_ENTRY = 448;

    private static final long NO_INPUT = Long.MAX_VALUE;

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final ClusterConfig config;
    private final int partition;
    private final Long2ObjectHashMap<LinkProgress> progressByLinkId = new Long2ObjectHashMap<>();
    private final LinkProgressInputEncoder progressEncoder = new LinkProgressInputEncoder();
    private final UnsafeBuffer progressInput = Frame.allocate(progressEncoder);
    private final UnsafeBuffer continueInput = Frame.allocate(new ContinueInputEncoder());
    /** The last orders of the open run, which the open entry has room for but does not hold yet. */
    private final OrderPacker packer = new OrderPacker();

    private @Nullable LinkProgress openRun;
    private int linkInputCount;
    private long continuePosition;

    // When the open entry got its first and its last input from a gateway.
    private long firstInputNs = NO_INPUT;
    private long lastInputNs;

    /** The last journaled input of one gateway process, whether or not it is saved yet. */
    static final class LinkProgress {
        private final long linkId;
        private long linkSequence;

        private LinkProgress(long linkId, long linkSequence) {
            this.linkId = linkId;
            this.linkSequence = linkSequence;
        }
    }

    Sequencer(EventLoop loop, Replica<PartitionState> replica, ClusterConfig config, int partition) {
        this.loop = loop;
        this.replica = replica;
        this.config = config;
        this.partition = partition;
    }

    /** Call this on becoming the serving primary, when every entry is applied. Starts an empty journal. */
    void start() {
        progressByLinkId.clear();
        packer.clear();
        openRun = null;
        linkInputCount = 0;
        firstInputNs = NO_INPUT;
        continuePosition = 0;
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        if (engine.getTradingDay() == 0) {
            StartDayInputEncoder startDay = new StartDayInputEncoder();
            UnsafeBuffer input = Frame.allocate(startDay);
            startDay.tradingDay(config.tradingDay())
                    .maxOpenOrdersPerSession(config.settings().maxOpenOrdersPerSession())
                    .rulesVersion(MarketRules.VERSION)
                    .partition(partition);
            UtcOffsets.forZone(config.settings().timeZone(), loop.getClock().getWallClockNs())
                    .encode(startDay);
            appendOwnInput(input);
        }
        ClusterSettings settings = config.settings();
        PartitionRules rules = new PartitionRules(
                MarketRules.VERSION,
                settings.maxOpenOrdersPerSession(),
                settings.maxOpenOrders(),
                settings.maxSweepOrders());
        if (!rules.equals(engine.getRules())) {
            appendOwnInput(ControlInputs.encodePartitionRules(rules));
        }
    }

    /** Call this after journaling the symbols and sessions that the journal lacks, so that their numbers move too. */
    void journalRecovery() {
        int recoveryNumber = getRecoveryNumber();
        if (recoveryNumber > replica.getDrainedStateMachine().getEngine().getRecoveryNumber()) {
            appendOwnInput(ControlInputs.encodeRecovery(recoveryNumber));
        }
    }

    /**
     * Halts the set if it lacks a report that a FIX shard has journaled, unless a recovery has voided that since.
     *
     * @param isNumberReused whether a replica has replayed a different report under the number of {@code report}
     */
    void verifySeenReport(LostReport report, boolean isNumberReused) {
        long reportSequence = report.reportSequence();
        long lastSequence = replica.getDrainedStateMachine().getEngine().getLastReportSequence(report.session());
        if (Recoveries.getRecoveryNumber(reportSequence) >= getRecoveryNumber()
                && (isNumberReused || reportSequence > lastSequence)) {
            replica.haltSet(
                    "the primary of epoch " + replica.getEpoch() + " lacks " + report + ", which its FIX shard has"
                            + (isNumberReused ? ", and has used that number again" : "")
                            + "; more than one replica has lost data");
        }
    }

    private int getRecoveryNumber() {
        return config.getFirstRecoveryNumber() + Recoveries.getRecoveryNumber(replica.getServingEpoch());
    }

    /** Returns the progress of a link. It is valid in the current epoch. */
    LinkProgress getProgress(long linkId) {
        return progressByLinkId.computeIfAbsent(
                linkId, key -> new LinkProgress(key, replica.getStateMachine().getLinkSequence(key)));
    }

    /** Journals input number {@code linkSequence} of a link, unless the journal already has it. */
    void appendLinkInput(LinkProgress link, long linkSequence, Frame input, long nowNs) {
        if (linkSequence <= link.linkSequence) {
            return;
        }
        if (linkSequence != link.linkSequence + 1) {
            throw new ProtocolException("linkSequence is " + linkSequence + ", expected " + (link.linkSequence + 1));
        }
        if (nowNs - MAX_ENTRY_SPAN_NS > firstInputNs || linkInputCount == MAX_LINK_INPUTS_PER_ENTRY) {
            sealEntry();
        }
        if (link != openRun) {
            closeRun();
        }
        reserve(input.getLength());
        if (!packer.tryAdd(input)) {
            appendPackedOrders();
            appendFrame(input);
        }
        linkInputCount++;
        link.linkSequence = linkSequence;
        openRun = link;
        firstInputNs = Math.min(firstInputNs, nowNs);
        lastInputNs = nowNs;
    }

    /** Completes the open entry. Call this before the replica does its work. */
    void finishEntry() {
        if (!replica.canAppend(replica.getServingEpoch())) {
            return;
        }
        closeRun();
        if (replica.getAppliedPosition() > continuePosition
                && replica.getStateMachine().getPipeline().hasUnfinishedMassCancel()) {
            for (int step = 0; step < MASS_CANCEL_STEPS_PER_ENTRY; step++) {
                appendOwnInput(continueInput);
            }
            continuePosition = replica.getEndPosition();
        }
        if (firstInputNs != NO_INPUT) {
            sealEntry();
        }
    }

    /** Journals an input that comes from no gateway. The replica must be able to append. */
    void appendOwnInput(DirectBuffer input) {
        reserve(input.capacity());
        appendPackedOrders();
        replica.appendInput(input, 0, input.capacity());
    }

    private void reserve(int length) {
        if (replica.getRemainingEntryLength() < packer.getLength() + length + PROGRESS_LENGTH) {
            sealEntry();
        }
    }

    /** An input is sequenced when it is appended. A pause of this process since then must not date it later. */
    private void sealEntry() {
        closeRun();
        replica.sealEntry(firstInputNs == NO_INPUT ? 0 : loop.getNowNs() - lastInputNs);
        linkInputCount = 0;
        firstInputNs = NO_INPUT;
    }

    private void closeRun() {
        if (openRun != null) {
            appendPackedOrders();
            progressEncoder.linkId(openRun.linkId).linkSequence(openRun.linkSequence);
            replica.appendInput(progressInput, 0, PROGRESS_LENGTH);
            openRun = null;
        }
    }

    private void appendPackedOrders() {
        if (!packer.isEmpty()) {
            appendFrame(packer.finishFrame());
        }
    }

    private void appendFrame(Frame input) {
        replica.appendInput(input.getBuffer(), input.getOffset(), input.getLength());
    }
}
