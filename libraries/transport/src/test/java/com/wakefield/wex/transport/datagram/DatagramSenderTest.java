package com.wakefield.wex.transport.datagram;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** A real sender thread, on a mock socket that receives what it has sent. */
class DatagramSenderTest implements DatagramSocket {
    private static final SocketAddress TARGET = InetSocketAddress.createUnresolved("subscriber", 1);
    private static final int DATAGRAM_COUNT = 50_000;

    private final Queue<ByteBuffer> sentDatagrams = new ConcurrentLinkedQueue<>();
    private final DatagramBuffer buffer = new DatagramBuffer();
    private final List<DatagramKey> keys = List.of(
            buffer.deriveKey("first", new byte[16], new byte[16]),
            buffer.deriveKey("second", new byte[16], new byte[16]));

    @Test
    void shouldSendEveryDatagramInOrderWithItsOwnKeyWhicheverThreadSendsIt() {
        SplittableRandom random = new SplittableRandom(1);
        try (EventLoop loop = new EventLoop(new SystemPlatform())) {
            DatagramSender sender = new DatagramSender(this, loop.createWorker("datagram-sender"));
            for (int index = 0; index < DATAGRAM_COUNT; index++) {
                buffer.startDatagram(new FeedPingEncoder()).position(index);
                sender.send(buffer, TARGET, keys.get(index % keys.size()));
                if (random.nextInt(40) == 0) {
                    sender.doWork(0);
                }
            }
            sender.doWork(0);
        }

        List<Long> positions = new ArrayList<>();
        while (buffer.receive(this) != null && buffer.isAuthentic(keys.get(positions.size() % keys.size()))) {
            positions.add(buffer.readFrame().decode(new FeedPingDecoder()).position());
        }
        assertThat(positions)
                .isEqualTo(LongStream.range(0, DATAGRAM_COUNT).boxed().toList());
    }

    @Test
    void shouldAppendTheStartOfTheStandardHmac() throws GeneralSecurityException {
        byte[] keyBytes = computeHmac("first".getBytes(UTF_8), Arrays.copyOf("wex-datagram".getBytes(UTF_8), 12 + 32));
        buffer.startDatagram(new FeedPingEncoder()).position(7);

        buffer.send(this, TARGET, keys.get(0));

        byte[] datagram = sentDatagrams.remove().array();
        int framesLength = datagram.length - DatagramBuffer.TAG_LENGTH;
        assertThat(computeHmac(keyBytes, Arrays.copyOf(datagram, framesLength)))
                .startsWith(Arrays.copyOfRange(datagram, framesLength, datagram.length));
    }

    private static byte[] computeHmac(byte[] key, byte[] message) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        return mac.doFinal(message);
    }

    @Override
    public void send(ByteBuffer source, SocketAddress target) {
        sentDatagrams.add(ByteBuffer.allocate(source.remaining()).put(source).flip());
    }

    @Override
    public SocketAddress receive(ByteBuffer destination) {
        if (sentDatagrams.isEmpty()) {
            return null;
        }
        destination.put(sentDatagrams.remove());
        return TARGET;
    }

    @Override
    public void setReadHandler(Runnable handler) {}

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
}
