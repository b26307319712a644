package com.wakefield.wex.server;

import static java.util.Comparator.comparingInt;

import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.marketdata.EarlierDayReplay;
import com.wakefield.wex.marketdata.PublisherNode;
import com.wakefield.wex.marketdata.itch.UnfinishedSession;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a publisher's ITCH session of the last day on which it ran, if it missed the end of that day. If it lacks
 * the previous day's directory, it rebuilds that session once a reader requests it.
 */
final class EarlierSessionJob {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierSessionJob.class);

    private final EventLoop loop;
    private final Supplier<ConfigVersion> versionSupplier;
    private final Set<UnfinishedSession> startedSessions = new HashSet<>();
    private volatile boolean isCanceled;

    EarlierSessionJob(EventLoop loop, Supplier<ConfigVersion> versionSupplier) {
        this.loop = loop;
        this.versionSupplier = versionSupplier;
    }

    /** Returns the session of the last of {@code directories}, if that lacks its end. This blocks. */
    Optional<UnfinishedSession> findLastSession(List<Disk> directories, int partition) {
        ConfigVersion version = versionSupplier.get();
        // The first two releases stored the end of no session, and their days stay as they are.
        if (version.endedDays().isEmpty()) {
            return Optional.empty();
        }
        ClusterDay currentDay = version.config().day();
        return directories.stream()
                .flatMap(disk -> IdentityFile.read(disk).map(identity -> Map.entry(identity.day(), disk)).stream())
                .filter(entry -> entry.getKey().precedes(currentDay))
                .max(comparingInt(entry -> entry.getKey().dayCounter()))
                .filter(entry -> entry.getKey().tradingDay() != currentDay.tradingDay())
                .flatMap(entry -> findSession(entry.getValue(), entry.getKey(), partition));
    }

    /** Returns the previous day, if it had {@code partition} and another date. */
    Optional<ClusterDay> findPreviousDay(int partition) {
        ConfigVersion version = versionSupplier.get();
        ClusterDay currentDay = version.config().day();
        return version.endedDays().stream()
                .reduce((earlier, later) -> later)
                .filter(day -> partition < day.partitionCount() && day.tradingDay() != currentDay.tradingDay())
                .map(day -> new ClusterDay(currentDay.clusterId(), currentDay.dayCounter() - 1, day.tradingDay()));
    }

    /** Returns nothing if {@code disk} has the end of the session. This blocks. */
    Optional<UnfinishedSession> findSession(Disk disk, ClusterDay day, int partition) {
        return UnfinishedSession.find(loop.getIoScheduler().createPacedDisk(disk), day, partition);
    }

    /** Makes {@code publisher} complete {@code session} on a worker, unless an earlier call has. */
    void startOnce(PublisherNode publisher, UnfinishedSession session) {
        if (startedSessions.add(session)) {
            publisher.executeWithSecondMatcher(() -> completeSession(session));
        }
    }

    /** Makes the worker end soon, without waiting for it. */
    void cancel() {
        isCanceled = true;
    }

    private void completeSession(UnfinishedSession session) {
        ClusterDay day = session.getDay();
        LOG.info("completing the ITCH session of {} from the replicas", day);
        try (EarlierJournalClient client =
                new EarlierJournalClient(versionSupplier, day, session.getPartition(), () -> isCanceled)) {
            if (EarlierDayReplay.tryCompleteSession(session, client::readEntries)) {
                LOG.info("completed the ITCH session of {}", day);
            } else {
                LOG.error("cannot complete the ITCH session of {}: two replicas lack a part of its journal", day);
            }
        } catch (CancellationException e) {
            LOG.info("stopped completing the ITCH session of {}", day);
        } catch (RuntimeException | LinkageError | OutOfMemoryError e) {
            LOG.error("cannot complete the ITCH session of {}; a restart tries again: {}", day, e.toString());
        }
    }
}
