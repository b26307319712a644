package com.wakefield.wex.fix.store;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.attribute.Attributes;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the slots of one {@link MessageStore}: from memory if possible, else through the I/O thread. */
public final class BlockReader {
    private final MessageStore store;
    private final BlockCache blocks;
    private final BlockCache overflowBlocks;

    /** A slot, and then the rest of its frame. */
    private final UnsafeBuffer joinedSlot =
            new UnsafeBuffer(new byte[MessageStore.SLOT_LENGTH + Attributes.MAX_REPORT_LENGTH]);

    public BlockReader(MessageStore store, BlockLoader loader, Runnable onLoaded) {
        this.store = store;
        this.blocks = new BlockCache(loader, onLoaded);
        this.overflowBlocks = new BlockCache(loader, onLoaded);
    }

    /** Points {@code message} at slot {@code index}. Returns false while its block is being loaded or repaired. */
    public boolean tryRead(long index, Frame message) {
        return tryReadSlot(index, message)
                && (message.getLength() <= MessageStore.MAX_SLOT_FRAME_LENGTH || tryJoinOverflow(index, message));
    }

    private boolean tryJoinOverflow(long index, Frame message) {
        joinedSlot.putBytes(
                0, message.getBuffer(), message.getOffset() - MessageStore.FRAME_OFFSET, MessageStore.SLOT_LENGTH);
        DirectBuffer overflow = store.getOpenOverflow();
        int overflowOffset = 0;
        if (!store.isInOpenBlock(index)) {
            LogRecord block = overflowBlocks.findBlock(store.getOverflowPosition(index));
            if (block == null) {
                return false;
            }
            overflow = block.getBuffer();
            overflowOffset = block.getPayloadOffset();
        }
        joinedSlot.putBytes(
                MessageStore.SLOT_LENGTH,
                overflow,
                OverflowBlock.findOffset(overflow, overflowOffset, index),
                message.getLength() - MessageStore.MAX_SLOT_FRAME_LENGTH);
        message.wrap(joinedSlot, MessageStore.FRAME_OFFSET);
        return true;
    }

    private boolean tryReadSlot(long index, Frame message) {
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
