package com.wakefield.wex.server;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.metadata.IdentityFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.segment.RecordBuffer;
import com.wakefield.wex.replication.segment.SegmentFiles;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.IoScheduler;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets a publisher read a replica's journal of an earlier trading day. A failed read only refuses the request. */
public final class EarlierJournalService {
    static final Operation<Request, Entries> READ =
            new Operation<>("read-earlier-journal", Request.class, Entries.class);

    private final EarlierDirectories directories;
    private final String replicaSetName;
    private final ClusterDay currentDay;
    private final IoScheduler scheduler;
    private final Worker worker;

    /** Only the worker uses this. */
    private @Nullable Disk lastDirectory;

    /** Asks for the entries from {@code position}. */
    public record Request(ClusterDay day, long position) {}

    /** Whole entries, or none if no intact one starts at the position. They need not have been saved. */
    public record Entries(String base64) {}

    EarlierJournalService(
            EventLoop loop, EarlierDirectories directories, String replicaSetName, ClusterDay currentDay) {
        this.currentDay = currentDay;
        this.directories = directories;
        this.replicaSetName = replicaSetName;
        this.scheduler = loop.getIoScheduler();
        this.worker = loop.createWorker("earlier-journal");
    }

    void registerOperation(OperationRegistry registry) {
        registry.registerAsync(
                READ,
                (operator, request) -> CompletableFuture.supplyAsync(() -> readEntries(request), worker::execute));
    }

    private Entries readEntries(Request request) {
        if (request.position() < 0) {
            throw new OperationException("position " + request.position() + " is negative");
        }
        Disk directory = findDirectory(new DataIdentity(request.day(), replicaSetName));
        if (directory == null) {
            if (!request.day().precedes(currentDay)) {
                throw new OperationException("this replica has not ended " + request.day());
            }
            return new Entries("");
        }
        Disk disk = scheduler.createPacedDisk(directory);
        try (SegmentFiles files = new SegmentFiles(disk, LogKind.JOURNAL, LogSizes.DEFAULTS)) {
            RecordBuffer batch = new RecordBuffer(RecordBuffer.BATCH_LENGTH);
            byte[] entries = new byte[batch.load(files, request.position(), Long.MAX_VALUE)];
            batch.getBuffer().getBytes(0, entries);
            return new Entries(Base64.getEncoder().encodeToString(entries));
        }
    }

    private @Nullable Disk findDirectory(DataIdentity identity) {
        if (lastDirectory == null || !hasIdentity(lastDirectory, identity)) {
            lastDirectory = directories.listDirectories().stream()
                    .filter(directory -> hasIdentity(directory, identity))
                    .findFirst()
                    .orElse(null);
        }
        return lastDirectory;
    }

    private static boolean hasIdentity(Disk directory, DataIdentity identity) {
        return IdentityFile.read(directory).equals(Optional.of(identity));
    }
}
