package com.wakefield.wex.cli.admin.inquiry;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.cli.order.PastDayReports;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.fix.inquiry.StoredFixShard;
import com.wakefield.wex.partition.stored.StoredPartition;
import com.wakefield.wex.protocol.ReportListener;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.DataDirectory;
import com.wakefield.wex.transport.disk.Disk;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.collections.MutableLong;

/** An earlier day's records, which no node serves, from the data directories that this host has kept. */
final class PastRecords implements DayRecords {
    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final Map<Integer, StoredCopies<StoredPartition>> partitions = new ConcurrentHashMap<>();
    private final Map<Integer, StoredCopies<StoredFixShard>> shards = new ConcurrentHashMap<>();

    PastRecords(Path dayDirectory) {
        directory = ClusterDirectory.open(dayDirectory);
        config = directory.loadConfig();
    }

    @Override
    public ClusterConfig getConfig() {
        return config;
    }

    @Override
    public OrderEvents searchPartition(int partition, OrderQuery query) {
        return partitions
                .computeIfAbsent(partition, this::findPartition)
                .readAnyCopy(stored -> stored.searchOrders(query));
    }

    @Override
    public OrderEvents searchFixShard(int shard, OrderQuery query) {
        return shards.computeIfAbsent(shard, this::findShard).readAnyCopy(stored -> stored.searchOrders(query));
    }

    @Override
    public boolean hasAllFixReports(int shard, int session) {
        return IntStream.range(0, config.getPartitionCount()).allMatch(partition -> {
            long expectedSequence = partitions
                    .computeIfAbsent(partition, this::findPartition)
                    .readAnyCopy(stored -> config.removedSessions().containsKey(session)
                            ? findLastAnswerSequence(stored, session)
                            : stored.getLastReportSequence(session));
            return shards.computeIfAbsent(shard, this::findShard)
                    .readAnyCopy(stored -> stored.getLastReportSequence(session, partition) >= expectedSequence);
        });
    }

    /** The longest journal of a majority has every saved entry. */
    @Override
    public boolean hasWholeFixJournal(int shard) {
        return shards.computeIfAbsent(shard, this::findShard).getCopyCount()
                > config.getFixGateways(shard).size() / 2;
    }

    @Override
    public void readTrades(int partition, ReportListener listener) {
        MutableLong deliveredCount = new MutableLong();
        try {
            partitions.computeIfAbsent(partition, this::findPartition).readAnyCopy(stored -> {
                MutableLong readCount = new MutableLong();
                stored.readTrades(report -> {
                    if (readCount.incrementAndGet() > deliveredCount.get()) {
                        deliveredCount.increment();
                        deliverReport(listener, report);
                    }
                });
                return readCount;
            });
        } catch (CompletionException e) {
            throw (RuntimeException) requireNonNull(e.getCause());
        }
    }

    @Override
    public List<NodeConfig> listGateways() {
        return List.of();
    }

    @Override
    public OrderEvents searchGateway(NodeConfig gateway, OrderQuery query) {
        throw new OperationException(gateway.name() + " keeps no refusals of an earlier day");
    }

    @Override
    public void close() {
        CloseHelper.closeAll(partitions.values());
        CloseHelper.closeAll(shards.values());
    }

    /** A shard gets no reports after a session's removal. They answer no request, and come from the partitions. */
    private static long findLastAnswerSequence(StoredPartition stored, int session) {
        MutableLong sequence = new MutableLong();
        if (!stored.readReports(
                session, report -> sequence.set(report.requestId() == 0 ? sequence.get() : report.reportSequence()))) {
            throw new IllegalStateException("the output log lacks a block of session " + session);
        }
        return sequence.get();
    }

    /** A failure of {@code listener} is no reason to read another copy. */
    private static void deliverReport(ReportListener listener, ReportDecoder report) {
        try {
            listener.onReport(report);
        } catch (RuntimeException e) {
            throw new CompletionException(e);
        }
    }

    private StoredCopies<StoredPartition> findPartition(int partition) {
        return new StoredCopies<>(
                describeMissingData(ClusterConfig.formatPartitionName(partition)),
                PastDayReports.listDirectories(directory, config.getReplicas(partition)),
                PastRecords::loadEndedPartition);
    }

    /** A replica that was down at the end of the day can lack saved entries, and have unsaved ones. */
    private static Optional<StoredPartition> loadEndedPartition(Disk disk) {
        StoredPartition stored = new StoredPartition(disk, LogSizes.DEFAULTS);
        if (stored.hasDayEnded()) {
            return Optional.of(stored);
        }
        stored.close();
        return Optional.empty();
    }

    /** A shard journals no end of the day, so the longest journal goes first. */
    private StoredCopies<StoredFixShard> findShard(int shard) {
        return new StoredCopies<>(
                describeMissingData(ClusterConfig.formatFixShardName(shard)),
                PastDayReports.listDirectories(directory, config.getFixGateways(shard)).stream()
                        .map(disk -> Map.entry(
                                disk,
                                DataDirectory.readJournalIndex(disk, LogSizes.DEFAULTS)
                                        .getEnd()))
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .map(Map.Entry::getKey)
                        .toList(),
                disk -> Optional.of(new StoredFixShard(disk)));
    }

    private String describeMissingData(String replicaSetName) {
        return directory.getDataRoot() + " has no complete journal of " + replicaSetName;
    }
}
