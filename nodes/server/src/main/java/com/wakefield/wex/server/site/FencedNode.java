package com.wakefield.wex.server.site;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.admin.ManagedNode;
import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.admin.OperationException;
import com.wakefield.wex.admin.OperationRegistry;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.replication.backup.FencedJournal;
import com.wakefield.wex.replication.backup.JournalCut;
import com.wakefield.wex.replication.backup.OperatorFork;
import com.wakefield.wex.replication.metadata.DataIdentity;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.Node.Role;
import java.util.Base64;

/**
 * A partition's replica or a FIX gateway at a fenced site. Any answer shows that it has stopped trading or following.
 */
public final class FencedNode implements ManagedNode {
    public static final Operation<Empty, JournalCut> READ_CUT =
            new Operation<>("read-cut", Empty.class, JournalCut.class);

    /** Asks whether this journal has all of the one that ends at the request. */
    public static final Operation<JournalCut, Containment> CONTAINS =
            new Operation<>("contains-cut", JournalCut.class, Containment.class);

    /** Returns a batch of the entries that follow the request. */
    public static final Operation<JournalCut, Entries> READ_ENTRIES =
            new Operation<>("read-fenced-entries", JournalCut.class, Entries.class);

    /** Appends the entries if they continue this journal, and returns its end. */
    public static final Operation<Entries, JournalCut> APPEND_ENTRIES =
            new Operation<>("append-fenced-entries", Entries.class, JournalCut.class);

    /** Appends the fork, which makes this journal the most advanced of its set. */
    public static final Operation<OperatorFork, ForkEffect> APPEND_FORK =
            new Operation<>("append-fork", OperatorFork.class, ForkEffect.class);

    /** See {@link FencedJournal#requireFork}. */
    public static final Operation<OperatorFork, Empty> REQUIRE_FORK =
            new Operation<>("require-fork", OperatorFork.class, Empty.class);

    private final EventLoop loop;
    private final ClusterConfig config;
    private final NodeConfig node;
    private final FencedJournal journal;

    /** The reply to {@link #CONTAINS}. */
    public record Containment(boolean contained) {}

    /** The reply to {@link #APPEND_FORK}. It includes the forks of interrupted promotions. */
    public record ForkEffect(boolean cancelsOpenOrders) {}

    /** Whole journal entries. */
    public record Entries(String base64) {}

    FencedNode(EventLoop loop, Disk disk, ClusterConfig config, NodeConfig node, LogSizes sizes) {
        this.loop = loop;
        this.config = config;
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
        registry.register(READ_CUT, (operator, request) -> journal.readCut());
        registry.register(CONTAINS, (operator, cut) -> new Containment(journal.contains(cut.toJournalEnd())));
        registry.register(
                READ_ENTRIES,
                (operator, cut) ->
                        new Entries(Base64.getEncoder().encodeToString(journal.readEntries(cut.endPosition()))));
        registry.register(APPEND_ENTRIES, (operator, entries) -> {
            journal.appendEntries(Base64.getDecoder().decode(entries.base64()));
            return journal.readCut();
        });
        registry.register(REQUIRE_FORK, (operator, fork) -> {
            journal.requireFork(fork);
            return new Empty();
        });
        registry.register(APPEND_FORK, (operator, fork) -> {
            if (fork.recoveryNumber()
                    <= Recoveries.getRecoveryNumber(journal.readCut().lastEpoch())) {
                throw new OperationException(
                        "another command has begun recovery " + fork.recoveryNumber() + " or a later one");
            }
            journal.appendFork(fork, config, node, loop.getClock().getWallClockNs());
            return new ForkEffect(journal.cancelsOpenOrders());
        });
    }
}
