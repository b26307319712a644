package com.wakefield.wex.server.site;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.replication.backup.FencedJournal;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.JournalEvidence;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.replication.backup.PreparedFork;
import com.wakefield.wex.replication.metadata.DataDeletedException;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.replication.storage.HaltMarker;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node.Role;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;

/**
 * A partition's replica or a FIX gateway at a fenced site. Any answer shows that it has stopped trading or following.
 */
public final class FencedNode implements ManagedNode {
    public static final Operation<Empty, JournalEvidence> READ_EVIDENCE =
            new Operation<>("read-journal-evidence", Empty.class, JournalEvidence.class);

    /** Describes the prefix of this journal that ends where the request does. */
    public static final Operation<Range, JournalCut> READ_CUT =
            new Operation<>("read-cut-at", Range.class, JournalCut.class);

    /** Returns a batch of the first entries of the request. */
    public static final Operation<Range, Entries> READ_ENTRIES =
            new Operation<>("read-fenced-range", Range.class, Entries.class);

    /** Appends the entries if they continue this journal, and returns its end. */
    public static final Operation<Entries, JournalCut> APPEND_ENTRIES =
            new Operation<>("append-fenced-entries", Entries.class, JournalCut.class);

    /** Makes a former standby replica move its data aside and start empty, unless its journal has changed. */
    public static final Operation<JournalCut, Empty> DISCARD_JOURNAL =
            new Operation<>("discard-fenced-journal", JournalCut.class, Empty.class);

    /** See {@link PreparedFork}. */
    public static final Operation<Preparation, Empty> PREPARE_FORK =
            new Operation<>("prepare-fork", Preparation.class, Empty.class);

    private final EventLoop loop;
    private final Disk disk;
    private final Disk recordDisk;
    private final ClusterConfig config;
    private final boolean wasActive;
    private final NodeConfig node;
    private final FencedJournal journal;

    /** A part of a journal. */
    public record Range(long startPosition, long endPosition) {}

    /** Whole journal entries. */
    public record Entries(String base64) {}

    /** The fork of {@code generation}, and the names of the replicas from which their sets resume. */
    public record Preparation(long generation, OperatorFork fork, List<String> sourceNames) {}

    FencedNode(EventLoop loop, Disk disk, Disk recordDisk, ConfigVersion version, NodeConfig node, LogSizes sizes) {
        this.loop = loop;
        this.disk = disk;
        this.recordDisk = recordDisk;
        this.config = version.config();
        this.wasActive = version.site().orElseThrow().wasActive();
        this.node = node;
        this.journal = new FencedJournal(disk, sizes, DataIdentity.forNode(config, node));
    }

    @Override
    public Role getRole() {
        return Role.FENCED;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void registerOperations(OperationRegistry registry) {
        registry.register(READ_EVIDENCE, (operator, request) -> journal.readEvidence(recordDisk, wasActive));
        registry.register(READ_CUT, (operator, range) -> journal.readCutAt(range.endPosition()));
        registry.register(READ_ENTRIES, (operator, range) -> readEntries(range));
        registry.register(APPEND_ENTRIES, (operator, entries) -> {
            journal.appendEntries(Base64.getDecoder().decode(entries.base64()));
            return journal.readCut();
        });
        registry.register(DISCARD_JOURNAL, (operator, cut) -> discardJournal(cut));
        registry.register(PREPARE_FORK, (operator, request) -> {
            boolean isSource = request.sourceNames().contains(node.name());
            PreparedFork.writeFork(disk, request.generation(), request.fork(), isSource, config, node);
            return new Empty();
        });
    }

    private Empty discardJournal(JournalCut expectedCut) {
        if (wasActive || !journal.readCut().equals(expectedCut)) {
            throw new OperationException("this is not a standby's journal that ends at " + expectedCut.endPosition());
        }
        String cause = "a promotion has found that a later recovery voids the last entries of this journal";
        HaltMarker.write(disk, cause);
        loop.execute(() -> {
            throw new DataDeletedException(cause);
        });
        return new Empty();
    }

    private Entries readEntries(Range range) {
        try {
            return new Entries(Base64.getEncoder()
                    .encodeToString(journal.readEntries(range.startPosition(), range.endPosition())));
        } catch (UncheckedIOException e) {
            throw new OperationException("cannot read position " + range.startPosition() + ": " + e.getMessage(), e);
        }
    }
}
