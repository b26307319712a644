package com.wakefield.wex.marketdata.itch;

import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the stored session of an earlier day that answers a login, also for a name that a restore has voided. */
final class EarlierSessions {
    private final ItchBlocks currentFormat;
    private final Worker worker;
    private final Supplier<String> currentTradesName;
    private final List<EndedSession> endedSessions = new ArrayList<>();
    private final List<PendingSession> pendingSessions = new ArrayList<>();

    private record PendingSession(ItchBlocks format, Supplier<@Nullable EndedSession> source) {}

    EarlierSessions(ItchBlocks currentFormat, Worker worker, Supplier<String> currentTradesName) {
        this.currentFormat = currentFormat;
        this.worker = worker;
        this.currentTradesName = currentTradesName;
    }

    /** This blocks. */
    void addEndedSessions(List<Disk> directories) {
        directories.stream()
                .flatMap(directory -> EndedSession.readFile(directory).stream())
                .filter(session -> session.precedes(currentFormat))
                .forEach(endedSessions::add);
    }

    void addUnfinishedSession(UnfinishedSession session, Runnable onLogin) {
        pendingSessions.add(new PendingSession(session.getFormat(), () -> {
            onLogin.run();
            return session.getEndedSession();
        }));
    }

    /** Returns null unless {@code name} is of a stored day. A known name has precedence, since dates can repeat. */
    SoupServer.@Nullable CursorFactory findCursorFactory(String name) {
        return endedSessions.stream()
                .filter(session -> session.hasName(name))
                .findFirst()
                .map(session -> createLogin(() -> session))
                .or(() -> SessionNames.hasDate(name, currentFormat) ? Optional.empty() : findLoginByDate(name))
                .orElse(null);
    }

    private Optional<EndedSessionLogin> findLoginByDate(String name) {
        return pendingSessions.stream()
                .filter(session -> SessionNames.hasDate(name, session.format()))
                .findFirst()
                .map(session -> createLogin(session.source()))
                .or(() -> endedSessions.stream()
                        .filter(session -> SessionNames.hasDate(name, session.format()))
                        .max(Comparator.comparingInt(
                                session -> session.format().day().dayCounter()))
                        .map(session -> createLogin(() -> session)));
    }

    private EndedSessionLogin createLogin(Supplier<@Nullable EndedSession> source) {
        return new EndedSessionLogin(source, worker, currentTradesName);
    }
}
