package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.LoginDecoder;
import com.wakefield.wex.protocol.codec.LoginEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputDecoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputEncoder;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FrameTest {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[100_000]);
    private final ReferencePriceInputDecoder decoder = new ReferencePriceInputDecoder();

    @Test
    void shouldDecodeAFrameLongerThanSixteenBitsAtAnOffset() {
        Frame.encode(new ReferencePriceInputEncoder(), buffer, 3, 70_000).symbol(42);

        Frame frame = new Frame().wrap(buffer, 3);

        assertThat(frame.getType()).isEqualTo(ReferencePriceInputDecoder.TEMPLATE_ID);
        assertThat(frame.decode(decoder).symbol()).isEqualTo(42);
        assertThat(frame.getPayloadOffset(decoder)).isEqualTo(3 + Frame.HEADER_LENGTH + decoder.sbeBlockLength());
        assertThat(frame.getPayloadLength(decoder)).isEqualTo(70_000);
    }

    @Test
    void shouldWriteALittleEndianLengthAndThenTheType() {
        assertThat(Frame.allocate(new ContinueInputEncoder()).byteArray()).containsExactly(4, 0, 0, 34);
    }

    @Test
    void shouldRefuseAFrameShorterThanItsBlock() {
        Frame.encode(new ReferencePriceInputEncoder(), buffer, 0, -1);

        assertThatThrownBy(() -> new Frame().wrap(buffer, 0).decode(decoder))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("expected at least");
    }

    @Test
    void shouldReplaceControlCharactersInPayloadText() {
        Frame.encode(new ReferencePriceInputEncoder(), buffer, 0, 3);
        Frame frame = new Frame().wrap(buffer, 0);
        buffer.putStringWithoutLengthUtf8(frame.getPayloadOffset(decoder), "a\nb");

        assertThat(frame.getPayloadText(decoder)).isEqualTo("a?b");
    }

    @Test
    void shouldReadTheFieldsThatAShorterFrameLacksAsAbsent() {
        buffer.setMemory(0, 100, (byte) -1);
        DirectBuffer login = Frame.encodeForVersion(new LoginEncoder(), 0, fields -> fields.loginNumber(7));
        buffer.putBytes(0, login, 0, login.capacity());

        LoginDecoder decoded = new Frame().wrap(buffer, 0).decode(new LoginDecoder());

        assertThat(login.capacity()).isEqualTo(13);
        assertThat(decoded.loginNumber()).isEqualTo(7);
        assertThat(decoded.cancelOnDisconnectMs()).isZero();
    }

    @Test
    void shouldTreatBytesAfterTheBlockOfTheFramesVersionAsPayload() {
        OrderRequestEncoder encoder = Frame.encode(new OrderRequestEncoder(), buffer, 0, 0);
        encoder.highestSentOrderId(5).request().orderId(3);
        Frame frame = new Frame().wrap(buffer, 0);
        OrderRequestDecoder request = new OrderRequestDecoder();

        assertThat(frame.decode(request).highestSentOrderId()).isEqualTo(5);
        assertThat(frame.setVersion(1).decode(request).highestSentOrderId()).isZero();
        assertThat(request.request().orderId()).isEqualTo(3);
        assertThat(frame.getPayloadOffset(request)).isEqualTo(Frame.HEADER_LENGTH + RequestDecoder.ENCODED_LENGTH);
    }
}
