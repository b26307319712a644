package com.wakefield.wex.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.Socket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OutputBufferTest {
    private static final int BYTES_PER_WRITE = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private final OutputBuffer output = new OutputBuffer();
    private final ByteArrayOutputStream appendedBytes = new ByteArrayOutputStream();
    private final ByteArrayOutputStream writtenBytes = new ByteArrayOutputStream();
    private final Socket socket = new SlowSocket();

    @Test
    void shouldPreserveTheByteStreamWhileItCompactsAndGrows() throws IOException {
        for (int count = 0; count < 2000; count++) {
            appendRandomBytes(random.nextInt(3 * BYTES_PER_WRITE));
            output.writeTo(socket);
            assertThat(output.getPendingBytes()).isEqualTo(appendedBytes.size() - writtenBytes.size());
        }
        while (output.getPendingBytes() > 0) {
            output.writeTo(socket);
        }

        assertThat(writtenBytes.toByteArray()).isEqualTo(appendedBytes.toByteArray());
    }

    @Test
    void shouldNotGrowUnderAConstantBacklog() throws IOException {
        appendRandomBytes(1000);
        for (int count = 0; count < 2000; count++) {
            appendRandomBytes(BYTES_PER_WRITE);
            output.writeTo(socket);
        }

        assertThat(output.getBuffer().capacity()).isLessThan(5000);
    }

    @Test
    void shouldDiscardPendingBytesOnReleaseAndRemainUsable() throws IOException {
        appendRandomBytes(50);
        output.release();
        appendedBytes.reset();

        appendRandomBytes(20);
        output.writeTo(socket);

        assertThat(writtenBytes.toByteArray()).isEqualTo(appendedBytes.toByteArray());
    }

    @Test
    void shouldFreeTheMemoryOfABurstOnlyAfterAnIntervalOfLowUse() throws IOException {
        appendRandomBytes(1_000_000);
        output.trimCapacity();
        while (output.getPendingBytes() > 0) {
            output.writeTo(socket);
        }
        output.trimCapacity();
        assertThat(output.getBuffer().capacity()).isGreaterThanOrEqualTo(1_000_000);

        appendRandomBytes(BYTES_PER_WRITE);
        output.writeTo(socket);
        output.trimCapacity();

        assertThat(output.getBuffer().capacity()).isZero();
        assertThat(writtenBytes.toByteArray()).isEqualTo(appendedBytes.toByteArray());
    }

    private void appendRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        output.getBuffer().putBytes(output.claim(length), bytes);
        appendedBytes.writeBytes(bytes);
    }

    private final class SlowSocket implements Socket {
        @Override
        public int write(ByteBuffer source) {
            byte[] bytes = new byte[Math.min(source.remaining(), BYTES_PER_WRITE)];
            source.get(bytes);
            writtenBytes.writeBytes(bytes);
            return bytes.length;
        }

        @Override
        public int read(ByteBuffer destination) {
            return 0;
        }

        @Override
        public void setHandler(Handler handler) {}

        @Override
        public void setInterest(boolean readable, boolean writable) {}

        @Override
        public void close() {}
    }
}
