package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.replication.log.OutputLog;
import com.wakefield.wex.replication.log.RecordBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link MessageStore} without blocking the event loop: from memory if possible, else through the I/O thread.
 */
public final class StoredMessageReader {
    private static final int RECORD_LENGTH = LogRecord.HEADER_LENGTH + MessageStore.BLOCK_LENGTH;
    private static final long NO_POSITION = -1;

    private final MessageStore store;
    private final OutputLog log;
    private final Runnable onLoaded;
    private @Nullable RecordBuffer loaded;
    private long loadedPosition = NO_POSITION;
    private boolean loading;

    /** {@code onLoaded} runs when a message that {@link #tryRead} lacked has been read from the disk. */
    public StoredMessageReader(MessageStore store, OutputLog log, Runnable onLoaded) {
        this.store = store;
        this.log = log;
        this.onLoaded = onLoaded;
    }

    /** Returns when {@code message}, which {@link #tryRead} has just read, was created. */
    public static long getTimestampNs(Frame message) {
        return message.getBuffer().getLong(message.getOffset() - MessageStore.FRAME_OFFSET);
    }

    public boolean hasMessage(long seqNum) {
        return seqNum < store.getNextSeqNum();
    }

    /** Returns whether message {@code seqNum} needs PossResend. */
    public boolean isPossResend(long seqNum) {
        return store.isPossResend(seqNum);
    }

    /** Points {@code message} at message {@code seqNum}. Returns false while its block is being loaded or repaired. */
    public boolean tryRead(long seqNum, Frame message) {
        long index = store.getIndex(seqNum);
        int frameOffset = MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET;
        if (store.isInOpenBlock(index)) {
            message.wrap(store.getOpenBlock(), frameOffset);
            return true;
        }
        long position = store.getBlockPosition(index);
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
            loaded = new RecordBuffer(RECORD_LENGTH);
        }
        RecordBuffer destination = loaded;
        loading = true;
        loadedPosition = NO_POSITION;
        log.readFiles(files -> destination.load(files, position, position + RECORD_LENGTH), 0, length -> {
            loading = false;
            if (length == 0) {
                log.reportDamage(position);
            } else {
                loadedPosition = position;
                onLoaded.run();
            }
        });
    }
}
