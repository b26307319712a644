package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.matching.OrderBook;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A second session on the ITCH port, with only the partition's trades and their prices. Like the first, it is a pure
 * function of the journal. Its name is that of the first with {@code T} as its first character.
 */
final class TradeChannel implements AutoCloseable {
    /** Selects the current session. */
    private static final String ALIAS = "TRADES";

    static final String NAME_PREFIX = "T";

    private final ItchLog log;
    private final ItchEncoder encoder;
    private final ItchEncoder orderEncoder;
    private final Supplier<String> orderSessionName;
    private final BooleanSupplier isCurrent;
    private final Function<String, SessionRefusal> refusalFinder;
    private int disconnectCount;

    /** {@code orderEncoder} supplies the timestamps. */
    TradeChannel(
            ItchLog log,
            List<OrderBook> books,
            ItchEncoder orderEncoder,
            Supplier<String> orderSessionName,
            BooleanSupplier isCurrent,
            Function<String, SessionRefusal> refusalFinder) {
        this.log = log;
        this.refusalFinder = refusalFinder;
        this.encoder = new ItchEncoder(books, log);
        this.orderEncoder = orderEncoder;
        this.orderSessionName = orderSessionName;
        this.isCurrent = isCurrent;
    }

    /**
     * Returns a listener for this channel's log. The log of all orders fills faster, and pauses the journal for both.
     */
    static ItchFeed.StorageListener ignoreBacklog(ItchFeed.StorageListener listener) {
        return new ItchFeed.StorageListener() {
            @Override
            public void onBacklogChange(boolean backlogged) {}

            @Override
            public void onReadFailure(RuntimeException failure) {
                listener.onReadFailure(failure);
            }
        };
    }

    ItchLog getLog() {
        return log;
    }

    /** Returns the encoder of the next message. */
    ItchEncoder startMessage() {
        encoder.setTimeOfDayNs(orderEncoder.getTimeOfDayNs());
        return encoder;
    }

    /** Returns null for the name of another kind of session. */
    SoupServer.@Nullable CursorFactory findCursorFactory(String requestedName) {
        if (!requestedName.startsWith(NAME_PREFIX)) {
            return null;
        }
        return new SoupServer.CursorFactory() {
            @Override
            public @Nullable PacketCursor tryOpenCursor(long requestedSequence) {
                boolean canServe = isCurrent.getAsBoolean() && requestedSequence <= log.getNextSequence();
                return canServe
                        ? new Cursor(log.openCursor(requestedSequence == 0 ? log.getNextSequence() : requestedSequence))
                        : null;
            }

            @Override
            public @Nullable String findRefusal(String name, long requestedSequence) {
                return !isCurrent.getAsBoolean() || name.equals(ALIAS) || name.equals(getName())
                        ? null
                        : refusalFinder.apply(name).formatCause(getName());
            }

            @Override
            public String resolveName(String name) {
                return getName();
            }
        };
    }

    /** Makes the readers log in again, here or at another publisher. */
    void disconnectReaders() {
        disconnectCount++;
    }

    @Override
    public void close() {
        log.close();
    }

    String getName() {
        return formatName(orderSessionName.get());
    }

    /** Returns the name of the trades of the session {@code orderName}. */
    static String formatName(String orderName) {
        return NAME_PREFIX + orderName.substring(NAME_PREFIX.length());
    }

    private final class Cursor implements PacketCursor {
        private final PacketCursor source;
        private final int startDisconnectCount = disconnectCount;

        Cursor(PacketCursor source) {
            this.source = source;
        }

        @Override
        public long getFirstSequence() {
            return source.getFirstSequence();
        }

        @Override
        public ByteBuffer readBytes() {
            if (disconnectCount != startDisconnectCount) {
                throw new UnavailableException("this publisher is not current, or the session has a new name");
            }
            return source.readBytes();
        }

        @Override
        public boolean hasBacklog() {
            return source.hasBacklog();
        }

        @Override
        public boolean isAtEndOfSession() {
            return source.isAtEndOfSession();
        }

        @Override
        public void close() {
            source.close();
        }
    }
}
