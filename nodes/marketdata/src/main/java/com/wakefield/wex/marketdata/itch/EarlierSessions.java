package com.wakefield.wex.marketdata.itch;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.client.itch.SessionRefusal;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.file.NoSuchFileException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the stored session of an earlier day that answers a login, also for a name that a restore has voided. */
final class EarlierSessions {
    private final ItchBlocks currentFormat;
    private final Worker worker;
    private final Supplier<String> currentName;
    private final Supplier<String> currentTradesName;

    /** The ended sessions come first, and so have precedence over a rebuild of the same day. */
    private final List<StoredDay> days = new ArrayList<>();

    private final Set<StoredDay> damagedDays = new HashSet<>();

    /** {@code source} returns null while the session is being completed. */
    private record StoredDay(
            ItchBlocks format,
            Optional<EndedSession> endedSession,
            Supplier<@Nullable EndedSession> source,
            BooleanSupplier isAbandoned) {}

    EarlierSessions(
            ItchBlocks currentFormat, Worker worker, Supplier<String> currentName, Supplier<String> currentTradesName) {
        this.currentFormat = currentFormat;
        this.worker = worker;
        this.currentName = currentName;
        this.currentTradesName = currentTradesName;
    }

    /** This blocks. */
    void addEndedSessions(List<Disk> directories) {
        directories.stream()
                .flatMap(directory -> EndedSession.readFile(directory).stream())
                .filter(session -> session.precedes(currentFormat))
                .forEach(session ->
                        days.add(new StoredDay(session.format(), Optional.of(session), () -> session, () -> false)));
    }

    void addUnfinishedSession(UnfinishedSession session, Runnable onLogin) {
        Supplier<@Nullable EndedSession> source = () -> {
            onLogin.run();
            return session.getEndedSession();
        };
        days.add(new StoredDay(session.getFormat(), Optional.empty(), source, session::isAbandoned));
    }

    /** Returns null unless {@code name} is of a stored day. A known name has precedence, since dates can repeat. */
    SoupServer.@Nullable CursorFactory findCursorFactory(String name) {
        days.removeIf(day -> day.isAbandoned().getAsBoolean());
        return streamUsableDays()
                .filter(day -> day.endedSession()
                        .filter(session -> session.hasName(name))
                        .isPresent())
                .findFirst()
                .or(() -> SessionNames.hasDate(name, currentFormat) ? Optional.empty() : findLastDayOfDate(name))
                .map(Login::new)
                .orElse(null);
    }

    /** Returns the date of the previous trading day, if this publisher has that day or can rebuild it. */
    Optional<LocalDate> findPreviousDate() {
        return days.stream()
                .map(day -> day.format().day())
                .filter(day -> day.dayCounter() + 1 == currentFormat.day().dayCounter())
                .findFirst()
                .map(day -> ClusterDay.parseDate(day.tradingDay()));
    }

    /** A damaged copy still serves its intact blocks, unless there is another source of its day. */
    private Stream<StoredDay> streamUsableDays() {
        return days.stream()
                .filter(day -> !damagedDays.contains(day)
                        || days.stream()
                                .noneMatch(other -> !damagedDays.contains(other)
                                        && other.format()
                                                .day()
                                                .equals(day.format().day())));
    }

    private Optional<StoredDay> findLastDayOfDate(String name) {
        return streamUsableDays()
                .filter(day -> SessionNames.hasDate(name, day.format()))
                .sorted(Comparator.comparingInt(day -> -day.format().day().dayCounter()))
                .findFirst();
    }

    private final class Login implements SoupServer.CursorFactory {
        private final StoredDay day;
        /** Set only by {@link #findRefusal}, because another thread can complete the session after that check. */
        private @Nullable EndedSession session;

        Login(StoredDay day) {
            this.day = day;
        }

        @Override
        public @Nullable String findRefusal(String requestedName, long requestedSequence) {
            session = day.source().get();
            if (session == null || session.canResume(requestedName, requestedSequence)) {
                return null;
            }
            boolean isTrades = requestedName.startsWith(TradeChannel.NAME_PREFIX);
            String lastName = isTrades ? TradeChannel.formatName(session.name()) : session.name();
            boolean isReplaced = !lastName.equals(requestedName)
                    && (session.hasName(requestedName) || session.isLastOfItsDate(currentFormat));
            return isReplaced
                    ? SessionRefusal.REPLACED.formatCause(lastName)
                    : SessionRefusal.OTHER_DAY.formatCause((isTrades ? currentTradesName : currentName).get());
        }

        @Override
        public @Nullable PacketCursor tryOpenCursor(long requestedSequence) {
            return session == null ? null : session.tryOpenCursor(worker, requestedSequence, this::onReadFailure);
        }

        private void onReadFailure(RuntimeException failure) {
            if (failure.getCause() instanceof NoSuchFileException) {
                days.remove(day);
            } else {
                damagedDays.add(day);
            }
        }

        @Override
        public String resolveName(String requestedName) {
            return requireNonNull(session).name();
        }
    }
}
