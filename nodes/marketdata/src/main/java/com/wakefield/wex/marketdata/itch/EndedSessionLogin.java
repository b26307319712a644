package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.transport.Worker;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A login to the session of an earlier day. {@code source} returns null while that session is being completed. */
final class EndedSessionLogin implements SoupServer.CursorFactory {
    private final Supplier<@Nullable EndedSession> source;
    private final Worker worker;
    private final Supplier<String> currentTradesName;
    /** Set only by {@link #findRefusal}, because another thread can complete the session after that check. */
    private @Nullable EndedSession session;

    EndedSessionLogin(Supplier<@Nullable EndedSession> source, Worker worker, Supplier<String> currentTradesName) {
        this.source = source;
        this.worker = worker;
        this.currentTradesName = currentTradesName;
    }

    @Override
    public @Nullable String findRefusal(String requestedName, long requestedSequence) {
        session = source.get();
        if (session != null && requestedName.startsWith(TradeChannel.NAME_PREFIX)) {
            String tradesName = TradeChannel.formatName(session.name());
            return tradesName.equals(requestedName)
                    ? SessionRefusal.OTHER_DAY.formatCause(currentTradesName.get())
                    : SessionRefusal.REPLACED.formatCause(tradesName);
        }
        return session == null || session.canResume(requestedName, requestedSequence)
                ? null
                : SessionRefusal.REPLACED.formatCause(session.name());
    }

    @Override
    public @Nullable PacketCursor tryOpenCursor(long requestedSequence) {
        return session == null ? null : session.tryOpenCursor(worker, requestedSequence);
    }

    @Override
    public String resolveName(String requestedName) {
        return requireNonNull(session).name();
    }
}
