package com.wakefield.wex.cli.admin;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.partition.MarketOperations;
import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.partition.MarketOperations.AuditRecords;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code wex admin audit}. */
@Command(name = "audit", description = "Shows the day's commands, who gave them, and which partitions lack them.")
final class AuditCommand extends AdminSubcommand {
    /** The audit trail in the directory of an earlier day. */
    static final String FILE_NAME = "audit.txt";

    @Override
    protected void runCommand(AdminClient client) {
        printAuditTrail(client, getOutput());
    }

    @Override
    protected boolean runOnPastDay(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            throw new InputException(
                    file,
                    "only the host that ran 'wex admin next-day' has this file; 'wex journal dump' also shows the commands");
        }
        TextFiles.read(file).lines().forEach(getOutput()::println);
        return true;
    }

    static void printAuditTrail(AdminClient client, PrintWriter output) {
        NodeReplies<AuditRecords> trails = new Primaries(client)
                .callPrimaries(
                        MarketOperations.READ_AUDIT_TRAIL,
                        new MarketOperations.AuditQuery(client.getConfig().tradingDay()));
        Map<Long, AuditRecord> recordsById = new LinkedHashMap<>();
        Map<Long, Set<NodeConfig>> missingPrimariesById = new HashMap<>();
        trails.replies().forEach((primary, trail) -> {
            for (AuditRecord record : trail.records()) {
                recordsById.putIfAbsent(record.commandId(), record);
                missingPrimariesById
                        .computeIfAbsent(
                                record.commandId(),
                                id -> new LinkedHashSet<>(trails.replies().keySet()))
                        .remove(primary);
            }
        });
        TextTable table = new TextTable("TIME", "OPERATOR", "MISSING_IN", "COMMAND");
        recordsById.values().stream()
                .sorted(comparingLong(AuditRecord::timestampNs))
                .forEach(record -> table.addRow(
                        Instant.ofEpochMilli(NANOSECONDS.toMillis(record.timestampNs())),
                        record.operator(),
                        missingPrimariesById.getOrDefault(record.commandId(), Set.of()).stream()
                                .map(primary -> Integer.toString(primary.partition()))
                                .collect(joining(",")),
                        record.text()));
        table.print(output);
        Primaries.requireAll(trails);
    }
}
