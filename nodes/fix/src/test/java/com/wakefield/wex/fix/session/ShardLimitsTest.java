package com.wakefield.wex.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.fix.state.FixState;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixDisconnectInputEncoder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ShardLimitsTest {
    private static final int MAX_PENDING_REQUEST_COUNT = 1_000;

    @AutoClose
    private final FixState state = new FixState();

    private final ShardLimits limits = new ShardLimits(state, Long.MAX_VALUE / 4, MAX_PENDING_REQUEST_COUNT);

    @Test
    void shouldLeaveEachSessionAShareOfThePendingRequestsThatAreStillFree() {
        assertThat(IntStream.of(1, 2, 3).map(this::addRequestsUpToLimit)).containsExactly(751, 187, 47);
        assertThat(state.getPendingRequestCount()).isEqualTo(985);
    }

    private int addRequestsUpToLimit(int session) {
        applyInput(new FixAccountInputEncoder(), input -> input.session(session));
        int count = 0;
        for (; !limits.exceedsPendingRequestShare(session); count++) {
            applyInput(new FixDisconnectInputEncoder(), input -> input.session(session));
        }
        return count;
    }

    private <T extends MessageEncoderFlyweight> void applyInput(T encoder, Consumer<T> fieldWriter) {
        UnsafeBuffer input = Frame.encodeForVersion(encoder, ProtocolVersion.CURRENT, fieldWriter);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[LogRecord.HEADER_LENGTH + input.capacity()]);
        entry.putInt(LogRecord.LENGTH_OFFSET, entry.capacity());
        entry.putBytes(LogRecord.HEADER_LENGTH, input.byteArray());
        state.apply(new LogRecord().wrap(entry, 0), (payload, offset, length) -> 0);
    }
}
