package com.wakefield.wex.partition.trades;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.partition.ReportBlock;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.replication.Replica;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.RecordBuffer;
import com.wakefield.wex.replication.log.SegmentFiles;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Lets an operator's command read the {@link TradeLog} of any replica. */
public final class TradeService {
    public static final Operation<Request, Blocks> READ = new Operation<>("read-trades", Request.class, Blocks.class);

    /** The event loop encodes and encrypts a reply, which must not delay its heartbeats. */
    private static final int MAX_BLOCKS_PER_REPLY = 8;

    private final Replica<?> replica;
    private final int tradingDay;
    private final Supplier<TradeLog> tradeLog;

    /** Asks a replica that has applied the journal up to {@code position} for the blocks from an index. */
    public record Request(int tradingDay, int recoveryNumber, long position, int firstBlockIndex) {}

    /**
     * Consecutive blocks, of which the day's last can still grow. There are none if the replica cannot serve the first
     * yet, because it is catching up or has to repair that block.
     */
    public record Blocks(List<String> base64Blocks) {
        public void decodeReports(ReportListener listener) {
            for (String text : base64Blocks) {
                byte[] block = Base64.getDecoder().decode(text);
                new ReportBlock(new UnsafeBuffer(block), 0, block.length).decode(ReportBlock.createCodec(), listener);
            }
        }
    }

    /** {@code tradeLog} returns that of the replica's current state, with every applied entry. */
    public TradeService(Replica<?> replica, int tradingDay, Supplier<TradeLog> tradeLog) {
        this.replica = replica;
        this.tradingDay = tradingDay;
        this.tradeLog = tradeLog;
    }

    public void registerOperations(OperationRegistry registry) {
        registry.registerAsync(READ, (operator, request) -> readBlocks(request));
    }

    CompletableFuture<Blocks> readBlocks(Request request) {
        TradeLog trades = tradeLog.get();
        int recoveryNumber = Recoveries.getRecoveryNumber(replica.getAppliedEpoch());
        if (request.tradingDay() != tradingDay || request.recoveryNumber() < recoveryNumber) {
            throw new OperationException("the trading day has ended, or the partition has been recovered");
        }
        if (request.recoveryNumber() > recoveryNumber || replica.getAppliedPosition() < request.position()) {
            return CompletableFuture.completedFuture(new Blocks(List.of()));
        }
        int firstIndex = request.firstBlockIndex();
        if (firstIndex < 0 || firstIndex > trades.getSealedBlockCount()) {
            throw new OperationException(
                    "firstBlockIndex " + firstIndex + " is not from 0 to " + trades.getSealedBlockCount());
        }
        if (firstIndex == trades.getSealedBlockCount()) {
            return CompletableFuture.completedFuture(
                    new Blocks(List.of(Base64.getEncoder().encodeToString(trades.copyOpenBlock()))));
        }
        return readSealedBlocks(IntStream.range(firstIndex, trades.getSealedBlockCount())
                .limit(MAX_BLOCKS_PER_REPLY)
                .mapToLong(trades::getBlockPosition)
                .toArray());
    }

    private CompletableFuture<Blocks> readSealedBlocks(long[] positions) {
        OutputLog log = replica.getOutputLog();
        long writtenPosition = log.getWrittenPosition();
        CompletableFuture<Blocks> reply = new CompletableFuture<>();
        log.readFiles(files -> loadBlocks(files, positions, writtenPosition), List.<String>of(), blocks -> {
            if (blocks.isEmpty() && positions[0] < writtenPosition) {
                log.reportDamage(positions[0]);
            }
            reply.complete(new Blocks(blocks));
        });
        return reply;
    }

    /** Returns the blocks before the first that is damaged or unwritten. */
    private static List<String> loadBlocks(SegmentFiles files, long[] positions, long writtenPosition) {
        RecordBuffer records = new RecordBuffer(LogRecord.MAX_LENGTH);
        List<String> blocks = new ArrayList<>();
        while (blocks.size() < positions.length && records.load(files, positions[blocks.size()], writtenPosition) > 0) {
            LogRecord record = records.getRecord(0);
            byte[] block = new byte[record.getPayloadLength()];
            record.getBuffer().getBytes(record.getPayloadOffset(), block);
            blocks.add(Base64.getEncoder().encodeToString(block));
        }
        return blocks;
    }
}
