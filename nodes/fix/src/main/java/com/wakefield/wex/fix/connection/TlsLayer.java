package com.wakefield.wex.fix.connection;

import com.wakefield.wex.transport.ByteConnection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.auth.ServerSslEngine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS of one connection. Netty's handler runs on the node's own event loop, apart from the handshake's tasks. */
final class TlsLayer {
    private static final Logger LOG = LoggerFactory.getLogger(TlsLayer.class);

    private final EventLoop loop;
    private final Executor taskExecutor;
    private final ByteConnection connection;
    private final Consumer<ByteBuffer> output;
    private final ByteConnection.Handler handler;
    private final SslHandler sslHandler;
    private final EmbeddedChannel channel;
    private final ByteBuffer decryptedInput;
    private final ByteBuf unencryptedOutput = Unpooled.buffer(0);
    /** The channel is not thread-safe, so the event loop leaves it alone while this is set. */
    private boolean taskRunning;

    private volatile boolean closed;

    /**
     * {@code output} appends to {@code connection}. {@code handler} gets the decrypted input, up to
     * {@code inputCapacity} bytes at a time.
     */
    TlsLayer(
            EventLoop loop,
            FixTls tls,
            ByteConnection connection,
            Consumer<ByteBuffer> output,
            ByteConnection.Handler handler,
            int inputCapacity) {
        this.loop = loop;
        this.taskExecutor = tls.scheduler().createExecutor(() -> closed, this::onTaskEnd);
        this.connection = connection;
        this.output = output;
        this.handler = handler;
        this.decryptedInput = ByteBuffer.allocate(inputCapacity);
        this.sslHandler = new SslHandler(new ServerSslEngine(tls.context(), loop::getNowNs), this::startTask);
        // The timeout for the Logon covers the handshake.
        sslHandler.setHandshakeTimeoutMillis(0);
        this.channel = new EmbeddedChannel(sslHandler);
    }

    void append(ByteBuffer message) {
        unencryptedOutput.writeBytes(message);
    }

    /** Moves the appended messages, and the handshake's, to the connection. */
    void encryptOutput() {
        if (taskRunning || closed) {
            return;
        }
        if (unencryptedOutput.isReadable() && channel.isOpen()) {
            runChannel(() -> channel.writeAndFlush(unencryptedOutput.copy())
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
        }
        unencryptedOutput.clear();
        moveRecords();
    }

    void decryptInput(ByteBuffer input) {
        runChannel(() -> channel.writeInbound(Unpooled.buffer(input.remaining()).writeBytes(input)));
        deliverInput();
    }

    void onClose() {
        closed = true;
        loop.execute(this::releaseChannel);
    }

    private void deliverInput() {
        moveRecords();
        connection.flush();
        while (!closed && channel.inboundMessages().poll() instanceof ByteBuf bytes) {
            while (bytes.isReadable() && !closed) {
                int length = Math.min(bytes.readableBytes(), decryptedInput.remaining());
                handler.onInput(
                        decryptedInput.put(bytes.readSlice(length).nioBuffer()).flip());
                decryptedInput.compact();
            }
            bytes.release();
        }
        if (!channel.isOpen()) {
            connection.close();
        }
    }

    private void moveRecords() {
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            output.accept(bytes.nioBuffer());
            bytes.release();
        }
    }

    private void startTask(Runnable task) {
        if (sslHandler.handshakeFuture().isDone()) {
            // A renegotiation, during which no report could be sent, and the session could enable reads.
            connection.close();
            return;
        }
        taskRunning = true;
        connection.setReadEnabled(false);
        taskExecutor.execute(task);
    }

    private void onTaskEnd() {
        taskRunning = false;
        if (closed) {
            releaseChannel();
            return;
        }
        connection.setReadEnabled(true);
        runChannel(() -> {
            channel.runPendingTasks();
            channel.checkException();
        });
        deliverInput();
    }

    private void releaseChannel() {
        if (!taskRunning) {
            runChannel(channel::finishAndReleaseAll);
        }
    }

    /** A channel rethrows the failures of its handler, even checked ones. The peer then gets the alert. */
    private void runChannel(Runnable operation) {
        try {
            operation.run();
        } catch (Exception e) {
            if (!closed) {
                LOG.warn("closed a FIX connection after a TLS error: {}", describeError(e));
                moveRecords();
                connection.flush();
                connection.close();
            }
        }
    }

    /** Netty's message for input that is not TLS is a dump of that input, which has the password of a Logon. */
    private static String describeError(Throwable error) {
        if (error instanceof NotSslRecordException) {
            return "the peer does not speak TLS";
        }
        return error instanceof DecoderException && error.getCause() != null
                ? describeError(error.getCause())
                : error.getClass().getSimpleName() + ": " + error.getMessage();
    }
}
