package com.wakefield.wex.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.HistoryFile;
import com.wakefield.wex.checker.history.HistoryWriter;
import com.wakefield.wex.checker.reference.ReferenceExchange;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.SessionRulesInputEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.StartDayInputEncoder;
import com.wakefield.wex.protocol.codec.SymbolRulesInputEncoder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCommandsTest {
    private static final int SESSION = 7;
    private static final int PRICE = 102_500;
    private static final long SYMBOL = Symbols.encode("BRK.B");

    private final StringWriter output = new StringWriter();
    private final ReferenceExchange exchange = new ReferenceExchange(this::recordReport);

    @TempDir
    private Path outputDirectory;

    private HistoryWriter writer;
    private long requestId;
    private long nowNs;

    @BeforeEach
    void recordARun() throws IOException {
        writer = HistoryFile.createWriter(outputDirectory, "orders", () -> 0);
        applyInput(
                new StartDayInputEncoder(),
                input -> input.rulesVersion(MarketRules.VERSION).maxOpenOrdersPerSession(9));
        applyInput(new SymbolRulesInputEncoder(), input -> input.symbol(SYMBOL));
        applyInput(
                new SessionRulesInputEncoder(), input -> input.session(SESSION).memberId(1));
        applyInput(new LoginInputEncoder(), input -> input.session(SESSION).loginNumber(1));
        sendRequest(
                SESSION,
                request -> request.action(Action.ENTER)
                        .orderId(1)
                        .side(Side.BUY)
                        .quantity(100)
                        .price(PRICE));
        sendRequest(
                SESSION,
                request -> request.action(Action.REPLACE)
                        .orderId(2)
                        .firstOrderId(1)
                        .quantity(90)
                        .price(PRICE));
        sendRequest(
                SESSION,
                request -> request.action(Action.ENTER)
                        .orderId(3)
                        .side(Side.SELL)
                        .quantity(10)
                        .orderType(OrderType.MARKET));
        sendRequest(
                SESSION,
                request -> request.action(Action.CANCEL).firstOrderId(1).quantity(50));
        sendRequest(
                SESSION,
                request -> request.action(Action.MASS_CANCEL).orderId(4).symbol(Symbols.ALL));
        sendRequest(SESSION, request -> request.action(Action.CANCEL).firstOrderId(1));
        sendRequest(
                SESSION,
                request -> request.action(Action.CANCEL).firstOrderId(1).symbol(Symbols.encode("=A1,B")));
    }

    @Test
    void shouldExportEveryKindOfRequestAndReport() {
        assertThat(runWex("history", "export", outputDirectory)).isZero();

        assertThat(outputDirectory.resolve("orders.csv")).hasContent("""
                time_us,session,action,order_id,orig_order_id,symbol,side,quantity,price,time_in_force
                0,7,enter,1,,BRK.B,buy,100,10.25,day
                1,7,replace,2,1,BRK.B,,90,10.25,
                2,7,enter,3,,BRK.B,sell,10,,day
                3,7,cancel,,1,BRK.B,,50,,
                4,7,mass_cancel,4,,,,,,
                5,7,cancel,,1,BRK.B,,,,
                6,7,cancel,,1,"'=A1,B",,,,
                """);
        assertThat(outputDirectory.resolve("reports.csv")).hasContent("""
                session,report,order_id,orig_order_id,symbol,symbol_sequence,side,quantity,price,leaves_quantity,match_id,reason
                7,accepted,1,,BRK.B,1,buy,100,10.25,100,,
                7,replaced,2,1,BRK.B,2,buy,90,10.25,90,,
                7,accepted,3,,BRK.B,3,sell,10,,10,,
                7,filled,2,,BRK.B,4,buy,10,10.25,80,1000,
                7,filled,3,,BRK.B,4,sell,10,10.25,0,1000,
                7,canceled,2,,BRK.B,5,buy,40,10.25,40,,
                7,canceled,2,,BRK.B,6,buy,40,10.25,0,,mass_cancel
                7,mass_canceled,4,,,,,1,,0,,
                7,not_open,,1,BRK.B,,,0,,0,,
                7,rejected,,1,"'=A1,B",,,0,,0,,unknown_symbol
                """);
        assertThat(outputDirectory.resolve("symbols.csv")).content().contains("BRK.B,10.25");
    }

    @Test
    void shouldPassACleanRunAndSayWhatNeedsTheJournals() {
        assertThat(runWex("check", outputDirectory)).isZero();
        assertThat(output.toString())
                .contains(
                        "7 requests, 10 reports",
                        "Not checked: durability",
                        "Result: clean, but durability is unchecked");
    }

    @Test
    void shouldSayInEachVerdictThatAShardOrAFeedWasNotRead() throws IOException {
        Files.writeString(outputDirectory.resolve("run.json"), "{\"seed\":1,\"shard\":{\"number\":2,\"count\":3}}");
        writer.recordBook(1, SYMBOL, 1, 1, 0, nowNs);
        Path digestFile = outputDirectory.resolve("digest");
        runWex("check", outputDirectory, "--write-digest", digestFile);

        assertThat(runWex("check", digestFile, digestFile)).isZero();

        assertThat(output.toString())
                .contains(
                        "Not checked: missing shards of a load run: 2",
                        "Timing: clean, but some shards are unchecked and some feeds are unchecked");
    }

    @Test
    void shouldCarryAViolationThroughADigestFile() {
        int sessionWithoutLogin = 8;
        sendRequest(
                sessionWithoutLogin, request -> request.action(Action.CANCEL).firstOrderId(1));
        writer.recordBook(1, SYMBOL, 1, 1, 0, nowNs);
        Path digestFile = outputDirectory.resolve("digest");

        assertThat(runWex("check", outputDirectory, "--write-digest", digestFile))
                .isZero();
        assertThat(runWex("check", digestFile)).isOne();
        assertThat(output.toString()).contains("VIOLATED ANSWERS", "request 8 of session 8", "1 feed books");
    }

    @Test
    void shouldCarryAFeedsBooksThroughADigestFile() {
        writer.recordBook(1, Symbols.encode("FEED"), 0, 1, 123, 0);
        writer.close();
        Path digestFile = outputDirectory.resolve("digest");

        assertThat(runWex("check", outputDirectory, "--write-digest", digestFile))
                .isZero();
        assertThat(runWex("check", digestFile)).isOne();
        assertThat(output.toString()).contains("a book of FEED at symbolSequence 0 with depth 1 differs");
    }

    @Test
    void shouldRefuseInputsThatAreNeitherHistoriesNorDigests(@TempDir Path emptyDirectory) {
        assertThat(runWex("check", emptyDirectory)).isOne();
        assertThat(runWex("check", outputDirectory.resolve("orders.history"))).isOne();
        assertThat(output.toString()).contains("has no .history files", "not an output directory or an intact digest");
    }

    @Test
    void shouldNotReplaceAnotherFileWithADigest() throws IOException {
        Path history = outputDirectory.resolve("orders.history");
        Path digestFile = outputDirectory.resolve("digest");

        assertThat(runWex("check", outputDirectory, "--write-digest", history)).isOne();
        assertThat(runWex("check", outputDirectory, "--write-digest", digestFile))
                .isZero();
        assertThat(runWex("check", outputDirectory, "--write-digest", digestFile))
                .isZero();

        assertThat(output.toString()).contains("exists and is not a digest");
        assertThat(runWex("check", digestFile)).isZero();
    }

    @Test
    void shouldKeepAWorkloadThatTheExportReplaces() throws IOException {
        Files.writeString(outputDirectory.resolve("orders.csv"), "workload");

        assertThat(runWex("history", "export", outputDirectory)).isZero();

        assertThat(outputDirectory.resolve("orders.csv.1")).hasContent("workload");
    }

    @Test
    void shouldFailIfAPartitionHasNoReadableJournal(@TempDir Path directory) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n");
        runWex(
                "cluster",
                "plan",
                "--hosts",
                hostsFile,
                "--dir",
                directory,
                "--partitions",
                2,
                "--fix-shards",
                0,
                "--fix-sessions",
                0);
        Files.createDirectories(directory.resolve("data/replica-0-0"));

        assertThat(runWex("check", "--dir", directory)).isOne();
        assertThat(output.toString()).contains("no replica of partition 1 has a data directory");

        Files.createDirectories(directory.resolve("data/replica-1-0"));

        assertThat(runWex("check", "--dir", directory)).isOne();
        assertThat(output.toString()).contains("partition 0 has no journal that is readable to its end");
    }

    private int runWex(Object... arguments) {
        writer.close();
        PrintWriter printer = new PrintWriter(output);
        return Wex.createCommandLine()
                .setOut(printer)
                .setErr(printer)
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    }

    private void sendRequest(int session, Consumer<RequestEncoder> fields) {
        nowNs += 1_000;
        applyInput(new OrderInputEncoder(), input -> {
            fields.accept(input.session(session)
                    .loginNumber(1)
                    .request()
                    .requestId(++requestId)
                    .symbol(SYMBOL));
            writer.recordRequest(
                    session,
                    new RequestDecoder().wrap(input.buffer(), input.request().offset()),
                    Attributes.NONE,
                    nowNs);
        });
    }

    private void recordReport(ReportDecoder report) {
        writer.recordReport(SESSION, report, nowNs);
    }

    private <T extends MessageEncoderFlyweight> void applyInput(T encoder, Consumer<T> fields) {
        Frame frame = new Frame().wrap(Frame.allocate(encoder), 0);
        fields.accept(encoder);
        exchange.onInput(nowNs, frame);
    }
}
