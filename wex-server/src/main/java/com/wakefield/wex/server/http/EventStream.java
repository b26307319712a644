package com.wakefield.wex.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;

/** A response of server-sent events, each of which is one line of JSON. Use it on the HTTP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose operation fails.
public final class EventStream {
    static final String DATA_PREFIX = "data: ";

    /** A reader that falls this far behind is disconnected. It gets the current state when it reconnects. */
    static final int MAX_PENDING_BYTES = 4 << 20;

    private final Channel channel;

    EventStream(Channel channel) {
        this.channel = channel;
        channel.config().setWriteBufferHighWaterMark(MAX_PENDING_BYTES);
    }

    public void sendEvent(String json) {
        if (channel.isWritable()) {
            channel.writeAndFlush(
                    new DefaultHttpContent(ByteBufUtil.writeUtf8(channel.alloc(), DATA_PREFIX + json + "\n\n")));
        } else {
            channel.close();
        }
    }

    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(future -> listener.run());
    }
}
