package com.wakefield.wex.client.itch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ItchClientFuzzTest {
    private static final List<String> PACKETS =
            List.of("A270108P000%20d".formatted(1), "SA0123456789", "SG%20d".formatted(7), "H", "JS", "+text");

    @Test
    void shouldReportDamagedPacketsAsConnectionErrors() throws IOException {
        Random random = new Random(1);
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<Endpoint> endpoints =
                    List.of(new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort()));
            for (int count = 0; count < 500; count++) {
                ErrorCounter listener = new ErrorCounter();
                ItchOptions options = ItchOptions.forOrders(
                        endpoints, count % 2 == 0 ? endpoints : List.of(), new Credentials("itch-1", "password"));
                try (ItchClient client = new ItchClient(options, listener)) {
                    client.poll(0);
                    try (Socket socket = server.accept()) {
                        socket.getOutputStream().write(createDamagedPackets(random));
                        socket.shutdownOutput();
                        while (listener.errorCount == 0
                                && !client.isClosed()
                                && client.getSession().isEmpty()) {
                            client.poll(1);
                        }
                    }
                    assertThat(client.getNextSequence()).isPositive();
                }
            }
        }
    }

    private static byte[] createDamagedPackets(Random random) {
        ByteBuffer bytes = ByteBuffer.allocate(1_024);
        for (int index = 0; index < 6; index++) {
            String packet = PACKETS.get(index == 0 && random.nextBoolean() ? 0 : random.nextInt(PACKETS.size()));
            packet = random.nextInt(4) == 0 ? packet.substring(0, random.nextInt(packet.length())) : packet;
            bytes.putShort((short) packet.length()).put(packet.getBytes(US_ASCII));
        }
        // No damage yields the reject code A, for which the client throws.
        bytes.put(random.nextInt(bytes.position()), (byte) random.nextInt('B', Byte.MAX_VALUE));
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    private static final class ErrorCounter implements ItchListener {
        private int errorCount;

        @Override
        public void onMessage(long sequence, ByteBuffer message) {}

        @Override
        public void onReset() {}

        @Override
        public void onConnectionError(Endpoint server, String cause) {
            errorCount++;
        }
    }
}
