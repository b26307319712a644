package com.wakefield.wex.marketdata.link;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.marketdata.conflation.BookTopics;
import com.wakefield.wex.marketdata.conflation.Conflator;
import com.wakefield.wex.marketdata.conflation.CreditWindow;
import com.wakefield.wex.marketdata.conflation.ProbeEcho;
import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookAgeProbeDecoder;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongDecoder;
import com.wakefield.wex.protocol.codec.SubscribeTopicDecoder;
import com.wakefield.wex.protocol.codec.SymbolListEncoder;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.EventLoop;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A parent's end of the link to one child relay. Like a subscriber's session it stores versions and no updates, and
 * sends only as far as its credit allows, so a slow child gets fewer books and not older ones.
 */
public final class ChildLink implements ConnectionHandler {
    private static final int MAX_SYMBOLS_PER_LIST = 1024;

    private final EventLoop loop;
    private final Connection connection;
    private final BookTopics topics;
    private final DifferenceBatch batch;
    private final Conflator conflator;
    private final ChildTopics child;
    private final CreditWindow window = new CreditWindow();
    private final int[] batchTopicIndexes = new int[DifferenceBatch.MAX_BOOK_COUNT];
    private final FeedPingEncoder pingEncoder = new FeedPingEncoder();
    private final FeedPongDecoder pongDecoder = new FeedPongDecoder();
    private final BookAgeProbeDecoder probeDecoder = new BookAgeProbeDecoder();
    private final BookConfirmationEncoder confirmationEncoder = new BookConfirmationEncoder();
    private final ProbeEcho echo = new ProbeEcho();
    private final BooleanSupplier isSibling;
    private int announcedTopicCount;
    private int nextTopicIndex;
    private boolean sendDue;

    ChildLink(
            EventLoop loop,
            Connection connection,
            Conflator conflator,
            DifferenceBatch batch,
            BooleanSupplier isSibling) {
        this.isSibling = isSibling;
        this.conflator = conflator;
        this.loop = loop;
        this.connection = connection;
        this.topics = conflator.getTopics();
        this.batch = batch;
        this.child = new ChildTopics(topics);
        announceSymbols();
    }

    boolean isClosed() {
        return connection.isClosed();
    }

    /**
     * Returns whether the child's heartbeats arrive. If not, its subscriptions may be missing too, so it is sent
     * nothing, and fails over as it would from a silent parent.
     */
    public boolean isChildResponsive() {
        return loop.getNowNs() - connection.getLastFrameNs() < ParentLink.FAILOVER.silenceTimeoutNs();
    }

    /** Returns whether there may be books to send although none has changed. */
    boolean isSendDue() {
        return sendDue;
    }

    /** Visits each topic once. If credit runs out, the next call continues there, so that no topic is starved. */
    void sendUpdates() {
        sendDue = !isChildResponsive();
        if (sendDue) {
            return;
        }
        if (announcedTopicCount < topics.getCount()) {
            announceSymbols();
        }
        long confirmedNs =
                isSibling.getAsBoolean() ? conflator.refreshDirectConfirmedNs() : conflator.refreshConfirmedNs();
        echo.startPass(confirmedNs, child.getCount());
        int remainingCount = child.getCount();
        while (remainingCount > 0 && window.hasCredit()) {
            int bookCount = 0;
            for (; remainingCount > 0 && bookCount < batchTopicIndexes.length; remainingCount--) {
                if (child.hasUpdate(nextTopicIndex, confirmedNs)) {
                    batchTopicIndexes[bookCount++] = nextTopicIndex;
                }
                nextTopicIndex = nextTopicIndex + 1 < child.getCount() ? nextTopicIndex + 1 : 0;
            }
            if (bookCount > 0) {
                DirectBuffer frame = batch.encodeFrame(child, batchTopicIndexes, bookCount);
                connection.appendFrames(frame, 0, frame.capacity());
                window.consumeCredit(frame.capacity());
                sendPingIfDue();
            }
        }
        echo.continuePass(confirmedNs, child.getCount() - remainingCount);
        if (echo.hasNewConfirmation()) {
            connection
                    .append(confirmationEncoder)
                    .timeNs(echo.takeConfirmation())
                    .lagMs(conflator.getLagMs());
        }
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        switch (frame.getType()) {
            case FeedPongDecoder.TEMPLATE_ID -> {
                sendDue |= !window.hasCredit();
                window.onPong(frame.decode(pongDecoder).position(), loop.getNowNs());
                sendPingIfDue();
            }
            case BookAgeProbeDecoder.TEMPLATE_ID -> {
                echo.onProbe(
                        frame.decode(probeDecoder).timeNs(), loop.getClock().getMonotonicNs());
                sendDue = true;
            }
            case SubscribeTopicDecoder.TEMPLATE_ID -> onSubscribe(frame.decode(new SubscribeTopicDecoder()));
            default -> throw frame.createUnexpectedTypeException();
        }
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {
        for (int topicIndex = 0; topicIndex < child.getCount(); topicIndex++) {
            child.subscribe(topicIndex, 0, 0, 0, loop.getNowNs());
        }
    }

    private void onSubscribe(SubscribeTopicDecoder request) {
        int topicIndex = topics.findIndex(request.symbol());
        int depth = request.depth();
        if (topicIndex == BookTopics.NO_TOPIC || (depth > Book.TOP_DEPTH && depth != Book.MAX_DEPTH)) {
            throw new ProtocolException(
                    "SubscribeTopic: cannot serve " + Symbols.decode(request.symbol()) + " with depth " + depth);
        }
        int previousCount = child.getCount();
        child.subscribe(topicIndex, request.topicId(), depth, request.minSequence(), loop.getNowNs());
        if (child.getCount() != previousCount) {
            echo.restartUnfinishedPass(child.getCount());
        }
        sendDue = true;
    }

    private void announceSymbols() {
        do {
            int symbolCount = Math.min(MAX_SYMBOLS_PER_LIST, topics.getCount() - announcedTopicCount);
            UnsafeBuffer symbols = new UnsafeBuffer(new byte[symbolCount * Long.BYTES]);
            for (int offset = 0; offset < symbols.capacity(); offset += Long.BYTES) {
                symbols.putLong(offset, topics.getSymbol(announcedTopicCount++), LITTLE_ENDIAN);
            }
            connection
                    .append(new SymbolListEncoder(), symbols, 0, symbols.capacity())
                    .complete(Booleans.encode(announcedTopicCount == topics.getCount()));
        } while (announcedTopicCount < topics.getCount());
    }

    private void sendPingIfDue() {
        if (window.isPingDue()) {
            connection.append(pingEncoder).position(window.startPing(loop.getNowNs()));
        }
    }
}
