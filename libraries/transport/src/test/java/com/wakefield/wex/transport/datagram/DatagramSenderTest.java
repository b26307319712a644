package com.wakefield.wex.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.FeedPingDecoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import javax.crypto.SecretKey;
import org.junit.jupiter.api.Test;

/** A real sender thread, on a mock socket that receives what it has sent. */
class DatagramSenderTest implements DatagramSocket {
    private static final SocketAddress TARGET = InetSocketAddress.createUnresolved("subscriber", 1);
    private static final int DATAGRAM_COUNT = 50_000;

    private final Queue<ByteBuffer> sentDatagrams = new ConcurrentLinkedQueue<>();
    private final DatagramBuffer buffer = new DatagramBuffer();
    private final List<SecretKey> keys = List.of(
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
