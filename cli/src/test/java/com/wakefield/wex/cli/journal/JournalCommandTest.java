package com.wakefield.wex.cli.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.cli.Wex;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.replication.log.Journal;
import com.wakefield.wex.replication.log.JournalIndex;
import com.wakefield.wex.replication.log.JournalSyncer;
import com.wakefield.wex.replication.metadata.ValueFile;
import com.wakefield.wex.replication.segment.LogSizes;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.node.BackgroundFailures;
import com.wakefield.wex.transport.system.FileSystemDisk;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalCommandTest {
    @TempDir
    private static Path directory;

    private static long secondEntryPosition;

    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @BeforeAll
    static void writeJournal() {
        Disk disk = new FileSystemDisk(directory);
        // The journal fits one segment, so a short one is equivalent and saves preallocating the default length.
        try (EventLoop loop = new EventLoop(new SystemPlatform());
                Journal journal = new Journal(
                        loop,
                        disk,
                        new LogSizes(4096, 64 * 1024),
                        new BackgroundFailures(loop),
                        new JournalIndex(),
                        false);
                ValueFile syncedEnd = new ValueFile(disk, JournalSyncer.FILE_NAME)) {
            appendOrder(journal, 1, "ACME");
            secondEntryPosition = journal.getEndPosition();
            appendOrder(journal, 2, "ACME");
            appendOrder(journal, 2, "BRK.B");
            syncedEnd.write(3, journal.getEndPosition());
        }
    }

    @Test
    void shouldPrintEachInputWithItsPositionEpochAndTime() {
        assertThat(dumpJournal())
                .hasSize(3)
                .first()
                .isEqualTo(
                        "position=0 epoch=3 time=1970-01-01T00:00:01.000000005Z enter session=1 symbol=ACME order_id=9"
                                + " side=buy type=limit time_in_force=day quantity=100 price=10.25");
    }

    @Test
    void shouldFilterByPositionSessionAndSymbol() {
        List<String> lines = dumpJournal();

        assertThat(dumpJournal("--from=1")).isEqualTo(lines.subList(1, 3));
        assertThat(dumpJournal("--to=" + secondEntryPosition)).isEqualTo(lines.subList(0, 1));
        assertThat(dumpJournal("--symbol=BRK.B")).isEqualTo(lines.subList(2, 3));
        assertThat(dumpJournal("--session=2", "--symbol=ACME")).isEqualTo(lines.subList(1, 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"verify", "dump"})
    void shouldTellDamageFromTheEndOfTheJournal(String command, @TempDir Path copy) throws IOException {
        String segmentName = "journal-0000000000000000.log";
        Files.copy(directory.resolve(JournalSyncer.FILE_NAME), copy.resolve(JournalSyncer.FILE_NAME));
        byte[] bytes = Files.readAllBytes(directory.resolve(segmentName));
        bytes[3 * (int) secondEntryPosition] ^= 1;
        Files.write(copy.resolve(segmentName), bytes);
        assertThat(runCommand(command, copy)).isZero();

        bytes[(int) secondEntryPosition + 50] ^= 1;
        Files.write(copy.resolve(segmentName), bytes);

        assertThat(runCommand(command, copy)).isEqualTo(1);
        assertThat(output.toString() + errors).contains("damaged or missing at position " + secondEntryPosition);
    }

    @Test
    void shouldRefuseADirectoryWithoutAJournalAndCreateNothing(@TempDir Path emptyDirectory) {
        assertThat(runCommand("verify", emptyDirectory)).isEqualTo(1);
        assertThat(runCommand("verify", emptyDirectory.resolve("missing"))).isEqualTo(1);

        assertThat(errors.toString()).contains("has no journal", "no such directory");
        assertThat(emptyDirectory).isEmptyDirectory();
    }

    private static void appendOrder(Journal journal, int session, String symbol) {
        OrderInputEncoder order = new OrderInputEncoder();
        UnsafeBuffer input = Frame.allocate(order);
        order.session(session)
                .request()
                .action(Action.ENTER)
                .orderId(9)
                .symbol(Symbols.encode(symbol))
                .side(Side.BUY)
                .quantity(100)
                .price(Prices.parse("10.25"));
        journal.appendInput(input, 0, input.capacity());
        journal.sealEntry(3, 1_000_000_005);
    }

    private List<String> dumpJournal(String... options) {
        output.getBuffer().setLength(0);
        assertThat(runCommand("dump", directory, options)).isZero();
        return output.toString().lines().toList();
    }

    private int runCommand(String command, Path dataDirectory, String... options) {
        return Wex.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(Stream.concat(Stream.of("journal", command, dataDirectory.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
