package com.wakefield.wex.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.util.List;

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
            channel.writeAndFlush(new DefaultHttpContent(ByteBufUtil.writeUtf8(channel.alloc(), formatEvent(json))));
        } else {
            channel.close();
        }
    }

    /** Sends past events in one write. Their bytes do not count as falling behind. */
    public void sendBacklog(List<String> jsonEvents) {
        ByteBuf bytes = channel.alloc().buffer();
        jsonEvents.forEach(json -> ByteBufUtil.writeUtf8(bytes, formatEvent(json)));
        channel.config().setWriteBufferHighWaterMark(MAX_PENDING_BYTES + bytes.readableBytes());
        channel.writeAndFlush(new DefaultHttpContent(bytes));
    }

    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(future -> listener.run());
    }

    private static String formatEvent(String json) {
        return DATA_PREFIX + json + "\n\n";
    }
}
