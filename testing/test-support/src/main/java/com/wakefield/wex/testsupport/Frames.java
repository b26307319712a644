package com.wakefield.wex.testsupport;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes the messages that a {@link RawPeer} sends. */
public final class Frames {
    private Frames() {}

    /** Returns one frame. The fields that {@code fieldWriter} does not set are 0. */
    public static <T extends MessageEncoderFlyweight> byte[] encode(T encoder, Consumer<T> fieldWriter) {
        return encode(encoder, fieldWriter, new byte[0]);
    }

    /** Like {@link #encode(MessageEncoderFlyweight, Consumer)}, with {@code payload} after the fields. */
    public static <T extends MessageEncoderFlyweight> byte[] encode(
            T encoder, Consumer<T> fieldWriter, byte[] payload) {
        byte[] frame = Frame.allocate(encoder, payload).byteArray();
        fieldWriter.accept(encoder);
        return frame;
    }

    public static byte[] encodeLogin(int tradingDay, int loginNumber) {
        return encode(new LoginEncoder(), login -> login.tradingDay(tradingDay).loginNumber(loginNumber));
    }

    /** Returns a request about a bid of 100 shares at $10. {@code orderId} is its request ID too. */
    public static byte[] encodeRequest(Action action, long orderId, long firstOrderId, long symbol) {
        return encode(
                new OrderRequestEncoder(),
                message -> message.request()
                        .requestId(orderId)
                        .action(action)
                        .orderId(orderId)
                        .firstOrderId(firstOrderId)
                        .symbol(symbol)
                        .side(Side.BUY)
                        .quantity(action == Action.CANCEL ? 0 : 100)
                        .price(Prices.parse("10")));
    }

    public static byte[] repeat(byte[] bytes, int count) {
        return concatenate(Collections.nCopies(count, bytes));
    }

    public static byte[] concatenate(List<byte[]> parts) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        parts.forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }
}
