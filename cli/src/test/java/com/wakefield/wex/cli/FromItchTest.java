package com.wakefield.wex.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.history.MemoryHistory;
import com.wakefield.wex.load.workload.ExecutionComparison;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.Liquidity;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FromItchTest {
    private final ByteBuffer itch = ByteBuffer.allocate(1_024);
    private final StringWriter console = new StringWriter();
    private int timestampNs;

    @TempDir
    Path directory;

    @BeforeEach
    void encodeLifeOfOneOrder() {
        startMessage('S', 12).put((byte) 'Q');
        startMessage('A', 36)
                .putLong(70)
                .put((byte) 'S')
                .putInt(500)
                .put("BRK.B   ".getBytes(US_ASCII))
                .putInt(102_500);
        startMessage('E', 31).putLong(70).putInt(100).putLong(1);
        startMessage('X', 23).putLong(70).putInt(150);
        startMessage('C', 36).putLong(70).putInt(50).putLong(2).put((byte) 'Y').putInt(102_400);
        startMessage('U', 35).putLong(70).putLong(71).putInt(300).putInt(102_600);
        startMessage('D', 19).putLong(99);
        startMessage('D', 19).putLong(71);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldTurnBookChangesIntoRequests(boolean compressed) throws IOException {
        assertThat(convertFile(compressed)).isZero();

        assertThat(directory.resolve("orders.csv")).hasContent("""
                time_us,session,action,order_id,orig_order_id,symbol,side,quantity,price,time_in_force
                0,1,enter,1,,BRK.B,sell,500,10.25,day
                1,1,enter,2,,BRK.B,buy,100,10.25,ioc
                2,1,replace,3,1,BRK.B,sell,350,10.25,day
                3,1,enter,4,,BRK.B,buy,50,10.25,ioc
                4,1,cancel,,1,BRK.B,,,,
                4,1,enter,5,,BRK.B,sell,300,10.26,day
                6,1,cancel,,5,BRK.B,,,,
                """);
        assertThat(directory.resolve("symbols.csv")).hasContent("symbol,reference_price,weight\nBRK.B,10.25,7");
        assertThat(console.toString()).contains("skipped 1 ");
    }

    @Test
    void shouldCancelTheSharesOfARepricedExecutionOnRequest() throws IOException {
        convertFile(false, "--cancel-repriced");

        assertThat(directory.resolve("orders.csv")).content().contains("3,1,replace,4,1,BRK.B,sell,300,10.25,day");
    }

    @Test
    void shouldRefuseATruncatedFileAndLeaveNoPartialWorkload() throws IOException {
        itch.position(itch.position() - 1);

        assertThat(convertFile(false)).isOne();
        assertThat(console.toString()).contains("message 8: the file is truncated");
        assertThat(directory.resolve("orders.csv")).doesNotExist();
    }

    @Test
    void shouldRefuseAFileThatIsNotItch() throws IOException {
        itch.clear().put("symbol,price".getBytes(US_ASCII));

        assertThat(convertFile(false)).isOne();
        assertThat(console.toString()).contains("not ITCH 5.0");
    }

    @Test
    void shouldCountOnlyExecutionsWithTheSameRestingOrder() throws IOException {
        convertFile(false);
        MemoryHistory history = new MemoryHistory("run");
        recordTrade(history, 1, 2, 100);
        recordTrade(history, 9, 4, 50);
        history.getWriter().close();

        ExecutionComparison comparison = new ExecutionComparison(directory);
        comparison.readHistory(history);

        assertThat(comparison.getExpectedCount()).isEqualTo(2);
        assertThat(comparison.getReproducedCount()).isOne();
    }

    private static void recordTrade(MemoryHistory history, long restingOrderId, long orderId, int quantity) {
        ReportEncoder fill = new ReportEncoder();
        ReportDecoder decoder = new Frame().wrap(Frame.allocate(fill), 0).decode(new ReportDecoder());
        fill.session(1).matchId(orderId).quantity(quantity).price(102_500);
        fill.liquidity(Liquidity.ADDED).firstOrderId(restingOrderId);
        history.getWriter().recordReport(1, decoder, 0);
        fill.liquidity(Liquidity.REMOVED).firstOrderId(orderId).orderId(orderId);
        history.getWriter().recordReport(1, decoder, 0);
    }

    private ByteBuffer startMessage(char type, int length) {
        timestampNs += 1_000;
        return itch.putShort((short) length)
                .put((byte) type)
                .putShort((short) 1)
                .putInt(0)
                .putInt(timestampNs);
    }

    private int convertFile(boolean compressed, String... options) throws IOException {
        Path file = directory.resolve("sample.itch");
        try (OutputStream output =
                compressed ? new GZIPOutputStream(Files.newOutputStream(file)) : Files.newOutputStream(file)) {
            output.write(itch.array(), 0, itch.position());
        }
        List<String> arguments =
                new ArrayList<>(Arrays.asList("workload", "from-itch", file.toString(), "--output=" + directory));
        arguments.addAll(Arrays.asList(options));
        PrintWriter writer = new PrintWriter(console);
        return Wex.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
    }
}
