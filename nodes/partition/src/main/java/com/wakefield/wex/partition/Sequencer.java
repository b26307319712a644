package com.wakefield.wex.partition;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.ClusterSettings;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.partition.admission.InputBatch;
import com.wakefield.wex.partition.sequencing.ContinuationScheduler;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.LinkProgressInputEncoder;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.UtcOffsets;
import com.wakefield.wex.protocol.packing.OrderPacker;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.recovery.JournalSummary;
import com.wakefield.wex.transport.EventLoop;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Decides what the primary journals: its own inputs, and each gateway input exactly once.
 *
 * <p>A run of inputs from one gateway is followed, in the same entry, by the sequence number of its last input. After a
 * failover or a broken link, a gateway simply resends all that is unacknowledged, and this class skips what the journal
 * already has.
 */
final class Sequencer {
    private static final int PROGRESS_LENGTH = Frame.HEADER_LENGTH + LinkProgressInputEncoder.BLOCK_LENGTH;

    /** More than the orders, or the trades, of a primary's unsaved entries. */
    private static final long SKIPPED_IDS_PER_EPOCH = 10_000_000;

    private final EventLoop loop;
    private final Replica<PartitionState> replica;
    private final ClusterConfig config;
    private final int partition;
    private final Long2ObjectHashMap<LinkProgress> progressByLinkId = new Long2ObjectHashMap<>();
    private final LinkProgressInputEncoder progressEncoder = new LinkProgressInputEncoder();
    private final UnsafeBuffer progressInput = Frame.allocate(progressEncoder);
    private final ContinuationScheduler continuations;

    /** The last orders of the open run, which the open entry has room for but does not hold yet. */
    private final OrderPacker packer = new OrderPacker();

    private final InputBatch batch;

    // The origin of each input of the batch.
    private final LinkProgress[] batchLinks = new LinkProgress[InputBatch.CAPACITY];
    private final long[] batchLinkSequences = new long[InputBatch.CAPACITY];

    private boolean hasOpenRun;

    /** The last journaled input of one gateway process, whether or not it is saved yet. */
    static final class LinkProgress {
        private final long linkId;
        private long linkSequence;

        private LinkProgress(long linkId, long linkSequence) {
            this.linkId = linkId;
            this.linkSequence = linkSequence;
        }
    }

    Sequencer(EventLoop loop, Replica<PartitionState> replica, ClusterConfig config, int partition, InputBatch batch) {
        this.batch = batch;
        this.loop = loop;
        this.replica = replica;
        this.config = config;
        this.partition = partition;
        continuations = new ContinuationScheduler(loop, replica, this::appendOwnInput);
    }

    /** Call this on becoming the serving primary, when every entry is applied. Starts an empty journal. */
    void start() {
        progressByLinkId.clear();
        batch.clear();
        MatchingEngine engine = replica.getDrainedStateMachine().getEngine();
        continuations.start(engine.getMonotonicTimeNs());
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
        skipIdsAfterFailover();
        ClusterSettings settings = config.settings();
        PartitionRules rules = new PartitionRules(
                MarketRules.VERSION,
                settings.maxOpenOrdersPerSession(),
                settings.maxOpenOrders(),
                settings.maxSweepOrders());
        if (!rules.equals(engine.getRules())) {
            appendOwnInput(ControlInputs.encodePartitionRules(rules));
        }
        if (!settings.getAuctionRules().equals(engine.getAuctionRules())) {
            appendOwnInput(AuctionInputs.encodeRules(settings.getAuctionRules()));
        }
        if (!settings.getVolatilityRules().equals(engine.getVolatilityRules())) {
            appendOwnInput(settings.getVolatilityRules().encodeInput());
        }
    }

    /** Call this after journaling the symbols and sessions that the journal lacks, so that their numbers move too. */
    void journalRecovery() {
        int recoveryNumber = getRecoveryNumber();
        if (recoveryNumber > replica.getDrainedStateMachine().getEngine().getRecoveryNumber()) {
            appendOwnInput(ControlInputs.encodeRecovery(recoveryNumber));
        }
    }

    /** Halts the set if it lacks a report that a FIX shard has journaled, unless a recovery has voided that since. */
    void verifySeenReport(int session, long reportSequence, long forkHistoryId) {
        boolean hasFork = replica.getHistoryChain().listIds(Long.MAX_VALUE).contains(forkHistoryId);
        long lastSequence = replica.getDrainedStateMachine().getEngine().getLastReportSequence(session);
        if (hasFork
                || (Recoveries.getRecoveryNumber(reportSequence) >= getRecoveryNumber()
                        && reportSequence > lastSequence)) {
            replica.haltSet("the primary of epoch " + replica.getEpoch() + " lacks report " + reportSequence
                    + " of session " + session + ": "
                    + (hasFork ? JournalSummary.describeShardFork(forkHistoryId) : "its FIX shard has it")
                    + "; more than one replica has lost data");
        }
    }

    /**
     * A copy of the former primary's disk can bring back its discarded entries, and so their IDs. Those entries can
     * include its own skip, so the count grows with the epoch.
     */
    private void skipIdsAfterFailover() {
        long epoch = replica.getServingEpoch();
        if (replica.getHistoryChain().histories().stream().noneMatch(history -> history.epoch() == epoch)) {
            appendOwnInput(ControlInputs.encodeSkipIds(Recoveries.getOrdinal(epoch) * SKIPPED_IDS_PER_EPOCH));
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

    /**
     * Journals input number {@code linkSequence} of a link, and returns true, unless the journal already has it. See
     * {@link InputBatch#add}.
     */
    boolean appendLinkInput(LinkProgress link, long linkSequence, Frame input, long waitStartNs) {
        if (linkSequence <= link.linkSequence) {
            return false;
        }
        if (linkSequence != link.linkSequence + 1) {
            throw new ProtocolException("linkSequence is " + linkSequence + ", expected " + (link.linkSequence + 1));
        }
        link.linkSequence = linkSequence;
        batchLinks[batch.size()] = link;
        batchLinkSequences[batch.size()] = linkSequence;
        batch.add(input, waitStartNs);
        if (batch.size() == InputBatch.CAPACITY) {
            journalBatch();
        }
        return true;
    }

    /** Completes the open entry. Call this before the replica does its work. */
    void finishEntry() {
        if (!replica.canAppend(replica.getServingEpoch())) {
            return;
        }
        journalBatch();
        continuations.appendInputs(replica.getStateMachine().getPipeline().getPendingWork());
    }

    /** Journals an input that comes from no gateway. The replica must be able to append. */
    void appendOwnInput(DirectBuffer input) {
        journalBatch();
        if (replica.getRemainingEntryLength() < input.capacity()) {
            replica.sealEntry();
        }
        replica.appendInput(input, 0, input.capacity());
    }

    /** The loop's time, which an entry gets as its timestamp, must not advance after the limits are applied. */
    void journalBatch() {
        if (batch.size() == 0) {
            return;
        }
        loop.refreshTime();
        batch.applyLimits();
        for (int index = 0; index < batch.size(); index++) {
            Frame input = batch.getInput(index);
            if (index > 0 && batchLinks[index] != batchLinks[index - 1]) {
                closeRun(index - 1);
            }
            if (replica.getRemainingEntryLength() < packer.getLength() + input.getLength() + PROGRESS_LENGTH) {
                closeRun(index - 1);
                replica.sealEntry();
            }
            if (!packer.tryAdd(input)) {
                appendPackedOrders();
                appendFrame(input);
            }
            hasOpenRun = true;
        }
        closeRun(batch.size() - 1);
        replica.sealEntry();
        batch.clear();
    }

    private void closeRun(int lastIndex) {
        if (hasOpenRun) {
            appendPackedOrders();
            progressEncoder.linkId(batchLinks[lastIndex].linkId).linkSequence(batchLinkSequences[lastIndex]);
            replica.appendInput(progressInput, 0, PROGRESS_LENGTH);
            hasOpenRun = false;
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
