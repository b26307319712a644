package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputDecoder;
import com.wakefield.wex.protocol.codec.ListSymbolInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FrameTest {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[100_000]);
    private final ListSymbolInputDecoder decoder = new ListSymbolInputDecoder();

    @Test
    void shouldDecodeAFrameLongerThanSixteenBitsAtAnOffset() {
        Frame.encode(new ListSymbolInputEncoder(), buffer, 3, 70_000).symbol(42);

        Frame frame = new Frame().wrap(buffer, 3);

        assertThat(frame.getType()).isEqualTo(ListSymbolInputDecoder.TEMPLATE_ID);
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
        Frame.encode(new ListSymbolInputEncoder(), buffer, 0, -1);

        assertThatThrownBy(() -> new Frame().wrap(buffer, 0).decode(decoder))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("expected at least");
    }

    @Test
    void shouldReplaceControlCharactersInPayloadText() {
        Frame.encode(new ListSymbolInputEncoder(), buffer, 0, 3);
        Frame frame = new Frame().wrap(buffer, 0);
        buffer.putStringWithoutLengthUtf8(frame.getPayloadOffset(decoder), "a\nb");

        assertThat(frame.getPayloadText(decoder)).isEqualTo("a?b");
    }
}
