package com.wakefield.wex.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.replication.TestReplica;
import com.wakefield.wex.replication.TestReplicaSet;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.segment.SegmentHeader;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in raw segments that no snapshot covers. */
class LogVerificationTest {
    @AutoClose
    private final TestReplicaSet replicaSet = new TestReplicaSet(TestReplicaSet.NO_SNAPSHOTS);

    private final TestReplica backup = replicaSet.getBackups().get(0);

    @BeforeEach
    void saveUncompressedHistory() {
        backup.getDisk().setFailingSyncs(name -> name.startsWith("compressing"));
        replicaSet.saveInputs(1000);
        replicaSet.finishBackgroundWork();
        backup.crash();
    }

    @ParameterizedTest
    @CsvSource({"5, 40", "5, 100", "65, 1"})
    void shouldFindDamageOfAnyLength(int firstSegmentIndex, int maxSegmentCount) {
        backup.listFiles("output-.*log").stream()
                .skip(firstSegmentIndex)
                .limit(maxSegmentCount)
                .forEach(name -> {
                    try (DiskFile file = backup.getDisk().open(name)) {
                        file.write(
                                ByteBuffer.allocate((int) file.getSize() - SegmentHeader.LENGTH), SegmentHeader.LENGTH);
                    }
                });

        assertThat(backup.findDamagedSubjects()).containsExactly("output log");
    }

    @Test
    void shouldFindThatAJournalEndsBeforeItsSavedEnd() {
        backup.listFiles("journal-.*log").stream().skip(5).forEach(backup.getDisk()::delete);
        backup.getDisk().delete(JournalSyncer.FILE_NAME);

        assertThat(backup.findDamagedSubjects()).containsExactly("journal");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, TestReplicaSet.INPUT_LENGTH + 1})
    void shouldAcceptAPartlyWrittenLastRecord(int missingLength) {
        try (DiskFile file = backup.getDisk().open(Collections.max(backup.listFiles("output-.*log")))) {
            file.truncate(file.getSize() - missingLength);
        }

        assertThat(backup.findDamagedSubjects()).isEmpty();
    }
}
