package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixCopiedMessageDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Reads a {@link MessageStore} without blocking the event loop, and resolves a drop copy's references. */
public final class StoredMessageReader {
    private final MessageStore store;
    private final BlockReader ownBlocks;
    private final IntFunction<BlockReader> readerFactory;
    private final Int2ObjectHashMap<BlockReader> sourceBlocksBySession = new Int2ObjectHashMap<>();
    private final FixCopiedMessageDecoder copy = new FixCopiedMessageDecoder();
    private final FixOrderMessageDecoder event = new FixOrderMessageDecoder();

    /** {@code onLoaded} runs when a message that {@link #tryRead} lacked has been read from the disk. */
    public StoredMessageReader(FixState state, SessionState session, BlockLoader loader, Runnable onLoaded) {
        this.store = session.getMessageStore();
        this.readerFactory = source ->
                new BlockReader(requireNonNull(state.findSession(source)).getMessageStore(), loader, onLoaded);
        this.ownBlocks = readerFactory.apply(session.getSession());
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
        return ownBlocks.tryRead(store.getIndex(seqNum), message)
                && (message.getType() != FixCopiedMessageDecoder.TEMPLATE_ID || tryReadOriginal(message));
    }

    private boolean tryReadOriginal(Frame message) {
        message.decode(copy);
        BlockReader sourceBlocks = sourceBlocksBySession.computeIfAbsent(copy.sourceSession(), readerFactory);
        for (long index = copy.firstIndex(); MessageStore.isSameBlock(index, copy.firstIndex()); index++) {
            if (!sourceBlocks.tryRead(index, message)) {
                return false;
            }
            if (copy.reportSequence() == 0 || isCopiedEvent(message)) {
                return true;
            }
        }
        throw new IllegalStateException("the source of a drop copy lacks the message of " + copy);
    }

    private boolean isCopiedEvent(Frame message) {
        return message.getType() == FixOrderMessageDecoder.TEMPLATE_ID
                && message.decode(event).execSequence() == copy.reportSequence()
                && event.partition() == copy.partition()
                && event.symbolSequence() != 0;
    }
}
