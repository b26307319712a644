package com.wakefield.wex.fix.state;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.message.ExecIds;
import com.wakefield.wex.fix.store.BlockLoader;
import com.wakefield.wex.fix.store.BlockReader;
import com.wakefield.wex.fix.store.MessageStore;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.FixCopiedMessageDecoder;
import com.wakefield.wex.protocol.codec.FixOrderMessageDecoder;
import com.wakefield.wex.protocol.codec.FixTradeCancelMessageDecoder;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Reads a {@link MessageStore} without blocking the event loop, and resolves a drop copy's references. */
public final class StoredMessageReader {
    private final SessionState session;
    private final MessageStore store;
    private final BlockReader ownBlocks;
    private final IntFunction<BlockReader> readerFactory;
    private final Int2ObjectHashMap<BlockReader> sourceBlocksBySession = new Int2ObjectHashMap<>();
    // A reader holds one block, and a trade cancel is needed together with its fill.
    private final Int2ObjectHashMap<BlockReader> fillBlocksBySession = new Int2ObjectHashMap<>();
    private final Frame fill = new Frame();
    private final FixCopiedMessageDecoder copy = new FixCopiedMessageDecoder();
    private final FixOrderMessageDecoder event = new FixOrderMessageDecoder();

    /** {@code onLoaded} runs when a message that {@link #tryRead} lacked has been read from the disk. */
    public StoredMessageReader(FixState state, SessionState session, BlockLoader loader, Runnable onLoaded) {
        this.session = session;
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
        if (!ownBlocks.tryRead(store.getIndex(seqNum), message)) {
            return false;
        }
        return message.getType() == FixCopiedMessageDecoder.TEMPLATE_ID
                ? tryReadOriginal(message) && tryResolveTradeCancel(copy.sourceSession(), message)
                : tryResolveTradeCancel(session.getSession(), message);
    }

    /** Returns the stored form of the header fields that route message {@code seqNum}, if that concerns an order. */
    public String getRoute(long seqNum) {
        return session.routes.findRoute(store.getIndex(seqNum));
    }

    private boolean tryResolveTradeCancel(int sourceSession, Frame message) {
        if (message.getType() != FixTradeCancelMessageDecoder.TEMPLATE_ID) {
            return true;
        }
        BlockReader fillBlocks = fillBlocksBySession.computeIfAbsent(sourceSession, readerFactory);
        if (!fillBlocks.tryRead(TradeCancelResolver.getFillIndex(message), fill)) {
            return false;
        }
        TradeCancelResolver.resolveMessage(message, fill);
        return true;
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
                && ExecIds.decodePartition(event.partition()) == copy.partition()
                && event.symbolSequence() != 0;
    }
}
