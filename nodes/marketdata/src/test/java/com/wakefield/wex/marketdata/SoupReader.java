package com.wakefield.wex.marketdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sends one packet to a publisher, and collects the packets that it receives, with one character per byte. */
public final class SoupReader implements ByteConnection.Handler {
    private static final int HEADER_LENGTH = 11;

    public final SimulatedProcess process;
    public final List<String> packets = new ArrayList<>();
    public final ByteConnection connection;

    public SoupReader(SimulatedFeed feed, String publisher, Service service, String packet) {
        process = feed.simulation.startProcess("reader");
        Endpoint endpoint = feed.getConfig(publisher).getEndpoint(service);
        connection = new ByteConnection(
                process.getLoop(), process.getLoop().getNetwork().connect(endpoint), this);
        sendPacket(packet);
    }

    public static SoupReader logIn(SimulatedFeed feed, String publisher, Service service, long sequence) {
        return new SoupReader(feed, publisher, service, "Litch-1Password  %10s%20d".formatted("", sequence));
    }

    public void sendPacket(String packet) {
        connection.appendBytes(ISO_8859_1.encode("\0" + (char) packet.length() + packet));
        process.execute(connection::flush);
    }

    public List<String> getMessages() {
        return packets.stream()
                .filter(packet -> packet.startsWith("S"))
                .map(packet -> packet.substring(1))
                .toList();
    }

    public List<String> getMessagesWithoutHeaders() {
        return getMessages().stream()
                .map(message -> message.charAt(0) + ":" + message.substring(HEADER_LENGTH))
                .toList();
    }

    /** Returns the sequence number that ends a snapshot. */
    public int getSnapshotEnd() {
        String lastMessage = getMessages().get(getMessages().size() - 1);
        assertThat(lastMessage).startsWith("G");
        return Integer.parseInt(lastMessage.substring(1).strip());
    }

    @Override
    public void onInput(ByteBuffer input) {
        while (input.remaining() > Short.BYTES && input.remaining() >= Short.BYTES + input.getShort(input.position())) {
            byte[] packet = new byte[input.getShort()];
            input.get(packet);
            packets.add(new String(packet, ISO_8859_1));
        }
    }

    @Override
    public void onClose() {}
}
