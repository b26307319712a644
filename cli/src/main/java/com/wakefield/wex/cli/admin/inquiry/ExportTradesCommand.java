package com.wakefield.wex.cli.admin.inquiry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.cli.output.Timestamps;
import com.wakefield.wex.config.csv.AttributeColumns;
import com.wakefield.wex.config.csv.CsvWriter;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex admin export-trades}. */
@Command(
        name = "export-trades",
        description =
                "Writes each member's trades so far to D/exports/DAY/MEMBER.csv, and prints the paths. No file names the other side.")
public final class ExportTradesCommand extends InquiryCommand {
    private static final String HEADER =
            "time,match_id,symbol,side,price,quantity,liquidity,session,order_id,first_order_id,cl_ord_id,exchange_order_id";

    /** Bounds the open files and their buffers. Each further batch reads the trades again. */
    private static final int MEMBERS_PER_BATCH = 768;

    @Option(names = "--member", paramLabel = "MEMBER", description = "Only this member's file.")
    private @Nullable String member;

    @Option(names = "--output", paramLabel = "DIRECTORY", description = "Where to write instead.")
    private @Nullable Path outputDirectory;

    private final Int2ObjectHashMap<FillClOrdIds> clOrdIdsBySession = new Int2ObjectHashMap<>();
    private final AttributeDecoder attributes = new AttributeDecoder();

    @Override
    void readRecords(DayRecords records) throws IOException {
        TradingSessions sessions = new TradingSessions(records.getConfig());
        List<String> members = member == null ? sessions.listMembers() : List.of(member);
        for (String name : members) {
            for (int session : sessions.listSessions(name)) {
                sessions.findRecordedFixShard(session, records)
                        .ifPresent(shard -> clOrdIdsBySession.put(session, new FillClOrdIds(records, shard, session)));
            }
        }
        Path directory = outputDirectory != null
                ? outputDirectory
                : openLocalDirectory()
                        .path()
                        .resolve("exports")
                        .resolve(Integer.toString(records.getConfig().tradingDay()));
        FileSystemDisk.createSyncedDirectory(directory);
        for (int index = 0; index < members.size(); index += MEMBERS_PER_BATCH) {
            writeFiles(
                    records,
                    sessions,
                    members.subList(index, Math.min(members.size(), index + MEMBERS_PER_BATCH)),
                    directory);
        }
        List<String> omissions = new ArrayList<>();
        clOrdIdsBySession.forEach((session, clOrdIds) -> {
            if (clOrdIds.getMissingCount() > 0) {
                omissions.add(clOrdIds.getMissingCount() + " fills of session " + session);
            }
        });
        if (!omissions.isEmpty()) {
            throw new IllegalStateException("the files have every trade, but the FIX shard lacks the ClOrdIDs of "
                    + String.join(", ", omissions));
        }
    }

    private void writeFiles(DayRecords records, TradingSessions sessions, List<String> members, Path directory) {
        List<String> columnNames = new ArrayList<>(List.of(HEADER.split(",")));
        columnNames.addAll(AttributeColumns.getNames(AttributeColumns.PARTY_ATTRIBUTES, ""));
        Map<Path, CsvWriter> writersByFile = new LinkedHashMap<>();
        Int2ObjectHashMap<CsvWriter> writersBySession = new Int2ObjectHashMap<>();
        try {
            for (String name : members) {
                Path file = directory.resolve(URLEncoder.encode(name, UTF_8) + ".csv");
                CsvWriter csv = new CsvWriter(file, columnNames);
                writersByFile.put(file, csv);
                sessions.listSessions(name).forEach(session -> writersBySession.put(session, csv));
            }
            for (int partition = 0; partition < records.getConfig().getPartitionCount(); partition++) {
                records.readTrades(partition, report -> {
                    CsvWriter csv = writersBySession.get(report.session());
                    if (csv != null
                            && (report.reportType() == ReportType.FILLED || report.reportType() == ReportType.BROKEN)) {
                        addRow(csv, report);
                    }
                });
            }
            writersByFile.forEach((file, csv) -> {
                csv.commitAndDiscardOldFile();
                getOutput().println(file);
            });
        } finally {
            CloseHelper.closeAll(writersByFile.values());
        }
    }

    private void addRow(CsvWriter csv, ReportDecoder report) {
        FillClOrdIds clOrdIds = clOrdIdsBySession.get(report.session());
        csv.addCell(Timestamps.format(report.timestampNs()));
        csv.addNumber(report.matchId());
        csv.addSymbol(report.symbol());
        csv.addSide(report.side());
        csv.addOptionalPrice(report.price());
        csv.addNumber(report.reportType() == ReportType.BROKEN ? -report.quantity() : report.quantity());
        csv.addOptionalEnum(report.liquidity());
        csv.addNumber(report.session());
        csv.addNumber(report.orderId());
        csv.addNumber(report.firstOrderId());
        csv.addOptionalText(clOrdIds == null ? "" : clOrdIds.findClOrdId(report));
        csv.addNumber(report.exchangeOrderId());
        AttributeColumns.addCells(csv, AttributeColumns.PARTY_ATTRIBUTES, attributes.wrap(report));
        csv.endRow();
    }
}
