package com.wakefield.wex.replication.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.auction.AuctionInputs;
import com.wakefield.wex.protocol.codec.FixRestoreInputEncoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The entry with which a restore or a promotion continues a copy of a journal. It starts a recovery with the market
 * halted, and the cold election that follows starts a new history.
 *
 * @param recoveryNumber see {@link #chooseRecoveryNumber}
 * @param lossless whether the copies are known to have every committed entry, so that FIX sessions can continue
 */
public record OperatorFork(
        int recoveryNumber,
        boolean keepsOpenOrders,
        boolean lossless,
        long commandId,
        String operatorName,
        String commandText) {
    /** No recovery, restore or promotion is followed by another sooner. */
    private static final long RECOVERY_NUMBER_INTERVAL_NS = SECONDS.toNanos(10);

    /** Leaves half of a {@code RecoveryInput}'s 16 bits to later recoveries. The clock reaches it after three days. */
    private static final int MAX_CLOCK_RECOVERY_NUMBER = 30_000;

    /**
     * Returns a recovery number above those in {@code cuts} and {@code usedNumber}. The lost entries may have had
     * recoveries too, and so may another copy. So it also grows with the age of the day, faster than they can occur.
     *
     * @param startNumber the highest number from which another history may have begun this day
     */
    public static int chooseRecoveryNumber(List<JournalCut> cuts, int usedNumber, int startNumber, long wallClockNs) {
        long dayStartNs = cuts.stream()
                .filter(cut -> cut.endPosition() > 0)
                .mapToLong(JournalCut::firstEntryNs)
                .min()
                .orElse(wallClockNs);
        long clockNumber = Math.min(
                MAX_CLOCK_RECOVERY_NUMBER, startNumber + (wallClockNs - dayStartNs) / RECOVERY_NUMBER_INTERVAL_NS);
        return 1
                + cuts.stream()
                        .mapToInt(cut -> Recoveries.getRecoveryNumber(cut.lastEpoch()))
                        .reduce(Math.max(usedNumber, (int) clockNumber), Math::max);
    }

    /** Appends this fork to the journal on {@code disk}, which is the data directory of the stopped {@code node}. */
    public void appendToJournal(Disk disk, LogSizes sizes, ClusterConfig config, NodeConfig node, long wallClockNs) {
        DataDirectory.startOperatorHistory(disk, sizes, recoveryNumber, wallClockNs, encodeInputs(config, node));
    }

    /** Returns the inputs of this fork's entry in the journal of {@code node}. */
    DirectBuffer encodeInputs(ClusterConfig config, NodeConfig node) {
        return concatenateFrames(node.kind() == NodeKind.FIX_GATEWAY ? listShardInputs() : listPartitionInputs(config));
    }

    /**
     * Returns the inputs for a halted partition that resumes trading at once. Its first primary journals a recovery
     * that cancels the open orders, after the start of the day, which an empty journal lacks.
     */
    public DirectBuffer encodeRecoveryInputs(Supplier<ClusterConfig> config) {
        return concatenateFrames(
                keepsOpenOrders ? List.of(encodeRecovery(config.get()), encodeAudit()) : List.of(encodeAudit()));
    }

    private static DirectBuffer concatenateFrames(List<DirectBuffer> inputs) {
        ByteBuffer frames = ByteBuffer.allocate(
                inputs.stream().mapToInt(DirectBuffer::capacity).sum());
        inputs.forEach(input -> input.getBytes(0, frames, input.capacity()));
        return new UnsafeBuffer(frames);
    }

    private List<DirectBuffer> listShardInputs() {
        return lossless ? List.of() : List.of(Frame.allocate(new FixRestoreInputEncoder()));
    }

    private List<DirectBuffer> listPartitionInputs(ClusterConfig config) {
        // After a loss, an order that is kept may have been canceled, so no auction may run.
        DirectBuffer halt =
                lossless ? AuctionInputs.encodePrecautionaryHalt() : ControlInputs.encodeHalt(Symbols.ALL, true);
        return List.of(halt, encodeRecovery(config), encodeAudit());
    }

    private DirectBuffer encodeRecovery(ClusterConfig config) {
        return ControlInputs.encodeRecovery(config.getFirstRecoveryNumber() + recoveryNumber, keepsOpenOrders);
    }

    private DirectBuffer encodeAudit() {
        return ControlInputs.encodeAudit(commandId, operatorName, commandText);
    }
}
