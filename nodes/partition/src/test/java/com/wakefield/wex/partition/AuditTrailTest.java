package com.wakefield.wex.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
    @AutoClose
    private final PartitionState original = new PartitionState(Runnable::run);

    @AutoClose
    private final PartitionState restored = new PartitionState(Runnable::run);

    @Test
    void shouldSurviveASnapshot() throws IOException {
        original.getAuditTrail().addRecord(5, new Frame().wrap(ControlInputs.encodeAudit(7, "admin", "halt ACME"), 0));
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        original.writeSnapshot(new DataOutputStream(snapshot));

        restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        assertThat(restored.getAuditTrail().copyRecords()).containsExactly(new AuditRecord(7, 5, "admin", "halt ACME"));
    }
}
