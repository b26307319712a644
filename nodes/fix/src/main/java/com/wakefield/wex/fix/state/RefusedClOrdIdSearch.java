package com.wakefield.wex.fix.state;

import com.wakefield.wex.fix.store.BlockCache;
import com.wakefield.wex.fix.store.BlockLoader;
import com.wakefield.wex.protocol.LogRecord;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/** One pass over the blocks of a session's {@link RefusedClOrdIds}, for its oldest {@link DeferredInputs}. */
public final class RefusedClOrdIdSearch {
    /** Bounds the work of one event loop iteration. */
    private static final int MAX_BLOCKS_PER_STEP = 8;

    private static final int MAX_RESULTS_PER_STEP = 100;
    private static final int MAX_INPUT_COUNT = 10_000;
    private static final long NOT_SOUGHT = Long.MIN_VALUE;

    private final RefusedClOrdIds ids;
    private final BlockCache blocks;
    private final Runnable onProgress;
    private final long[] fingerprints;
    private final Long2LongHashMap firstOrderIdsByFingerprint = new Long2LongHashMap(NOT_SOUGHT);
    private final long firstInputNumber;
    private final long blockCount;
    private long nextBlockIndex;
    private int resultCount;

    /** Receives the fields of a FixLookupInput. */
    public interface ResultHandler {
        void onResult(long inputNumber, long blockCount, long firstOrderId);
    }

    /** {@code onProgress} runs when {@link #tryFinish} can read more. After a failed load it does not. */
    public RefusedClOrdIdSearch(SessionState session, BlockLoader loader, Runnable onProgress) {
        this.ids = session.refusedClOrdIds;
        this.blocks = new BlockCache(loader, onProgress);
        this.onProgress = onProgress;
        this.fingerprints = session.deferredInputs.listTargetFingerprints(MAX_INPUT_COUNT);
        this.firstInputNumber = session.deferredInputs.getOldestNumber();
        this.blockCount = ids.getBlockCount();
        Arrays.stream(fingerprints).forEach(fingerprint -> firstOrderIdsByFingerprint.put(fingerprint, 0));
    }

    /** Reads further blocks. After the last, each call passes the results for further inputs to {@code handler}. */
    public boolean tryFinish(ResultHandler handler) {
        for (int count = 0; nextBlockIndex < blockCount; count++, nextBlockIndex++) {
            if (count == MAX_BLOCKS_PER_STEP) {
                onProgress.run();
                return false;
            }
            LogRecord block = blocks.findBlock(ids.getBlockPosition(nextBlockIndex));
            if (block == null) {
                return false;
            }
            searchBlock(block);
        }
        // A further block makes the remaining results void.
        if (ids.getBlockCount() != blockCount) {
            return true;
        }
        int endCount = Math.min(fingerprints.length, resultCount + MAX_RESULTS_PER_STEP);
        for (; resultCount < endCount; resultCount++) {
            long firstOrderId = firstOrderIdsByFingerprint.get(fingerprints[resultCount]);
            handler.onResult(firstInputNumber + resultCount, blockCount, firstOrderId);
        }
        return resultCount == fingerprints.length;
    }

    /** The newest entry of a ClOrdID counts. */
    private void searchBlock(LogRecord block) {
        for (int index = 0; index < RefusedClOrdIds.ENTRIES_PER_BLOCK; index++) {
            int offset = block.getPayloadOffset() + index * RefusedClOrdIds.ENTRY_LENGTH;
            long fingerprint = block.getBuffer().getLong(offset);
            if (firstOrderIdsByFingerprint.containsKey(fingerprint)) {
                firstOrderIdsByFingerprint.put(
                        fingerprint, block.getBuffer().getLong(offset + RefusedClOrdIds.ORDER_ID_OFFSET));
            }
        }
    }
}
