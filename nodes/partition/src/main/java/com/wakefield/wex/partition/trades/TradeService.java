package com.wakefield.wex.partition.trades;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.consensus.Replica;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Tells an operator's command where the {@link TradeLog} of any replica is. The command reads the blocks as a follower,
 * since the admin channel's encryption of so many bytes would delay the event loop.
 */
public final class TradeService {
    public static final Operation<Request, IndexPage> READ_INDEX =
            new Operation<>("read-trade-index", Request.class, IndexPage.class);

    private static final int MAX_POSITIONS_PER_PAGE = 2_048;

    private final Replica<?> replica;
    private final int tradingDay;
    private final Supplier<TradeLog> tradeLog;

    /** Asks a replica that has applied the journal up to {@code position} for the blocks from an index. */
    public record Request(int tradingDay, int recoveryNumber, long position, int firstBlockIndex) {}

    /**
     * The positions of consecutive sealed blocks in the output log.
     *
     * @param base64OpenBlock the open block, if no sealed one remains
     */
    public record IndexPage(List<Long> positions, String base64OpenBlock) {}

    /** {@code tradeLog} returns that of the replica's current state, with every applied entry. */
    public TradeService(Replica<?> replica, int tradingDay, Supplier<TradeLog> tradeLog) {
        this.replica = replica;
        this.tradingDay = tradingDay;
        this.tradeLog = tradeLog;
    }

    public void registerOperations(OperationRegistry registry) {
        registry.register(READ_INDEX, (operator, request) -> readIndex(request));
    }

    private IndexPage readIndex(Request request) {
        TradeLog trades = tradeLog.get();
        if (request.tradingDay() != tradingDay
                || request.recoveryNumber() != Recoveries.getRecoveryNumber(replica.getAppliedEpoch())
                || request.position() > replica.getAppliedPosition()) {
            throw new OperationException("this replica is behind, or in another trading day or recovery");
        }
        int firstIndex = request.firstBlockIndex();
        if (firstIndex < 0 || firstIndex > trades.getSealedBlockCount()) {
            throw new OperationException(
                    "firstBlockIndex " + firstIndex + " is not from 0 to " + trades.getSealedBlockCount());
        }
        List<Long> positions = IntStream.range(firstIndex, trades.getSealedBlockCount())
                .limit(MAX_POSITIONS_PER_PAGE)
                .mapToObj(trades::getBlockPosition)
                .toList();
        return new IndexPage(
                positions, positions.isEmpty() ? Base64.getEncoder().encodeToString(trades.copyOpenBlock()) : "");
    }
}
