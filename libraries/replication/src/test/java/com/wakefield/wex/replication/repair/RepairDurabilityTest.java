package com.wakefield.wex.replication.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.consensus.Replica;
import com.wakefield.wex.replication.log.JournalReader;
import com.wakefield.wex.replication.log.LogCursor;
import com.wakefield.wex.replication.log.LogVerifier;
import com.wakefield.wex.testsupport.SimulatedDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica that reports a complete history after a repair must have all of it on its disk. */
class RepairDurabilityTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(1, true, TestReplicaSet.SNAPSHOT_INTERVAL_BYTES);

    private final TestReplica backup = replicaSet.getBackups().get(0);
    private final SimulatedDisk disk = backup.getDisk();

    @BeforeEach
    void saveHistory() {
        replicaSet.saveInputs(1000);
        replicaSet.finishBackgroundWork();
    }

    @Test
    void shouldFetchAndSyncAllMissingRecordsAfterAReaderHasMetSome() {
        // A compression would repair and sync the segment too, but it can be deferred or fail.
        disk.setFailingSyncs(name -> name.startsWith("compressing"));
        long position = findEntryPosition(5);
        disk.delete(backup.listFiles("journal-.*zst").get(0));

        readEntryAt(position);

        assertJournalIsDurableOnceComplete();
    }

    @Test
    void shouldSyncTheRecordsThatItHasRepairedForAReader() {
        disk.setFailingSyncs(name -> name.startsWith("compressing"));
        disk.flipBit(backup.listFiles("journal-.*zst").get(0), 700, 0);

        readEntryAt(0);

        assertJournalIsDurableOnceComplete();
    }

    @Test
    void shouldWriteRepairedRecordsAgainAfterTheirSyncHasFailed() {
        backup.crash();
        disk.flipBit(backup.listFiles("journal-.*zst").get(0), 700, 0);
        disk.setFailingSyncs(name -> name.startsWith("compressing") || name.equals("journal-0000000000000000.log"));
        backup.start();
        replicaSet.finishBackgroundWork();
        assertThat(backup.getReplica().hasVerifiedHistory()).isFalse();

        disk.setFailingSyncs(name -> name.startsWith("compressing"));

        assertJournalIsDurableOnceComplete();
    }

    private long findEntryPosition(int entryIndex) {
        try (JournalReader reader = new JournalReader(disk, TestReplicaSet.LOG_SIZES)) {
            IntStream.range(0, entryIndex).forEach(index -> reader.readEntry());
            return reader.getPosition();
        }
    }

    private void readEntryAt(long position) {
        Replica<?> replica = backup.getReplica();
        LogCursor cursor = replica.createJournalCursor(position, (buffer, offset, length) -> {});
        backup.getProcess().getLoop().addAgent(nowNs -> cursor.poll(replica.getSavedPosition()));
        replicaSet.waitUntil(() -> cursor.getPosition() == replica.getSavedPosition());
    }

    private void assertJournalIsDurableOnceComplete() {
        replicaSet.waitUntil(backup.getReplica()::hasVerifiedHistory);
        assertThat(LogVerifier.verifyJournal(
                                disk.createDurableView(), TestReplicaSet.LOG_SIZES, Long.MAX_VALUE, entry -> {})
                        .intactPosition())
                .isEqualTo(backup.getReplica().getEndPosition());
    }
}
