package com.wakefield.wex.partition;

import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.transport.disk.ChecksummedFiles;
import com.wakefield.wex.transport.disk.Disk;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The audit records of commands that ran while no primary could journal them, as files in a replica's data directory.
 */
public final class PendingAuditFiles {
    private static final String NAME_PREFIX = "pending-audit-";

    private PendingAuditFiles() {}

    /** Stores a record, which the replica journals when it becomes the primary of a recovered partition. */
    public static void writeRecord(Disk disk, long commandId, String operator, String text) {
        ChecksummedFiles.write(disk, NAME_PREFIX + listNames(disk).size(), output -> {
            output.writeLong(commandId);
            output.writeUTF(operator);
            output.writeUTF(text);
        });
        disk.syncDirectory();
    }

    /** Returns the inputs for those records on {@code disk} that {@code trail} lacks. */
    static List<DirectBuffer> readMissingInputs(Disk disk, AuditTrail trail) {
        return listNames(disk).stream()
                .flatMap(name -> ChecksummedFiles.read(
                        disk, name, input -> new AuditRecord(input.readLong(), 0, input.readUTF(), input.readUTF()))
                        .stream())
                .filter(pending ->
                        trail.copyRecords().stream().noneMatch(saved -> saved.commandId() == pending.commandId()))
                .flatMap(pending ->
                        AuditTrail.encodeRecords(pending.commandId(), pending.operator(), pending.text()).stream())
                .toList();
    }

    private static List<String> listNames(Disk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .sorted()
                .toList();
    }
}
