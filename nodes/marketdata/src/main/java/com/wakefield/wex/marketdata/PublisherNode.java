package com.wakefield.wex.marketdata;

import com.wakefield.wex.admin.DeliveryOperations;
import com.wakefield.wex.admin.DeliveryOperations.Backlog;
import com.wakefield.wex.admin.DeliveryOperations.Backlogs;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.ObservedEntry;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.client.feed.PartitionSet;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.marketdata.conflation.Readiness;
import com.wakefield.wex.marketdata.itch.ItchFeed;
import com.wakefield.wex.marketdata.itch.UnfinishedSession;
import com.wakefield.wex.matching.MatchingEngine;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.metrics.MetricSink;
import com.wakefield.wex.transport.metrics.StageLatencies.Stage;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.node.ClientDrain;
import com.wakefield.wex.transport.node.RestartRequiredException;
import java.io.DataInput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root of one partition's market data. It replays the saved journal through its own matcher, so nothing that it or
 * its readers do can delay a replica, and a standby publisher derives exactly the same feeds.
 */
public final class PublisherNode implements ManagedNode {
    private final EventLoop loop;
    private final int ownPartition;
    private final int dayCounter;
    private final MarketMetrics marketMetrics = new MarketMetrics();
    private final MatchingEngine engine;
    private final PublisherBooks books;
    private final ReadinessMonitor readinessMonitor;
    private final ItchFeed itchFeed;
    private final Checkpointer checkpointer;
    private final SecondMatcherQueue secondMatcherQueue;
    private final BinaryFeedServer feedServer;
    private final JournalFollower follower;
    private final ClientDrain drain;
    private final BackgroundFailures failures;
    private final Disk disk;
    private final FollowerOptions followerOptions;
    private final long snapshotIntervalBytes;
    private @Nullable InterimMatcher interim;

    /** The matcher whose books are published: {@link #engine}, or for a while that of {@link #interim}. */
    private MatchingEngine publishedEngine;

    private long appliedPosition;
    private int recoveryNumber;
    private boolean areBooksCurrent;
    private boolean isItchBacklogged;
    private boolean isPaused;

    /** Parses the state in a replica's snapshot, whose layout this module does not know. */
    @FunctionalInterface
    public interface SnapshotReader {
        void readMatcher(DataInput snapshot, MatchingEngine engine) throws IOException;
    }

    public PublisherNode(EventLoop loop, Disk disk, ClusterConfig cluster, NodeConfig node) {
        this(loop, disk, List.of(), cluster, node);
    }

    /** {@code earlierDirectories} may hold this publisher's files of earlier trading days. */
    public PublisherNode(
            EventLoop loop, Disk disk, List<Disk> earlierDirectories, ClusterConfig cluster, NodeConfig node) {
        this.loop = loop;
        this.ownPartition = node.partition();
        this.dayCounter = cluster.day().dayCounter();
        List<Listing> listings = cluster.listings().stream()
                .filter(listing -> listing.partition() == node.partition())
                .toList();
        failures = new BackgroundFailures(loop);
        CheckpointFile.Contents checkpoint = new CheckpointFile(cluster.day(), node.partition())
                .load(disk, cluster.settings().reservedOrders());
        JournalCursor start = checkpoint.header().cursor();
        engine = checkpoint.engine();
        publishedEngine = engine;
        appliedPosition = start.position();
        this.disk = disk;
        followerOptions = new FeedTopology(cluster).createFollowerOptions(node);
        snapshotIntervalBytes = cluster.settings().snapshotIntervalBytes();
        books = new PublisherBooks(loop, engine, listings, cluster.settings().feedIntervalMs());
        itchFeed = new ItchFeed(
                loop, disk, cluster, node, engine, checkpoint.header().itch(), new ItchStorageListener());
        itchFeed.serveEarlierSessions(earlierDirectories.stream()
                .map(loop.getIoScheduler()::createPacedDisk)
                .toList());
        checkpointer = new Checkpointer(loop, disk, cluster, node, checkpoint, itchFeed, failures);
        secondMatcherQueue = new SecondMatcherQueue(loop, () -> interim != null || checkpointer.isSaving());
        feedServer = new BinaryFeedServer(loop, cluster, node.getEndpoint(Service.FEED), books.getConflator());
        readinessMonitor = new ReadinessMonitor(loop, cluster, node, this::onReadiness);
        drain = new ClientDrain(loop);
        recoveryNumber = Recoveries.getRecoveryNumber(start.epoch());
        itchFeed.setRecoveryNumber(recoveryNumber);
        follower = new JournalFollower(
                loop,
                followerOptions,
                start,
                checkpointer.getOwnStartEntry(),
                checkpointer::rebuildPublisher,
                new JournalListener());
    }

    /**
     * Publishes the books from a replica's snapshot until this publisher's own replay is current, if that snapshot is
     * far ahead of the checkpoint. Call this once, directly after the constructor.
     */
    public void startInterimBooks(SnapshotReader reader) {
        long minPosition = appliedPosition + (snapshotIntervalBytes + 1) / 2;
        Disk pacedDisk = loop.getIoScheduler().createPacedDisk(disk);
        interim = new InterimMatcher(loop, pacedDisk, followerOptions, minPosition, reader, new InterimListener());
    }

    /** Keeps the last {@code length} bytes of the ITCH log in memory throughout a surge. */
    public void setDeferredItchLength(long length) {
        itchFeed.setDeferredLength(length);
    }

    /** Also serves {@code session}. Its logins run {@code onLogin}, and wait until another thread has completed it. */
    public void serveUnfinishedSession(UnfinishedSession session, Runnable onLogin) {
        itchFeed.serveUnfinishedSession(session, onLogin);
    }

    /** Runs {@code task}, which creates a matcher, on a worker once this publisher has no other second one. */
    public void executeWithSecondMatcher(Runnable task) {
        secondMatcherQueue.addTask(task);
    }

    @Override
    public Role getRole() {
        return areBooksCurrent ? Role.UP : Role.RECOVERING;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        books.getConflator().collectMetrics(sink);
        failures.collectMetrics(sink);
        marketMetrics.collectMetrics(sink, publishedEngine, loop.getNowNs());
        sink.addGauge(
                "itch_current", "1 if the publisher accepts ITCH and GLIMPSE logins.", follower.isCurrent() ? 1 : 0);
    }

    @Override
    public boolean lacksPartition(int partition) {
        return partition == ownPartition && !areBooksCurrent;
    }

    @Override
    public boolean isReady() {
        return !drain.hasStarted() && areBooksCurrent;
    }

    @Override
    public boolean canReplacePeer() {
        return isReady() && follower.isCurrent();
    }

    @Override
    public void onConfigChange(ClusterConfig config) {
        readinessMonitor.setCluster(config);
        feedServer.setAccounts(config.getAccounts(AccessProtocol.FEED));
        itchFeed.setAccounts(config.getAccounts(AccessProtocol.ITCH));
    }

    @Override
    public void registerOperations(OperationRegistry registry) {
        registry.register(ObservedEntry.QUERY, (operator, query) -> {
            SavedEntry entry = interim != null
                            && interim.getObservedEntry()
                                    .end()
                                    .isAfter(follower.getLastKnownEntry().end())
                    ? interim.getObservedEntry()
                    : follower.getLastKnownEntry();
            return new ObservedEntry(entry.end().lastEpoch(), entry.end().position(), entry.historyIds());
        });
        registry.register(DeliveryOperations.POLL_ITCH_READERS, (operator, request) -> itchFeed.listReaders());
        registry.register(
                DeliveryOperations.POLL_BACKLOGS,
                (operator, request) -> new Backlogs(
                        dayCounter, true, List.of(new Backlog(ownPartition, true, itchFeed.isEndRecorded() ? 0 : 1))));
    }

    @Override
    public void startDrain() {
        feedServer.startDrain(drain);
        itchFeed.startDrain(drain);
    }

    @Override
    public boolean isDrained() {
        return drain.hasFinished();
    }

    @Override
    public boolean hasFinishedDay() {
        return !itchFeed.isSendingEndOfDay();
    }

    @Override
    public void close() {
        engine.close();
        if (interim != null) {
            interim.close();
        }
        checkpointer.close();
        itchFeed.close();
    }

    private void onReadiness(Readiness readiness) {
        feedServer.setReadiness(readiness);
        if (readiness.isLocalOutage()) {
            itchFeed.disconnectReaders();
        }
    }

    /** Publishes the books of a matcher that is current, without going backwards, and pauses the one that can wait. */
    private void selectMatcher() {
        if (interim != null
                && follower.isCurrent()
                && (publishedEngine == engine || appliedPosition >= interim.getPosition())) {
            publishMatcher(engine, true);
            interim.stop();
            interim = null;
        }
        if (interim != null && interim.isCurrent() && interim.getPosition() >= appliedPosition) {
            publishMatcher(interim.getEngine(), true);
        } else {
            publishMatcher(
                    publishedEngine,
                    publishedEngine == engine ? follower.isCurrent() : interim != null && interim.isCurrent());
        }
        if (interim != null) {
            interim.setPaused(follower.isCurrent());
        }
        boolean yieldsToInterim =
                interim != null && interim.isFollowing() && !interim.isCurrent() && !follower.isCurrent();
        if (isPaused != (isItchBacklogged || yieldsToInterim)) {
            isPaused = !isPaused;
            follower.setReadEnabled(!isPaused);
        }
    }

    private void publishMatcher(MatchingEngine source, boolean current) {
        if (source == publishedEngine && current == areBooksCurrent) {
            return;
        }
        if (source != publishedEngine) {
            publishedEngine = source;
            books.setEngine(source);
        }
        areBooksCurrent = current;
        books.setCurrent(current);
        readinessMonitor.setMissingPartitions(current ? PartitionSet.NONE : PartitionSet.ALL);
    }

    private final class InterimListener implements JournalFollower.Listener {
        @Override
        public void onEntry(LogRecord entry) {
            if (publishedEngine != engine) {
                books.onEntryApplied(entry.getTimestampNs());
            }
        }

        @Override
        public void onConfirmation(long timeNs) {
            if (publishedEngine != engine) {
                books.setConfirmedNs(timeNs);
            }
        }

        @Override
        public void onCurrentChange(boolean current) {
            selectMatcher();
        }
    }

    private final class ItchStorageListener implements ItchFeed.StorageListener {
        @Override
        public void onBacklogChange(boolean backlogged) {
            isItchBacklogged = backlogged;
            // The matcher is in the middle of an entry.
            loop.execute(PublisherNode.this::selectMatcher);
        }

        @Override
        public void onReadFailure(RuntimeException failure) {
            failures.recordFailure(BackgroundFailures.Job.READ, failure);
            checkpointer.discardCheckpoints();
        }
    }

    private final class JournalListener implements JournalFollower.Listener {

        @Override
        public void onEntry(LogRecord entry) {

            itchFeed.applyEntry(entry);
            appliedPosition = entry.getEndPosition();
            if (publishedEngine == engine) {
                books.onEntryApplied(entry.getTimestampNs());
            }
            if (interim != null) {
                selectMatcher();
            }
            checkpointer.onEntryApplied(entry, interim != null || secondMatcherQueue.hasTasks());
            loop.getStageLatencies().record(Stage.FEED, loop.getClock().getWallClockNs() - entry.getTimestampNs());
        }

        @Override
        public void onConfirmation(long timeNs) {
            if (publishedEngine == engine) {
                books.setConfirmedNs(timeNs);
            }
        }

        @Override
        public void onStartVerified() {
            books.addNewListings();
        }

        @Override
        public void onServingEpoch(long epoch) {
            if (Recoveries.getRecoveryNumber(epoch) <= recoveryNumber) {
                return;
            }
            if (follower.getObservedEntry().end().position() > 0 || publishedEngine != engine) {
                checkpointer.deleteCheckpoint();
                throw new RestartRequiredException(
                        "an operator has recovered the partition, so this publisher must rebuild its books");
            }
            recoveryNumber = Recoveries.getRecoveryNumber(epoch);
            itchFeed.setRecoveryNumber(recoveryNumber);
        }

        @Override
        public void onCurrentChange(boolean current) {
            itchFeed.setCurrent(current);
            selectMatcher();
        }
    }
}
