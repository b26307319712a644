package com.wakefield.wex.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.codec.ContinueInputEncoder;
import com.wakefield.wex.protocol.codec.ReferencePriceInputEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogRecordTest {
    private static final int OFFSET = 5;

    private final ByteBuffer bytes = ByteBuffer.allocate(100).order(ByteOrder.LITTLE_ENDIAN);
    private final List<String> inputs = new ArrayList<>();

    @Test
    void shouldReadTheDocumentedHeaderLayout() {
        LogRecord entry = writeHeader(20);

        assertThat(entry.getChecksum()).isEqualTo(11);
        assertThat(entry.getFormatVersion()).isEqualTo(1);
        assertThat(entry.getEndPosition()).isEqualTo(1_056);
        assertThat(entry.getEpoch()).isEqualTo(22);
        assertThat(entry.getPreviousChecksum()).isEqualTo(44);
        assertThat(entry.getPayloadOffset()).isEqualTo(bytes.position());
        assertThat(entry.getPayloadLength()).isEqualTo(20);
    }

    @Test
    void shouldPassEachInputWithTheTimestampOfItsEntry() {
        LogRecord entry = writeHeader(20);
        bytes.put(Frame.allocate(new ReferencePriceInputEncoder()).byteArray());
        bytes.put(Frame.allocate(new ContinueInputEncoder()).byteArray());

        entry.forEachInput(new Frame(), this::recordInput);

        assertThat(inputs).containsExactly("type 47 at 33", "type 34 at 33");
    }

    @Test
    void shouldPassNoInputOfAnEmptyEntry() {
        writeHeader(0).forEachInput(new Frame(), this::recordInput);

        assertThat(inputs).isEmpty();
    }

    private LogRecord writeHeader(int payloadLength) {
        bytes.position(OFFSET).putInt(11).putInt((1 << 24) | (LogRecord.HEADER_LENGTH + payloadLength));
        bytes.putLong(1_000).putLong(22).putLong(33).putInt(44);
        return new LogRecord().wrap(new UnsafeBuffer(bytes), OFFSET);
    }

    private void recordInput(long timestampNs, Frame input) {
        inputs.add("type " + input.getType() + " at " + timestampNs);
    }
}
