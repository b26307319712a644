package com.wakefield.wex.cli.journal;

import com.wakefield.wex.replication.recovery.StorageVerifier;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.disk.Disk;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code wex journal verify}. */
@Command(
        name = "verify",
        description = "Verifies the journal, the output log and the snapshots. Exits with status 1 on damage.")
final class VerifyCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ReplicaSelection selection;

    @Override
    public void run() {
        PrintWriter output = spec.commandLine().getOut();
        List<String> damagedSubjects = new ArrayList<>();
        List<Disk> disks = selection.openDisks();
        List<List<StorageVerifier.Finding>> findingsPerDisk = disks.parallelStream()
                .map(disk -> StorageVerifier.verifyDirectory(disk, LogSizes.DEFAULTS))
                .toList();
        for (int index = 0; index < disks.size(); index++) {
            Disk disk = disks.get(index);
            output.println(disk);
            for (StorageVerifier.Finding finding : findingsPerDisk.get(index)) {
                output.println("  " + finding.subject() + ": " + finding.description());
                if (finding.damaged()) {
                    damagedSubjects.add(finding.subject() + " in " + disk);
                }
            }
        }
        if (!damagedSubjects.isEmpty()) {
            throw new IllegalStateException("damaged: " + String.join(", ", damagedSubjects)
                    + "; a restarted replica repairs its logs from its peers");
        }
    }
}
