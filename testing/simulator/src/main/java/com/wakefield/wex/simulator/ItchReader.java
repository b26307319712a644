package com.wakefield.wex.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.simulator.cluster.Choices;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.simulator.cluster.ExpectedResults;
import com.wakefield.wex.simulator.cluster.SimulatedCluster;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;

/**
 * Reads one partition's ITCH feed over and over, from random publishers and sequence numbers. A sequence number must
 * always have the same bytes, whichever publisher sends it and however often that publisher has restarted.
 */
final class ItchReader extends SupervisedProcess {
    private static final long MAX_CONNECTION_DURATION_NS = MILLISECONDS.toNanos(600);
    private static final int INPUT_CAPACITY = 4096;
    private static final byte SEQUENCED_DATA_PACKET = 'S';
    private static final byte ORDER_EXECUTED_MESSAGE = 'E';

    private static final byte CROSS_TRADE_MESSAGE = 'Q';
    private static final byte HIDDEN_TRADE_MESSAGE = 'P';
    private static final byte BROKEN_TRADE_MESSAGE = 'B';
    private static final int FIRST_FIELD_OFFSET = 12;
    private static final int CROSS_MATCH_ID_OFFSET = 32;

    private final SimulatedCluster cluster;
    private final int partition;
    private final Credentials credentials;
    private final List<byte[]> packets = new ArrayList<>();
    private final Long2LongHashMap crossSharesByMatchId = new Long2LongHashMap(0);
    private long executionCount;
    private long crossVolume;

    ItchReader(SimulatedCluster cluster, int partition) {
        super(cluster.getSimulation().getHost("itch-reader-" + partition));
        this.cluster = cluster;
        this.partition = partition;
        this.credentials =
                cluster.getConfig().getAccounts(AccessProtocol.ITCH).get(0).credentials();
    }

    /**
     * Returns whether the feed has had exactly one execution message for each saved trade, and the auctions' shares.
     */
    boolean isCaughtUp() {
        ExpectedResults expected = cluster.getMonitor(partition).getExpectedResults();
        return executionCount == expected.getContinuousTradeCount() && crossVolume == expected.getAuctionVolume();
    }

    @Override
    public void onStart(SimulatedProcess process) {
        connect(process.getLoop());
    }

    private void connect(EventLoop loop) {
        RandomGenerator random = loop.getRandom();
        ClusterNode publisher = Choices.pick(random, cluster.getNodes(NodeKind.PUBLISHER, partition));
        Socket socket = loop.getNetwork().connect(publisher.getConfig().getEndpoint(Service.ITCH));
        int firstIndex = random.nextBoolean() ? packets.size() : random.nextInt(packets.size() + 1);
        socket.setHandler(new SoupClient(socket, firstIndex));
        socket.setInterest(true, true);
        loop.createTimer(() -> {
                    socket.close();
                    connect(loop);
                })
                .schedule(random.nextLong(MAX_CONNECTION_DURATION_NS));
    }

    private void onSequencedPacket(int index, byte[] packet) {
        if (index == packets.size()) {
            packets.add(packet);
            countTrades(ByteBuffer.wrap(packet));
        } else if (!Arrays.equals(packets.get(index), packet)) {
            throw new AssertionError(
                    getName() + " received two different messages with sequence number " + (index + 1));
        }
    }

    private void countTrades(ByteBuffer packet) {
        switch (packet.get(1)) {
            case ORDER_EXECUTED_MESSAGE, HIDDEN_TRADE_MESSAGE -> executionCount++;
            case CROSS_TRADE_MESSAGE -> {
                crossVolume += packet.getLong(FIRST_FIELD_OFFSET);
                crossSharesByMatchId.put(packet.getLong(CROSS_MATCH_ID_OFFSET), packet.getLong(FIRST_FIELD_OFFSET));
            }
            case BROKEN_TRADE_MESSAGE -> {
                long crossShares = crossSharesByMatchId.remove(packet.getLong(FIRST_FIELD_OFFSET));
                crossVolume -= crossShares;
                executionCount -= crossShares == 0 ? 1 : 0;
            }
            default -> {}
        }
    }

    /** One SoupBinTCP connection. It is replaced before it would need a heartbeat. */
    private final class SoupClient implements Socket.Handler {
        private final Socket socket;
        private final ByteBuffer input = ByteBuffer.allocate(INPUT_CAPACITY);
        private int nextIndex;

        SoupClient(Socket socket, int firstIndex) {
            this.socket = socket;
            this.nextIndex = firstIndex;
        }

        @Override
        public void onWritable() {
            byte[] login = String.format(
                            Locale.ROOT,
                            "L%-6s%-10s%10s%20d",
                            credentials.username(),
                            credentials.password(),
                            "",
                            nextIndex + 1)
                    .getBytes(US_ASCII);
            socket.setInterest(true, false);
            try {
                socket.write(ByteBuffer.allocate(Short.BYTES + login.length)
                        .putShort((short) login.length)
                        .put(login)
                        .flip());
            } catch (IOException e) {
                socket.close();
            }
        }

        @Override
        public void onReadable() {
            try {
                if (socket.read(input) < 0) {
                    socket.close();
                }
            } catch (IOException e) {
                socket.close();
            }
            input.flip();
            while (input.remaining() >= Short.BYTES
                    && input.remaining() >= Short.BYTES + input.getShort(input.position())) {
                byte[] packet = new byte[input.getShort()];
                input.get(packet);
                if (packet[0] == SEQUENCED_DATA_PACKET) {
                    onSequencedPacket(nextIndex++, packet);
                }
            }
            input.compact();
        }
    }
}
