package com.wakefield.wex.partition;

import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The day's operator commands. They are part of the replicated state, so that showing them needs no journal scan. */
final class AuditTrail {
    private final List<AuditRecord> records = new ArrayList<>();

    List<AuditRecord> copyRecords() {
        return List.copyOf(records);
    }

    int getRecordCount() {
        return records.size();
    }

    AuditRecord getRecord(int index) {
        return records.get(index);
    }

    void addRecord(long timestampNs, Frame input) {
        AuditInputDecoder audit = input.decode(new AuditInputDecoder());
        records.add(new AuditRecord(audit.commandId(), timestampNs, audit.operatorName(), input.getPayloadText(audit)));
    }

    void writeTo(DataOutput snapshot) throws IOException {
        snapshot.writeInt(records.size());
        for (AuditRecord record : records) {
            snapshot.writeLong(record.commandId());
            snapshot.writeLong(record.timestampNs());
            snapshot.writeUTF(record.operator());
            snapshot.writeUTF(record.text());
        }
    }

    void readFrom(DataInput snapshot) throws IOException {
        for (int remaining = snapshot.readInt(); remaining > 0; remaining--) {
            records.add(
                    new AuditRecord(snapshot.readLong(), snapshot.readLong(), snapshot.readUTF(), snapshot.readUTF()));
        }
    }
}
