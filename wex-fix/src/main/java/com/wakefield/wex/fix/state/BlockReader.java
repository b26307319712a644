package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.RecordBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the slots of one {@link MessageStore}: from memory if possible, else through the I/O thread. */
final class BlockReader {
    private static final long NO_POSITION = -1;

    private final MessageStore store;
    private final BlockLoader loader;
    private final Runnable onLoaded;
    private @Nullable RecordBuffer loaded;
    private long loadedPosition = NO_POSITION;
    private boolean loading;

    BlockReader(MessageStore store, BlockLoader loader, Runnable onLoaded) {
        this.store = store;
        this.loader = loader;
        this.onLoaded = onLoaded;
    }

    /** Points {@code message} at slot {@code index}. Returns false while its block is being loaded or repaired. */
    boolean tryRead(long index, Frame message) {
        int frameOffset = MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET;
        if (store.isInOpenBlock(index)) {
            message.wrap(store.getOpenBlock(), frameOffset);
            return true;
        }
        long position = store.getBlockPosition(index);
        OutputLog log = loader.getLog();
        if (position != loadedPosition && !log.isCached(position)) {
            startLoad(position);
            return false;
        }
        LogRecord block =
                position == loadedPosition ? requireNonNull(loaded).getRecord(0) : log.getCachedRecord(position);
        message.wrap(block.getBuffer(), block.getPayloadOffset() + frameOffset);
        return true;
    }

    private void startLoad(long position) {
        if (loading) {
            return;
        }
        if (loaded == null) {
            loaded = new RecordBuffer(BlockLoader.RECORD_LENGTH);
        }
        RecordBuffer destination = loaded;
        loading = true;
        loadedPosition = NO_POSITION;
        loader.loadBlock(position, destination, succeeded -> {
            loading = false;
            if (succeeded) {
                loadedPosition = position;
                onLoaded.run();
            }
        });
    }
}
