package com.wakefield.wex.fix.state;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;

/** Reads the slots of one {@link MessageStore}: from memory if possible, else through the I/O thread. */
final class BlockReader {
    private final MessageStore store;
    private final BlockCache blocks;

    BlockReader(MessageStore store, BlockLoader loader, Runnable onLoaded) {
        this.store = store;
        this.blocks = new BlockCache(loader, onLoaded);
    }

    /** Points {@code message} at slot {@code index}. Returns false while its block is being loaded or repaired. */
    boolean tryRead(long index, Frame message) {
        int frameOffset = MessageStore.getSlotOffset(index) + MessageStore.FRAME_OFFSET;
        if (store.isInOpenBlock(index)) {
            message.wrap(store.getOpenBlock(), frameOffset);
            return true;
        }
        LogRecord block = blocks.findBlock(store.getBlockPosition(index));
        if (block != null) {
            message.wrap(block.getBuffer(), block.getPayloadOffset() + frameOffset);
        }
        return block != null;
    }
}
