package com.wakefield.wex.testsupport;

import static com.wakefield.wex.testsupport.ConnectionTest.ENDPOINT;
import static com.wakefield.wex.testsupport.ConnectionTest.TIMEOUT;
import static com.wakefield.wex.testsupport.RecordingHandler.CREDENTIALS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.CompressedEncoder;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.transport.ConnectionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess clientProcess = simulation.startProcess("client");
    private final RecordingHandler server = new RecordingHandler();
    private final RecordingHandler client = new RecordingHandler();
    private final Random random = new Random(1);

    @BeforeEach
    void connectOverASlowLink() {
        simulation.getNetwork().getLink("client", "server").setLatencyNs(500_000);
        simulation.startProcess("server").getLoop().listen(ENDPOINT, ConnectionOptions.INTERNAL, server);
        clientProcess.getLoop().connect(ENDPOINT, ConnectionOptions.INTERNAL, CREDENTIALS, client);
        simulation.runFor(Duration.ofMillis(1_100));
    }

    @Test
    void shouldShrinkABurstOfSimilarFrames() {
        simulation.getNetwork().setSocketBufferBytes(10);
        IntStream.range(0, 5_000).forEach(index -> client.sendText("the report of order " + index));
        int plainLength = client.connection.getPendingBytes();

        client.connection.flush();

        assertThat(client.connection.getPendingBytes()).isBetween(plainLength / 16, plainLength / 2);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 500, 1000000, false",
        "true, 100, 1000000, true",
        "false, 500, 1000000, true",
        "true, 500, 10, true"
    })
    void shouldSkipOptionalCompressionOnlyInALateLoopWithSpareBandwidth(
            boolean isOptional, int workUs, int socketBufferBytes, boolean expectsCompression) {
        simulation.getNetwork().setSocketBufferBytes(socketBufferBytes);
        if (isOptional) {
            client.connection.makeCompressionOptional();
        }
        client.sendText("longer than the smaller socket buffer");
        client.connection.flush();
        long startOffset = client.connection.getOutputEndOffset();

        clientProcess.execute(() -> {
            clientProcess.chargeCpuTime(workUs * 1_000L);
            IntStream.range(0, 2_000).forEach(index -> client.sendText("the report of order " + index));
        });
        simulation.runFor(Duration.ofMillis(1));
        clientProcess.execute(() -> clientProcess.chargeCpuTime(workUs * 1_000L));
        simulation.runFor(Duration.ofMillis(5));

        assertThat(client.connection.getOutputEndOffset() - startOffset < 2_000 * 20)
                .isEqualTo(expectsCompression);
    }

    @ParameterizedTest
    @CsvSource({"1000, 65536", "65536, 3000", "1000000, 1000000"})
    void shouldDeliverFramesOfAnyLengthAndEntropyInOrder(int maxReadBytes, int socketBufferBytes) {
        simulation.getNetwork().setMaxReadBytes(maxReadBytes);
        simulation.getNetwork().setSocketBufferBytes(socketBufferBytes);
        int[] lengths = {0, 100, 2_000, 29_996, 59_995, 59_996, 59_997, 100_000};
        List<String> messages = new ArrayList<>();

        for (int index = 0; index < 150; index++) {
            messages.add(createText(lengths[random.nextInt(lengths.length)], 1 << random.nextInt(7)));
            client.sendText(messages.get(index));
            if (random.nextInt(3) == 0) {
                simulation.runFor(Duration.ofMillis(1));
            }
        }
        simulation.runUntil(() -> server.messages.size() == messages.size(), TIMEOUT);

        assertThat(server.messages).isEqualTo(messages);
    }

    @Test
    void shouldDisconnectAtAnInvalidBlock() {
        expectProtocolError(new byte[] {-1, -1, -1}, "not the LZ4 block");
    }

    @Test
    void shouldDisconnectAtABlockThatExpandsTooMuch() {
        expectProtocolError(compressBytes(RecordingHandler.encodeText("x".repeat(10_000))), "of at most");
    }

    @Test
    void shouldDisconnectAtABlockThatEndsInsideAFrame() {
        byte[] frame = RecordingHandler.encodeText("incomplete");

        expectProtocolError(compressBytes(Arrays.copyOf(frame, frame.length - 1)), "incomplete frame");
    }

    private void expectProtocolError(byte[] block, String expectedMessage) {
        client.connection.append(new CompressedEncoder(), new UnsafeBuffer(block), 0, block.length);
        simulation.runUntil(client::hasClosed, TIMEOUT);

        assertThat(client.closeReasons).containsExactly(DisconnectReason.PROTOCOL_ERROR);
        assertThat(client.closeMessage).contains(expectedMessage);
        assertThat(server.messages).isEmpty();
    }

    private String createText(int length, int alphabetSize) {
        return new String(random.ints(length, '0', '0' + alphabetSize).toArray(), 0, length);
    }

    private static byte[] compressBytes(byte[] bytes) {
        return LZ4Factory.safeInstance().fastCompressor().compress(bytes);
    }
}
