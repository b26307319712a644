package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.testsupport.RawSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;

/** TLS over a simulated socket. The handshake advances with each call. */
final class FuzzTlsClient {
    private final RawSocket socket;
    private final EmbeddedChannel channel;
    private final StringBuilder text = new StringBuilder();
    private int decryptedLength;

    FuzzTlsClient(RawSocket socket, String protocol) {
        this.socket = socket;
        SslHandler handler = new SslHandler(FuzzTls.createClientEngine(protocol));
        handler.setHandshakeTimeoutMillis(0);
        channel = new EmbeddedChannel(handler);
    }

    void send(byte[] bytes) {
        channel.writeOutbound(Unpooled.wrappedBuffer(bytes));
        exchangeBytes();
    }

    /** Sends a KeyUpdate that requests one in return, and reads nothing. */
    void sendKeyUpdate() throws SSLException {
        channel.pipeline().get(SslHandler.class).engine().beginHandshake();
        channel.writeOutbound(Unpooled.EMPTY_BUFFER);
        sendRecords();
    }

    /** Sends {@code bytes} and the ClientHello of a renegotiation in one segment, and reads nothing. */
    void sendAndRenegotiate(byte[] bytes) throws SSLException {
        channel.writeOutbound(Unpooled.wrappedBuffer(bytes));
        channel.pipeline().get(SslHandler.class).engine().beginHandshake();
        channel.writeOutbound(Unpooled.EMPTY_BUFFER);
        ByteBuf records = Unpooled.wrappedBuffer(channel.outboundMessages().toArray(new ByteBuf[0]));
        channel.outboundMessages().clear();
        socket.send(ByteBufUtil.getBytes(records));
        records.release();
    }

    boolean hasReceived(String expected) {
        exchangeBytes();
        return text.indexOf(expected) >= 0;
    }

    private void exchangeBytes() {
        String records = socket.getCloseText().substring(decryptedLength);
        decryptedLength += records.length();
        if (!records.isEmpty()) {
            channel.writeInbound(Unpooled.wrappedBuffer(records.getBytes(ISO_8859_1)));
        }
        for (ByteBuf bytes = channel.readInbound(); bytes != null; bytes = channel.readInbound()) {
            text.append(bytes.toString(ISO_8859_1));
            bytes.release();
        }
        sendRecords();
    }

    private void sendRecords() {
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            socket.send(ByteBufUtil.getBytes(bytes));
            bytes.release();
        }
    }
}
